package org.crosscut.client.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Holdings;

/** An INPUT whose every row has been checked, and which can now be sent. */
public final class Ingest implements AutoCloseable {
  /** Each time that a run is overtaken, another has saved rows. */
  private static final int MOST_ATTEMPTS = 50;

  private final List<String> banks;
  private final List<Spool> spools;
  private final Reporter reporter;
  private final AtomicLong rows = new AtomicLong();
  private final Queue<Filling> fillings = new ConcurrentLinkedQueue<>();
  private List<Checked> files = List.of();
  private String currency = "";

  /**
   * What the banks now have of the input.
   *
   * @param owned the transfers, each counted at its payer's bank
   * @param mirrored the payees' copies
   * @param savedBefore the rows of either kind that a bank already had
   */
  public record Totals(long owned, long mirrored, long savedBefore) {}

  private record Checked(Filling filling, InputFile.Summary summary) {}

  private Ingest(List<String> banks, Reporter reporter) {
    this.banks = banks;
    this.reporter = reporter;
    spools = banks.stream().map(_ -> new Spool()).toList();
  }

  /**
   * Reads all of the input, and sends none of it.
   *
   * @param loadId loads with the same transfers and the same id are one load; usually empty
   * @throws Failure naming the first bad line
   */
  public static Ingest check(TransferInput input, String loadId, Reporter reporter) {
    Ingest ingest = new Ingest(input.banks(), reporter);
    try {
      ingest.files = Tasks.map(input.files(), file -> ingest.spool(file, loadId));
      ingest.currency =
          input.requireOneCurrency(ingest.files.stream().map(Checked::summary).toList());
    } catch (RuntimeException failure) {
      ingest.close();
      throw failure;
    }
    return ingest;
  }

  private Checked spool(InputFile file, String loadId) {
    Filling filling = filling(file, loadId);
    Optional<InputFile.Summary> plain = filling.readIfPlain(gone -> rows.addAndGet(-gone));
    if (plain.isPresent()) {
      return new Checked(filling, plain.get());
    }
    filling = filling(file, loadId);
    InputFile.Summary summary = filling.read();
    summary.noteSkipped(file.path(), reporter);
    return new Checked(filling, summary);
  }

  private Filling filling(InputFile file, String loadId) {
    Filling filling = new Filling(file, loadId, banks, spools, this::checked);
    fillings.add(filling);
    return filling;
  }

  private void checked(int more) {
    reporter.progress("Checked %,d rows".formatted(rows.addAndGet(more)));
  }

  Spool spoolOf(int bank) {
    return spools.get(bank);
  }

  /** The input's rows, mirrors included. */
  public long rows() {
    return rows.get();
  }

  /** Refuses a single file that is taken to be for all banks, but looks like one bank's export. */
  public void refuseIfOneBanks() {
    files.forEach(file -> file.filling.refuseIfOneBanks());
  }

  /** Sends all banks the rows that they lack, at once, and returns when each is acknowledged. */
  public Totals send(ClusterClient cluster) {
    return send(cluster, Doubts.REFUSE);
  }

  /**
   * The same.
   *
   * @throws Failure before anything is saved, if rows stay in doubt or the currency is wrong
   */
  public Totals send(ClusterClient cluster, Doubts doubts) {
    Map<Integer, Bank> sites = new ConcurrentHashMap<>();
    return send(
        bank -> sites.computeIfAbsent(bank, _ -> new HttpBank(cluster.site(banks.get(bank)))),
        () -> Tasks.map(cluster.ownBanks(), bank -> currencyIfUp(cluster, bank)),
        doubts);
  }

