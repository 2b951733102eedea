package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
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
      Transport transport = transportOf(node, new Pledge(TIMEOUT));
      long resignedNanos = System.nanoTime();
      transport.abstain();
      await("it stands", () -> !abstains(transport));
      Duration abstained = Duration.ofNanos(System.nanoTime() - resignedNanos);
      assertTrue(abstained.compareTo(config.leadTimeout().plus(TIMEOUT)) > 0, abstained.toString());
    }
  }

  @Test
  void noPatienceIsSpentOnALeaderThatHasResigned(@TempDir Path folder) throws IOException {
    UnaryOperator<LogConfig> patient =
        config -> config.withElectionTimeout(Duration.ofHours(1)).withPatience(() -> true);
    try (TestSite site = new TestSite(folder, 3, patient)) {
      Pledge pledge = new Pledge(Duration.ZERO);
      pledge.give(System.nanoTime() - 1);
      Transport transport = transportOf(site.nodes.getFirst(), pledge);
      assertThrows(IOException.class, () -> transport.checkCandidate(candidate(7, true)));

      transport.noteResignation(7);

      transport.checkCandidate(candidate(7, true));
      transport.checkCandidate(candidate(8, false));
      assertThrows(IOException.class, () -> transport.checkCandidate(candidate(8, true)));
      assertThrows(IOException.class, () -> transport.checkCandidate(candidate(9, false)));
    }
  }

  @Test
  void aLeaderGivesWayIfItsDiskDoesNotEvenSayHowFullItIs(@TempDir Path folder) throws IOException {
    Set<String> frozen = ConcurrentHashMap.newKeySet();
    UnaryOperator<LogConfig> freezing =
        config ->
            config.withFreeBytes(() -> {
              while (frozen.contains(config.self())) LockSupport.parkNanos(1_000_000);
              return Long.MAX_VALUE;
            });
    try (TestSite site = new TestSite(folder, 3, freezing).startAll()) {
      List<Node> order = site.leaderFirst();
      frozen.add(order.getFirst().config.self());
      try {
        await(
            "another leads", () -> order.stream().skip(1).anyMatch(node -> node.log().isLeader()));
        site.append(order.getLast(), 3, 100);
        assertTrue(order.getFirst().log().diskTrouble().isPresent());
      } finally {
        frozen.clear();
      }
      site.assertNothingLost();
    }
  }

  private static RequestVoteRequestProto candidate(long term, boolean preVote) {
    return RequestVoteRequestProto.newBuilder().setCandidateTerm(term).setPreVote(preVote).build();
  }

  private static Transport transportOf(Node node, Pledge pledge) throws IOException {
    LogConfig config = node.config;
    return new Transport(
        config,
        new Peers(node.listen(), config.voters()),
        new Stamp(Lineage.NONE, ""),
        Positions.NONE,
        new Followers(config, _ -> {}),
        new DiskWatch(config),
        pledge,
        new ElectionPace(config));
  }

  /** A request that gets past the abstention fails too, since it is for no voter. */
  private static boolean abstains(Transport transport) {
    RequestVoteRequestProto request = RequestVoteRequestProto.getDefaultInstance();
    Exception refusal = assertThrows(Exception.class, () -> transport.requestVote(request));
    return "it has just resigned".equals(refusal.getMessage());
  }
}
