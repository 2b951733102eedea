package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.junit.jupiter.api.Test;

/** A small bank is paid at many accounts, some with long ids, and has no mirrors to tell it so. */
class AdviceTest {
  private static final String VOTER = "bank1-1";
  private static final int ROWS = 20_000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Pattern ADVICE =
      Pattern.compile("bank1 needs (\\d+) more workers? with (\\d+) MiB of heap, or (\\d+) MiB");

  /** Of every hundred batches, how many have the longest ids. */
  private static final int LONG_BATCHES = 15;

  /** The rank stops long before its peak: three times the room that it outgrew is too little. */
  @Test
  void theFirstAdviceIsEnoughForABankThatIsFarShort() {
    try (Scene scene = paidBank(200)) {
      Matcher advice = adviceOf(assertThrows(Failure.class, scene::round));
      assertTrue(Integer.parseInt(advice.group(3)) > 3 * 128, advice.group());
      restart(scene.cluster(), advice.group(3));
      assertPublishes(scene, advice.group());
    }
  }

  @Test
  void theHeapThatTheFirstRefusalAdvisesIsEnoughAndThreeQuartersOfItAreNot() {
    try (Scene scene = paidBank(100)) {
      Matcher advice = adviceOf(assertThrows(Failure.class, scene::round));
      LocalCluster cluster = scene.cluster();
      restart(cluster, Integer.toString(Integer.parseInt(advice.group(3)) * 3 / 4));
      adviceOf(assertThrows(Failure.class, scene::round, advice::group));
      restart(cluster, advice.group(3));
      assertPublishes(scene, advice.group());
      // A small voter can also serve the worker that was advised instead.
      restart(cluster, "128");
      try (LocalCluster same = withHeap(cluster, advice.group(2))) {
        same.addWorkers("bank1", Integer.parseInt(advice.group(1)), Reporter.SILENT);
        same.awaitHealthy(PATIENCE);
      }
      for (int round = 0; round < 4; round++) assertPublishes(scene, advice.group());
      List<String> team = scene.leaderOf("bank1").team();
      assertTrue(!team.isEmpty() && !team.contains(VOTER), "the workers did not suffice: " + team);
    }
  }

  private static Scene paidBank(int batches) {
    Scene scene = new Scene(ClusterSpec.of(List.of("bank0", "bank1"), 1), "-Xmx1500m");
    scene.ingest(Scene.payments(1000, 2), 0);
    for (int batch = 0; batch < batches; batch++) {
      scene.client().site("bank0").send(payouts(batch)).orFail();
    }
    restart(scene.cluster(), "128");
    return scene;
  }

  private static Matcher adviceOf(Failure refusal) {
    Matcher advice = ADVICE.matcher(String.valueOf(refusal.getMessage()));
    assertTrue(advice.find(), refusal.getMessage());
    return advice;
  }

  private static void assertPublishes(Scene scene, String advice) {
    assertEquals(Scene.K, assertDoesNotThrow(scene::round, () -> advice + scene.log(VOTER)).k());
  }

  private static void restart(LocalCluster cluster, String mebibytes) {
    cluster.kill(VOTER);
    try (LocalCluster same = withHeap(cluster, mebibytes)) {
      same.start(VOTER, Reporter.SILENT);
    }
    cluster.awaitHealthy(PATIENCE);
  }

  /** Closing the scene ends its processes too. */
  private static LocalCluster withHeap(LocalCluster cluster, String mebibytes) {
    return LocalCluster.at(
        cluster.folder().path(),
        Lifetime.DETACHED,
        "-XX:TieredStopAtLevel=1",
        "-Xms64m",
        "-Xmx" + mebibytes + "m");
  }

  private static Request payouts(int batch) {
    StringBuilder csv = new StringBuilder("from_bank,from_account,to_bank,to_account,amount\n");
    String stem = "x".repeat(batch % 100 < LONG_BATCHES ? 120 : 1);
    for (int row = 0; row < ROWS; row++) {
      csv.append("bank0,payer").append(row % 20).append(",bank1,").append(stem);
      csv.append(batch * ROWS + row).append(",5\n");
    }
    return Request.transfers("payouts " + batch, csv.toString().getBytes(UTF_8));
  }
}