  /** {@code currencies} gives those of all banks that can be asked. */
  Totals send(IntFunction<Bank> sites, Supplier<List<String>> currencies, Doubts doubts) {
    List<Share> shares = shares(sites);
    if (!currency.isEmpty()) {
      checkCurrency(shares, currencies);
    }
    if (shares.stream().anyMatch(share -> share.holdings().oldKeys() != null)) {
      refuseIfLoadedAsHex((bank, keys) -> Spool.hasAny(sites.apply(bank), keys));
    }
    long added = 0;
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      List<String> remarks = compare(shares, doubts, added);
      remarks.stream().limit(attempt == 0 ? remarks.size() : 0).forEach(reporter::note);
      List<Sender> senders =
          shares.stream()
              .filter(share -> !share.isLoaded())
              .map(share -> new Sender(share, currency))
              .toList();
      List<Sender> overtaken =
          sendAll(senders, rows() - shares.stream().mapToLong(Share::unsavedRows).sum());
      added += senders.stream().mapToLong(Sender::added).sum();
      if (overtaken.isEmpty()) {
        long owned = files.stream().mapToLong(file -> file.filling.owned()).sum();
        return new Totals(owned, rows() - owned, rows() - added);
      }
      reporter.progress("Waiting for another load to end");
      overtaken.forEach(sender -> sender.bank().awaitTurn());
      shares = shares(sites);
    }
    throw new Failure(
        "other loads keep coming between. The same command resumes, and doubles nothing.");
  }

  private List<Share> shares(IntFunction<Bank> sites) {
    List<Supplier<Share>> asks = new ArrayList<>();
    for (Checked file : files) {
      file.filling
          .banks()
          .forEach(bank -> asks.add(() -> new Share(file.filling, bank, sites.apply(bank))));
    }
    return Tasks.map(asks, Supplier::get);
  }

  /** {@code added} are the rows that this run saved before another load came between. */
  private List<String> compare(List<Share> shares, Doubts doubts, long added) {
    AtomicLong compared = new AtomicLong();
    IntConsumer onCompared =
        more -> reporter.progress("Compared %,d rows".formatted(compared.addAndGet(more)));
    List<Comparison> comparisons =
        files.stream()
            .map(file ->
                new Comparison(
                    file.filling.source(),
                    shares.stream().filter(share -> share.file() == file.filling).toList(),
                    doubts))
            .toList();
    try {
      return Tasks.map(comparisons, each -> each.run(onCompared)).stream()
          .flatMap(List::stream)
          .toList();
    } catch (Failure refused) {
      String sofar = "%s%nThis run had saved %,d rows when another load came between.";
      throw added == 0
          ? refused
          : new Failure(sofar.formatted(refused.getMessage(), added), refused);
    }
  }

  /** Returns those that another load has overtaken. */
  private List<Sender> sendAll(List<Sender> senders, long savedBefore) {
    AtomicLong saved = new AtomicLong(savedBefore);
    try {
      Tasks.map(senders, sender -> sender.sendAll(more -> report(saved.addAndGet(more))));
      return senders.stream().filter(Sender::isOvertaken).toList();
    } catch (Failure failure) {
      throw new Failure(
          "%s%nAt least %,d of %,d rows are saved. The same command resumes, and doubles nothing."
              .formatted(failure.getMessage(), saved.get(), rows()),
          failure);
    }
  }

  void refuseIfLoadedAsHex(BiPredicate<Integer, List<String>> hasAnyKey) {
    files.forEach(file -> file.filling.refuseIfLoadedAsHex(hasAnyKey));
  }

  /** Banks tell each other their currency within seconds. Until then, ask those that we can. */
  private void checkCurrency(List<Share> shares, Supplier<List<String>> others) {
    List<String> kept = shares.stream().map(share -> share.holdings().currency()).toList();
    if (kept.stream().allMatch(String::isEmpty)) {
      kept = others.get();
    }
    for (String other : kept) {
      if (!other.isEmpty() && !other.equals(currency)) {
        throw new Failure(
            "the input is in %s, but the cluster keeps %s. Convert it with --rates '%2$s=1,%1$s=RATE'."
                .formatted(currency, other));
      }
    }
  }

  /** One bank's load does not wait for another bank that is down. */
  private static String currencyIfUp(ClusterClient cluster, String bank) {
    try {
      Reply reply = cluster.site(bank).send(HttpBank.HOLDINGS, Duration.ZERO);
      return reply.succeeded() ? reply.as(Holdings.class).currency() : "";
    } catch (Failure silent) {
      return "";
    }
  }

  private void report(long saved) {
    reporter.progress(
        "Saved %,d of %,d rows (%d%%)".formatted(saved, rows(), 100 * saved / rows()));
  }

  /** Frees the temporary copy of the input. */
  @Override
  public void close() {
    spools.forEach(Spool::close);
    fillings.forEach(Filling::close);
  }
}
