package org.crosscut.webtest;

import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Payments;
import org.junit.jupiter.api.Test;

/** A voter with the least heap that the manual allows, and as many cases as a bank may have. */
class LeastHeapTest {
  private static final int RINGS = 3;
  private static final int READERS = 64;

  /** A bank keeps 20,000, which take fifty rounds. */
  private static final int DISMISSALS = Integer.getInteger("dismissals", 20);

  private static final int LISTED = 400;

  @Test
  void itLivesThroughAFullSetOfCasesARestartAndManyReaders() {
    try (Consortium cluster =
        new Consortium(ClusterSpec.of(List.of("bank0", "bank1"), 1), "-Xms64m", "-Xmx96m")) {
      load(cluster);
      Caller bank = cluster.at("bank0");
      List<String> paths =
          new ArrayList<>(
              List.of("/v1/cases", "/v1/cases.csv", "/v1/audit", LATEST + "/candidates/1/members"));
      for (int night = 0; night < 3; night++) {
        cluster.round(4 + RINGS);
        for (int rank = 1; rank <= RINGS; rank++) {
          Request pin =
              Request.postJson(LATEST + "/candidates/" + rank + "/pin", Map.of("note", "seen"));
          paths.add("/v1/cases/" + bank.expect(200, pin).json().required("name").asString());
        }
      }
      assertTrue(
          bank.askUnchecked(Request.get(paths.getLast())).orFail().body().length > 1_500_000);
      dismiss(cluster);
      paths.add(LATEST + "/candidates?dismissed=show&limit=" + LISTED);
      cluster.cluster().stop("bank0-1");
      cluster.cluster().start("bank0-1", Reporter.SILENT);

      try (ExecutorService readers = Executors.newFixedThreadPool(READERS)) {
        List<Future<Integer>> statuses =
            IntStream.range(0, 2 * READERS)
                .mapToObj(i ->
                    readers.submit(
                        () -> bank.askUnchecked(Request.get(paths.get(i % paths.size()))).status()))
                .toList();
        cluster.save("bank0", Published.batch("meanwhile", "bank0,x,bank0,y,1"));
        statuses.forEach(status -> assertTrue(Set.of(200, 503).contains(Tasks.result(status))));
      }
      assertEquals(3 * RINGS, bank.json("/v1/cases").required("total").asInt());
      bank.expect(200, "/v1/case-payments.csv");
    }
  }

  /** Each night has new rings with more money than the last, and each gets the longest note. */
  private static void dismiss(Consortium cluster) {
    Caller bank = cluster.at("bank0");
    Map<String, String> note = Map.of("note", "🏦".repeat(500));
    Set<String> ids = new HashSet<>();
    for (int night = 0; night * LISTED < DISMISSALS; night++) {
      int rings = Math.min(LISTED, DISMISSALS);
      long amount = (long) (1e6 * Math.pow(1.2, night));
      List<String> rows = new ArrayList<>();
      for (int ring = night * LISTED; ring < night * LISTED + rings; ring++) {
        for (String pair :
            List.of("bank0,p#,bank0,q#,", "bank0,p#,bank1,r#,", "bank0,q#,bank1,r#,")) {
          rows.add(pair.replace("#", "" + ring) + amount);
        }
      }
      cluster.save("bank0", Published.batch("night " + night, rows.toArray(String[]::new)));
      cluster.round(4 + RINGS);
      for (int rank = 1; rank <= rings; rank++) {
        Request dismissal = Request.postJson(LATEST + "/candidates/" + rank + "/dismiss", note);
        ids.add(bank.expect(200, dismissal).json().required("id").asString());
      }
    }
    assertTrue(ids.size() > 0.98 * DISMISSALS, "only " + ids.size());
  }

  /** In each ring 150 accounts all pay each other. */
  private static void load(Consortium cluster) {
    cluster.load(new Payments(6000, 45_000, 4, 1).banks(2).build());
    for (int bank = 0; bank < 2; bank++) {
      for (int ring = 0; ring < RINGS; ring++) {
        List<String> rows = new ArrayList<>();
        for (int pair = 0; pair < 150 * 150; pair++) {
          rows.add(
              member(ring, pair / 150) + member(ring, pair % 150) + (50_000 + pair % 97) + ".25");
        }
        String name = "bank" + bank;
        rows.removeIf(row -> !row.contains(name));
        cluster.save(name, Published.batch("ring " + ring, rows.toArray(String[]::new)));
      }
    }
  }

  private static String member(int ring, int place) {
    return (place < 90 ? "bank0,NL%d%015d," : "bank1,B%dx%d,").formatted(ring, place);
  }
}
