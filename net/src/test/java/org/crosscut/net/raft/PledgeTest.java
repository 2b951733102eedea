package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.crosscut.net.raft.TestSite.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PledgeTest {
  private static final int SEEDS = 300;
  private static final long LENGTH = 640;

  @Test
  void aFollowerOfALiveLeaderGivesNoVoteToALateCandidate(@TempDir Path folder) throws IOException {
    try (TestSite site =
        new TestSite(folder, 3, config -> config.withElectionTimeout(Duration.ofSeconds(3)))) {
      site.startAll().append(site.nodes.getFirst(), 1, 8);
      site.assertNothingLost();
      List<Node> order = site.leaderFirst();
      long term = order.getFirst().log().term();
      Node candidate = order.get(2);
      candidate.stop();

      String follower = order.get(1).config.self();
      RequestVoteRequestProto request =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(ByteString.copyFromUtf8(candidate.config.self()))
                      .setReplyId(ByteString.copyFromUtf8(follower))
                      .setRaftGroupId(
                          RaftGroupIdProto.newBuilder().setId(RatisSettings.GROUP.toByteString())))
              .setCandidateTerm(term + 1)
              .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(term).setIndex(99))
              .build();
      byte[] reply =
          candidate
              .listen()
              .call(follower, Transport.VOTE, candidate.stamp().on(request), Duration.ofSeconds(30))
              .exceptionally(_ -> new byte[0])
              .join();
      assertFalse(RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess());
      assertEquals(term, order.get(1).log().term());
    }
  }

  @Test
  void aLeaderThatAFollowerHasLatelyAnsweredHasNoSuccessor() {
    List<Election> all = LongStream.range(0, SEEDS).mapToObj(n -> new Election(n, LENGTH)).toList();
    assertEquals(0, all.stream().filter(run -> run.leaderWasWrong).count());
    assertTrue(all.stream().filter(run -> run.voted).count() > SEEDS / 2);
    assertTrue(LongStream.range(0, SEEDS).anyMatch(seed -> new Election(seed, -1).leaderWasWrong));
  }

  /** A leader, its follower and a candidate, with every message and each vote taking any time. */
  private static final class Election {
    private record Event(long at, Runnable action) {}

    private final PriorityQueue<Event> events =
        new PriorityQueue<>(Comparator.comparing(Event::at));
    private final SplittableRandom random;
    private final Pledge pledge;
    private long now;
    private long slowest;
    private long acceptedSentAt = -2 * LENGTH;
    private boolean voted;
    private boolean leaderWasWrong;

    Election(long seed, long pledgeLength) {
      random = new SplittableRandom(seed);
      pledge = new Pledge(Duration.ofNanos(pledgeLength));
      for (; now < 30_000; now += 10) {
        if (now % 1500 == 0) slowest = 1L << random.nextInt(14);
        if (now % 200 == 0) heartbeat(now);
        if (now > 2000 && random.nextInt(30) == 0) later(this::askForVote);
        while (!events.isEmpty() && events.peek().at <= now) events.remove().action.run();
        leaderWasWrong |= voted && now - acceptedSentAt <= LENGTH;
      }
    }

    private void heartbeat(long sentAt) {
      later(() -> {
        if (!voted && pledge.give(now)) {
          later(() -> acceptedSentAt = Math.max(acceptedSentAt, sentAt));
        }
      });
    }

    private void askForVote() {
      if (pledge.beginVote(now)) {
        later(() -> {
          voted = true;
          pledge.endVote();
        });
      }
    }

    private void later(Runnable action) {
      events.add(new Event(now + random.nextLong(slowest), action));
    }
  }
}
