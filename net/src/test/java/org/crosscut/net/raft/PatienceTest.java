package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatienceTest {
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  @Test
  void patientVotersKeepALeaderThroughASilenceAndStillReplaceADeadOne(@TempDir Path folder)
      throws IOException {
    AtomicBoolean patient = new AtomicBoolean();
    try (TestSite site =
        new TestSite(
                folder, 3, config -> config.withElectionTimeout(TIMEOUT).withPatience(patient::get))
            .startAll()) {
      patient.set(true);
      site.append(site.nodes.getFirst(), 1, 100);
      await("a silence ends within the voters' patience", () -> keepsItsLeader(site));

      List<Node> order = site.leaderFirst();
      order.getFirst().stop();
      site.append(order.get(1), 1, 100);
      site.startAll().assertNothingLost();
    }
  }

  /** False if this machine held the test up for so long that an election was due. */
  private static boolean keepsItsLeader(TestSite site) {
    List<Node> order = site.leaderFirst();
    ReplicatedLog leader = order.getFirst().log();
    long term = leader.term();
    long beganNanos = System.nanoTime();
    site.assertNothingLost();

    order.getFirst().cutOff = true;
    long endNanos = System.nanoTime() + TIMEOUT.multipliedBy(3).toNanos();
    await("impatient voters would have elected another", () -> System.nanoTime() - endNanos > 0);
    assertFalse(leader.unrivalled(), "patience must not lengthen the lease");
    order.getFirst().cutOff = false;
    site.append(order.get(1), 1, 100);
    boolean kept = leader.isLeader() && term == order.get(1).log().term();
    long patienceNanos = order.getFirst().config.leadTimeout().toNanos();
    assertTrue(kept || System.nanoTime() - beganNanos > patienceNanos, "the leader was unseated");
    return kept;
  }
}
