package org.crosscut.client.ingest;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.ingest.Spool.Kind;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.Terms;

/** An INPUT whose every row has been checked, and which can now be sent. */
public final class Ingest implements AutoCloseable {
  /** The source of rows that name none. */
  public static final String DEFAULT_SOURCE = Terms.DEFAULT_SOURCE;

  /** Each time that a run is overtaken, another has saved rows. */
  private static final int MOST_ATTEMPTS = 50;

  private final List<String> banks;
  private final String loadId;
  private final Reporter reporter;
  private final AtomicLong checked = new AtomicLong();
  private final Queue<CheckedFile> open = new ConcurrentLinkedQueue<>();
  private List<CheckedFile> files = List.of();
  private String currency = "";

  /**
   * What became of the input.
   *
   * @param owned its transfers, each counted at its payer's bank
   * @param mirrored the payees' copies
   * @param outside its payments with non-members
   * @param savedBefore the rows of these kinds that a bank already had
   * @param corrected the saved rows that it has changed or taken back
   * @param added the rows that were new to a bank
   * @param skipped the rows that banks left out for another reason than having them
   * @param named whether all its rows have ids
   * @param fates a sentence that says the same in money, with each row of the input once
   */
  public record Totals(
      long owned,
      long mirrored,
      long outside,
      long savedBefore,
      long corrected,
      long added,
      long skipped,
      boolean named,
      String fates) {}

  /** What the user has said about the whole load, and into how many shares it falls. */
  record Order(String loadId, Doubts doubts, String source, String currency, int shares) {}

  private Ingest(List<String> banks, String loadId, Reporter reporter) {
    this.banks = banks;
    this.loadId = loadId;
    this.reporter = reporter;
  }

  /**
   * Reads all of the input, and sends none of it.
   *
   * @param loadId makes rows with no id a load of their own, beside equal ones; usually empty
   * @throws Failure naming the first bad line
   */
  public static Ingest check(TransferInput input, String loadId, Reporter reporter) {
    return check(input, loadId, false, reporter, _ -> {});
  }

  private static Ingest check(
      TransferInput input, String loadId, boolean alone, Reporter reporter, LongConsumer onRows) {
    Ingest ingest = new Ingest(input.banks(), loadId, reporter);

    try {
      ingest.files = Tasks.map(input.files(), file -> ingest.check(file, alone, onRows));
      ingest.currency =
          input.requireOneCurrency(ingest.files.stream().map(CheckedFile::summary).toList());
    } catch (RuntimeException failure) {
      ingest.close();
      throw failure;
    }
    return ingest;
  }

  private CheckedFile check(InputFile input, boolean alone, LongConsumer onRows) {
    CheckedFile file =
        CheckedFile.check(
            input,
            banks,
            alone,
            more -> {
              long rows = checked.addAndGet(more);
              if (more > 0) {
                reporter.progress("Checked %,d rows".formatted(rows));
                onRows.accept(rows);
              }
            });
    open.add(file);
    file.summary().noteSkipped(input.path(), reporter);
    return file;
  }

  /**
   * The same for banks that will never be sent anything else. If each has just one file, its rows
   * need not be known again, which saves half of a load's work.
   *
   * @param onRows hears how many rows have been read so far
   */
  public static Ingest checkAsOnlyLoad(
      TransferInput input, String loadId, Reporter reporter, LongConsumer onRows) {
    List<InputFile> files = input.files();
    long holders = files.stream().flatMapToInt(file -> file.holder().stream()).distinct().count();
    Ingest ingest =
        check(input, loadId, files.size() == 1 || holders == files.size(), reporter, onRows);
    ingest.files.forEach(file -> file.summary().requireSomethingToReverse());
    return ingest;
  }

  /** The rows that there are to send, mirrors included. */
  public long rows() {
    return rows(Kind.OWNED) + rows(Kind.MIRROR) + rows(Kind.OUTSIDE) + rows(Kind.NO_PAYMENT);
  }

  private long rows(Kind kind) {
    return files.stream()
        .flatMap(file -> file.contents().stream())
        .mapToLong(content -> content.rows(kind))
        .sum();
  }

