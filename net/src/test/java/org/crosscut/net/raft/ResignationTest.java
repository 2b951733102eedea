package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResignationTest {
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  /** Patient followers wait for six timeouts, and would then vote for whoever stands first. */
  @Test
  void aLeaderThatHasResignedStandsNoSoonerThanPatientFollowersCanElectAnother(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (TestSite site =
        new TestSite(
            folder, 3, config -> config.withElectionTimeout(TIMEOUT).withPatience(() -> true))) {
      Node node = site.nodes.getFirst();
      LogConfig config = node.config;
      Transport transport =
          new Transport(
              config,
              new Peers(node.listen(), config.voters()),
              new Stamp(Lineage.NONE, ""),
              Positions.NONE,
              new Followers(config, _ -> {}),
              new DiskWatch(config),
              new Pledge(TIMEOUT));
      transport.abstain();
      Thread.sleep(config.leadTimeout().plus(TIMEOUT));
      RequestVoteRequestProto request = RequestVoteRequestProto.getDefaultInstance();
      assertEquals(
          "it has just resigned",
          assertThrows(IOException.class, () -> transport.requestVote(request)).getMessage());
    }
  }
}
