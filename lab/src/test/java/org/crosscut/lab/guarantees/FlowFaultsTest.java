package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Weeks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for flows on sites of three voters, while mirrors are late and voters die. */
class FlowFaultsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> BANKS = List.of("bank0", "bank1");

  private final Weeks weeks = Weeks.crossing(4000, BANKS.size(), 1);
  private int batches;

  @Test
  void lateMirrorsCostOnlyFlowsAndAVoterThatDiesInMidSearchCostsNothing(@TempDir Path folder) {
    weeks.launder(3, 9000);
    HostFaults hosts = new HostFaults(folder);
    try (Scene scene = new Scene(ClusterSpec.of(BANKS, 3), hosts.jvmOption())) {
      // The first bank lacks a third of its mirrors, and the second all.
      BiPredicate<Integer, Weeks.Payment> isLate =
          (bank, p) -> bank != weeks.bank(p.payer()) && (bank == 1 || p.cents() % 3 == 0);
      send(scene, isLate.negate());
      scene.round();
      List<String> labels = read(scene, "labels");
      List<String> early = read(scene, "flow-payments");

      // Those that come while a bank searches are for the next round.
      String searcher = scene.leaderOf("bank1").team().getFirst();
      roundHeld(scene, hosts, searcher, "flow-names", () -> send(scene, isLate));
      assertEquals(early, read(scene, "flow-payments"));
      scene.round();
      List<String> whole = read(scene, "flow-payments");
      assertNotEquals(early, whole);
      assertTrue(whole.size() > 30, whole::toString);
      assertEquals(accounts(labels), accounts(read(scene, "labels")));

      for (List<String> blow :
          List.of(List.of("bank1", "flow-pass-2"), List.of("hub", "flow-pictures"))) {
        String victim = scene.leaderOf(blow.getFirst()).team().getFirst();
        roundHeld(scene, hosts, victim, blow.getLast(), () -> scene.cluster().kill(victim));
        assertEquals(whole, read(scene, "flow-payments"), "after the death of " + victim);
      }
    }
  }

  /** The fault comes when the node is about to send its first message on the topic. */
  private static void roundHeld(
      Scene scene, HostFaults hosts, String node, String topic, Runnable fault) {
    hosts.holdAtStage(node, topic);
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    assertTrue(
        Tasks.await(PATIENCE, () -> hosts.isHeldAt(node, topic)), node + " never sent " + topic);
    fault.run();
    hosts.holdAtStage(node, "");
    scene.client().awaitRound(round, Reporter.SILENT);
  }

  private void send(Scene scene, BiPredicate<Integer, Weeks.Payment> which) {
    for (String name : BANKS) {
      int bank = BANKS.indexOf(name);
      weeks
          .batches(bank, weeks.payments().stream().filter(p -> which.test(bank, p)).toList())
          .forEach(csv ->
              scene.client().site(name).send(Request.transfers("k" + batches++, csv)).orFail());
    }
  }

  private static List<String> read(Scene scene, String table) {
    List<String> rows = new ArrayList<>();
    for (String bank : BANKS) {
      Request request = Request.get("/v1/clusterings/latest/" + table);
      rows.addAll(scene.client().site(bank).send(request).orFail().text().lines().toList());
    }
    // The numbers of a flow's nodes follow the round's pseudonyms.
    return rows.stream()
        .map(row -> row.replaceAll(",\\d+(,bank\\d,[^,]*),\\d+,", "$1,"))
        .sorted()
        .toList();
  }

  private static List<String> accounts(List<String> labels) {
    return labels.stream().map(row -> row.substring(0, row.lastIndexOf(','))).sorted().toList();
  }
}
