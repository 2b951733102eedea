package org.crosscut.client.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load;

/** An INPUT whose every row has been checked, and which can now be sent. */
public final class Ingest implements AutoCloseable {
  private static final Request HOLDINGS = Request.get("/v1/loads");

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
    return send(cluster, false);
  }

  /**
   * The same.
   *
   * @param resume whether rows that may or may not be an earlier load's are taken to be so
   * @throws Failure before anything is saved, if that is in doubt or the currency is wrong
   */
  public Totals send(ClusterClient cluster, boolean resume) {
    Map<Integer, Holdings> held = new ConcurrentHashMap<>();
    Tasks.map(
        files.stream().flatMap(file -> file.filling.banks().stream()).toList(),
        bank ->
            held.put(
                bank, cluster.site(banks.get(bank)).send(HOLDINGS).orFail().as(Holdings.class)));
    if (!currency.isEmpty()) {
      checkCurrency(cluster, held);
    }
    if (held.values().stream().anyMatch(holdings -> holdings.oldKeys() != null)) {
      refuseIfLoadedAsHex((bank, keys) -> Inquiry.hasOldKey(cluster.site(banks.get(bank)), keys));
    }
    List<Sender> senders = new ArrayList<>();
    files.forEach(file -> senders.addAll(plan(file.filling, cluster, held, resume)));
    long unsent = senders.stream().mapToLong(Sender::rows).sum();
    AtomicLong saved = new AtomicLong(rows() - unsent);
    try {
      List<Long> added =
          Tasks.map(senders, sender -> sender.sendAll(more -> report(saved.addAndGet(more))));
      long owned = files.stream().mapToLong(file -> file.filling.owned()).sum();
      return new Totals(
          owned, rows() - owned, rows() - added.stream().mapToLong(Long::longValue).sum());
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

  private List<Sender> plan(
      Filling file, ClusterClient cluster, Map<Integer, Holdings> held, boolean resume) {
    Map<Integer, List<Load>> loads = new LinkedHashMap<>();
    file.banks().forEach(bank -> loads.put(bank, Objects.requireNonNull(held.get(bank)).loads()));
    Planner planner = file.planner(loads.values().stream().flatMap(List::stream).toList(), resume);
    List<Sender> senders = new ArrayList<>();
    List<Planner.Plan> plans = new ArrayList<>();
    loads.forEach((bank, known) -> {
      Planner.Plan plan = planner.plan(banks.get(bank), spoolOf(bank).rows(), known);
      senders.add(new Sender(cluster.site(banks.get(bank)), spoolOf(bank), currency, plan.steps()));
      plans.add(plan);
    });
    if (!plans.isEmpty()) {
      Planner.Plan plan =
          Collections.min(plans, Comparator.comparingLong(each -> each.added().count()));
      Inquiry inquiry = new Inquiry(cluster, banks, held, file, planner);
      String finding =
          plan.added().count() == planner.file().rows()
              ? inquiry.ofNewFile(this::spoolOf)
              : resume ? "" : inquiry.ofAddedRows(plan.added());
      Stream.of(plan.remark(), finding).filter(remark -> !remark.isEmpty()).forEach(reporter::note);
    }
    return senders;
  }

  /** Banks tell each other their currency within seconds. Until then, ask those that we can. */
  private void checkCurrency(ClusterClient cluster, Map<Integer, Holdings> held) {
    List<String> kept = held.values().stream().map(Holdings::currency).toList();
    if (kept.stream().allMatch(String::isEmpty)) {
      kept = Tasks.map(cluster.ownBanks(), bank -> currencyIfUp(cluster, bank));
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
      Reply reply = cluster.site(bank).send(HOLDINGS, Duration.ZERO);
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
