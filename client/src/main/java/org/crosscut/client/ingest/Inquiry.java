package org.crosscut.client.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Load.Rows;
import org.crosscut.ledger.Sightings;

/**
 * Asks a file's banks whether they have seen the rows that it would add, for {@link Resemblance} to
 * judge. Each question refuses the file, or returns what to tell the user, or "".
 *
 * @param held by bank
 */
record Inquiry(
    ClusterClient cluster,
    List<String> banks,
    Map<Integer, Holdings> held,
    Filling file,
    Planner planner) {
  /** A search reads eight bytes for each row that a bank has loaded. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(5);

  /** Whether release 0.2 saved a batch under any of these keys. */
  static boolean hasOldKey(SiteClient bank, List<String> keys) {
    Request request = Request.get("/v1/loads?old_keys=" + String.join(",", keys));
    List<String> found = bank.send(request).orFail().as(Holdings.class).oldKeys();
    return found != null && !found.isEmpty();
  }

  /** Of a file that continues no known load. One that release 0.2 began is left to its keys. */
  String ofNewFile(IntFunction<Spool> spools) {
    List<Integer> upgraded =
        file.banks().stream().filter(bank -> holdings(bank).oldKeys() != null).toList();
    if (upgraded.stream()
        .anyMatch(bank ->
            hasOldKey(site(bank), spools.apply(bank).firstKeys(Sender.BATCHES_IN_FLIGHT)))) {
      return "";
    }
    Resemblance resemblance = compare(new Rows(1, planner.file().rows()), upgraded);
    if (!file.hasLoadId()) {
      resemblance.refuseIfOld();
    }
    return resemblance.judge(Planner.WAYS_ON);
  }

  /** Of the rows by which the file extends one load, which another may have saved. */
  String ofAddedRows(Rows added) {
    boolean doubt =
        added.count() > 0
            && file.banks().stream()
                .flatMap(bank -> planner.suspects(holdings(bank).loads(), added).stream())
                .anyMatch(earlier -> planner.file().mayShareDays(earlier.file()));
    return doubt
        ? compare(added, List.of())
            .judge(
                "Only the rows that extend an earlier load were compared. Leave out those that are saved. If they are new transfers, --resume adds them.")
        : "";
  }

  private Resemblance compare(Rows range, List<Integer> upgraded) {
    KnownFile known = planner.file();
    Resemblance resemblance = new Resemblance(known);
    file.sample(range)
        .rows()
        .forEach((bank, rows) -> {
          List<Earlier> suspects =
              planner.suspects(holdings(bank).loads(), range).stream()
                  .filter(earlier ->
                      rows.stream().anyMatch(row -> known.mayShareDay(row.day(), earlier.file())))
                  .toList();
          boolean needless = suspects.isEmpty() && !upgraded.contains(bank);
          resemblance.add(
              banks.get(bank), rows, needless ? Sightings.NONE : search(bank, rows), suspects);
        });
    return resemblance;
  }

  private Sightings search(int bank, List<Sample.Row> rows) {
    List<Batcher.Batch> one = new ArrayList<>();
    Batcher batcher = new Batcher(banks, one::add);
    rows.forEach(row -> batcher.add(row.transfer()));
    batcher.flush();
    Map<String, String> headers = Map.of("Content-Type", "text/csv");
    Request request =
        new Request("/v1/loads/search", headers, one.getFirst().csv(), SEARCH_TIMEOUT);
    return site(bank).send(request).orFail().as(Sightings.class);
  }

  private Holdings holdings(int bank) {
    return Objects.requireNonNull(held.get(bank));
  }

  private SiteClient site(int bank) {
    return cluster.site(banks.get(bank));
  }
}
