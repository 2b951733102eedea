package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionPaceTest {
  private final LogConfig config = LogConfig.of(Path.of("unused"), "a", List.of("a", "b", "c"));

  @Test
  void aLateVoteLengthensElectionsOnlyIfNobodyWasElectedWithoutIt() throws InterruptedException {
    ElectionPace pace = new ElectionPace(config);
    long beforeALeader = System.nanoTime();
    Thread.sleep(1);
    pace.look(true);
    long afterIt = System.nanoTime();
    pace.look(false);
    Thread.sleep(config.electionTimeout());

    pace.voteTook(beforeALeader);
    assertEquals(config.electionTimeout(), pace.timeout());
    pace.voteTook(afterIt);
    assertTrue(pace.timeout().compareTo(config.electionTimeout()) > 0);
  }
}
