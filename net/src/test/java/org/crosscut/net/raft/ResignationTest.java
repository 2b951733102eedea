package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
      throws IOException {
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
              new Pledge(TIMEOUT),
              new ElectionPace(config));
      long resignedNanos = System.nanoTime();
      transport.abstain();
      await("it stands", () -> !abstains(transport));
      Duration abstained = Duration.ofNanos(System.nanoTime() - resignedNanos);
      assertTrue(abstained.compareTo(config.leadTimeout().plus(TIMEOUT)) > 0, abstained.toString());
    }
  }

  /** A request that gets past the abstention fails too, since it is for no voter. */
  private static boolean abstains(Transport transport) {
    RequestVoteRequestProto request = RequestVoteRequestProto.getDefaultInstance();
    Exception refusal = assertThrows(Exception.class, () -> transport.requestVote(request));
    return "it has just resigned".equals(refusal.getMessage());
  }
}