  /** The banks that it has rows for. */
  public List<String> receivers() {
    return files.stream()
        .flatMap(file -> file.contents().stream())
        .map(content -> banks.get(content.bank()))
        .distinct()
        .toList();
  }

  /** Refuses a single file that is taken to be for all banks, but looks like one bank's export. */
  public void refuseIfOneBanks() {
    files.forEach(CheckedFile::refuseIfOneBanks);
  }

  /** Sends all banks their rows at once, and returns when each is acknowledged. */
  public Totals send(ClusterClient cluster) {
    return send(cluster, Doubts.REFUSE);
  }

  public Totals send(ClusterClient cluster, Doubts doubts) {
    return send(cluster, doubts, DEFAULT_SOURCE);
  }

  /**
   * The same.
   *
   * @throws Failure before anything is saved at any bank, if one would refuse a row
   */
  public Totals send(ClusterClient cluster, Doubts doubts, String source) {
    Map<Integer, Bank> sites = new ConcurrentHashMap<>();
    return send(
        bank -> sites.computeIfAbsent(bank, _ -> new HttpBank(cluster.site(banks.get(bank)))),
        () -> Tasks.map(cluster.ownBanks(), bank -> currencyIfUp(cluster, bank)),
        doubts,
        source);
  }

  /** {@code currencies} gives those of all banks that can be asked. */
  Totals send(
      IntFunction<Bank> sites, Supplier<List<String>> currencies, Doubts doubts, String source) {
    Tally done = new Tally();
    Fates overtaken = new Fates();
    boolean planned = false;
    boolean tidied = false;
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      Inquiry inquiry = new Inquiry(sites, new Order(loadId, doubts, source, "", 1));
      files = Tasks.map(files, file -> readBesideSaved(file, inquiry));
      int parts = files.stream().mapToInt(file -> file.contents().size()).sum();
      Order order = new Order(loadId, doubts, source, currency, parts);
      List<Verdict> verdicts = Tasks.map(files, file -> begin(file, sites, order));
      List<Share> shares = verdicts.stream().flatMap(verdict -> verdict.shares.stream()).toList();
      inquiry.compareWith(shares);
      if (inquiry.isOvertaken()) {
        inquiry.awaitTurn();
        continue;
      }
      checkCurrency(shares, currencies);
      plan(verdicts, shares, done);
      if (!planned) {
        planned = true;
        var _ = Tasks.map(verdicts, verdict -> refuseIfOld(verdict, shares, order));
        verdicts.forEach(this::sayIfRepeat);
      }
      if (shares.stream().noneMatch(Share::isOvertaken)) {
        if (!tidied && withdrawStrayMirrors(shares, sites)) {
          // That has changed those banks' bases.
          tidied = true;
          continue;
        }
        save(verdicts, done);
      }
      if (shares.stream().noneMatch(Share::isOvertaken)) {
        requireUncontested(shares);
        return totals(shares, done, overtaken);
      }
      shares.forEach(share -> overtaken.add(share.fates));
      reporter.progress("Waiting for another load to end");
      shares.stream().filter(Share::isOvertaken).forEach(share -> share.bank.awaitTurn());
    }
    throw new Failure(
        "other loads keep coming between. The same command resumes, and doubles nothing.");
  }

  private static Verdict refuseIfOld(Verdict verdict, List<Share> shares, Order order) {
    if (verdict.file.hasIds() || !verdict.isRepeat()) {
      OldFileSearch.refuseIfLoaded(verdict.file.input, shares, order);
    }
    return verdict;
  }

  private CheckedFile readBesideSaved(CheckedFile file, Inquiry inquiry) {
    try {
      CheckedFile again = file.beside(inquiry.about(file.input));
      if (!again.equals(file)) {
        open.add(again);
        open.remove(file);
        file.close();
        again.summary().noteChanges(file.summary(), file.input.path(), reporter);
      }
      return again;
    } catch (Failure refused) {
      if (inquiry.isOvertaken()) return file;
      throw refused;
    }
  }

  private static boolean withdrawStrayMirrors(List<Share> shares, IntFunction<Bank> sites) {
    boolean any = false;
    for (Share share : shares) {
      any |= share.withdrawStrayMirrors(sites);
    }
    return any;
  }

  private void sayIfRepeat(Verdict verdict) {
    if (verdict.isRepeat() && !verdict.file.hasIds()) {
      reporter.note(
          "%s is an earlier load again, and adds only what that did not save."
              .formatted(verdict.file.input.path()));
    }
  }

  private static void requireUncontested(List<Share> shares) {
    for (Share share : shares) {
      share
          .contested()
          .ifPresent(message -> {
            throw new Failure(message);
          });
    }
  }

  private static Verdict begin(CheckedFile file, IntFunction<Bank> sites, Order order) {
    List<Share> shares =
        Tasks.map(
            file.contents(),
            content -> new Share(file, content, sites.apply(content.bank()), order));
    return new Verdict(file, shares, order);
  }

  private void plan(List<Verdict> verdicts, List<Share> shares, Tally done) {
    AtomicLong compared = new AtomicLong();
    IntConsumer onCompared =
        more -> reporter.progress("Compared %,d rows".formatted(compared.addAndGet(more)));
    try {
      Tasks.map(shares, share -> share.plan(onCompared));
      if (shares.stream().noneMatch(Share::isOvertaken)) {
        Set<Integer> again = new HashSet<>();
        verdicts.forEach(verdict -> again.addAll(verdict.judge()));
        verdicts.forEach(verdict -> verdict.judgeCorrections().ifPresent(reporter::note));
        verdicts.forEach(verdict -> verdict.carryOut(again));
        Tasks.map(shares, Share::requireSomethingToReverse);
      }
    } catch (Failure refused) {
      String saved =
          done.changes() == 0
              ? "Nothing was saved."
              : "This run had saved %,d rows when another load came between."
                  .formatted(done.changes());
      throw new Failure(refused.getMessage() + " " + saved, refused);
    }
  }

  private void save(List<Verdict> verdicts, Tally done) {
    long rows = rows();
    AtomicLong saved = new AtomicLong();
    IntConsumer onSaved =
        more -> {
          long sofar = Math.min(rows, saved.addAndGet(more));
          reporter.progress(
              "Saved %,d of %,d rows (%d%%)"
                  .formatted(sofar, rows, 100 * sofar / Math.max(1, rows)));
        };
    try {
      Tasks.map(
          verdicts,
          verdict ->
              Tasks.map(verdict.shares, share -> share.save(verdict.needsRecord(), done, onSaved)));
    } catch (Failure failure) {
      String remedy =
          failure.getCause() instanceof Refused
              ? "This arose during the load. Once it is settled, the command adds the rest."
              : "The same command resumes, and doubles nothing.";
      throw new Failure(
          "%s%nAt least %,d of %,d rows are saved. %s"
              .formatted(failure.getMessage(), Math.min(rows, saved.get()), rows, remedy),
          failure);
    }
  }

  private Totals totals(List<Share> shares, Tally done, Fates overtaken) {
    Fates fates = new Fates();
    shares.forEach(share -> fates.add(share.fates));
    fates.credit(overtaken);
    long payments = rows() - rows(Kind.NO_PAYMENT);
    long repeated = shares.stream().mapToLong(share -> share.outcome.repeated()).sum();
    return new Totals(
        rows(Kind.OWNED),
        rows(Kind.MIRROR),
        rows(Kind.OUTSIDE),
        Math.min(repeated, payments - done.added()),
        done.corrected(),
        done.added(),
        Math.max(
            0,
            shares.stream().mapToLong(share -> share.outcome.skipped()).sum()
                - rows(Kind.TRACE)
                - rows(Kind.ELSEWHERE)),
        files.stream().allMatch(CheckedFile::hasIds),
        fates.toString());
  }

  /** Banks tell each other their currency within seconds. Until then, ask those that we can. */
  private void checkCurrency(List<Share> shares, Supplier<List<String>> others) {
    if (currency.isEmpty()) {
      return;
    }
    List<String> kept = shares.stream().map(share -> share.holdings.currency()).toList();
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

  /** Frees the temporary copy of the input. */
  @Override
  public void close() {
    open.forEach(CheckedFile::close);
  }
}
