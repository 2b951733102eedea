package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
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
      throws IOException, InterruptedException {
    AtomicBoolean patient = new AtomicBoolean();
    try (TestSite site =
        new TestSite(
                folder, 3, config -> config.withElectionTimeout(TIMEOUT).withPatience(patient::get))
            .startAll()) {
      patient.set(true);
      site.append(site.nodes.getFirst(), 1, 100);
      List<Node> order = site.leaderFirst();
      ReplicatedLog leader = order.getFirst().log();
      long term = leader.term();

      order.getFirst().cutOff = true;
      Thread.sleep(TIMEOUT.multipliedBy(3));
      assertFalse(leader.unrivalled(), "patience must not lengthen the lease");
      order.getFirst().cutOff = false;
      site.append(order.get(1), 1, 100);
      assertTrue(leader.isLeader());
      assertEquals(term, order.get(1).log().term());

      order.getFirst().stop();
      site.append(order.get(1), 1, 100);
      site.startAll().assertNothingLost();
    }
  }
}
