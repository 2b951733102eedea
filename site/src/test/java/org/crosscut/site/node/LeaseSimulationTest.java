package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.members.Agenda;
import org.junit.jupiter.api.Test;

/**
 * Once a leader takes a version as shared, no follower serves an older one unmarked, however
 * messages are delayed, lost and overtaken, leaders replaced and followers started again.
 */
class LeaseSimulationTest {
  private static final int SEEDS = 300;
  private static final List<String> FOLLOWERS = List.of("0", "1");

  private record Event(long atMillis, Runnable action) {}

  private static final class Follower {
    Lease lease = new Lease();
    boolean serving = true;
    long served;
    long told;

    /** It catches up with the log at once, and serves that state when it has got the files. */
    void restart(long logged) {
      lease = new Lease();
      serving = false;
      served = logged;
      told = 0;
    }
  }

  private static final class Run {
    final SplittableRandom random;
    final boolean deposedLeadersRenew;
    final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparing(Event::atMillis));
    final List<Follower> followers = List.of(new Follower(), new Follower());
    Leases leader = new Leases(FOLLOWERS, 0);
    long now;
    long version;
    long shared;
    long slowestMillis;
    int unmarkedReads;
    int outdatedReads;

    Run(long seed, boolean deposedLeadersRenew) {
      this.random = new SplittableRandom(seed);
      this.deposedLeadersRenew = deposedLeadersRenew;
      lead(leader, 0);
      for (; now < 60_000; now += 50) step();
    }

    private void step() {
      if (random.nextInt(100) == 0) slowestMillis = 1L << random.nextInt(14);
      if (random.nextInt(40) == 0) version++;
      if (random.nextInt(200) == 0) {
        leader = new Leases(FOLLOWERS, now);
        lead(leader, version);
      }
      while (!events.isEmpty() && events.peek().atMillis <= now) events.remove().action.run();
      leader.telling(version, now);
      shared = Math.max(shared, Math.min(version, leader.sharedVersion(now)));
      for (Follower follower : followers) {
        if (random.nextInt(60) == 0) follower.served = Math.max(follower.served, follower.told);
        if (random.nextInt(300) == 0) follower.restart(version);
        follower.serving |= random.nextInt(30) == 0;
        if (follower.serving && follower.lease.holds(now) && follower.served >= follower.told) {
          unmarkedReads++;
          if (follower.served < shared) outdatedReads++;
        }
      }
    }

    /** A deposed leader goes on sending what it last knew, as after a pause. */
    private void lead(Leases self, long lastKnown) {
      long known = self == leader ? version : lastKnown;
      self.telling(known, now);
      for (String name : FOLLOWERS) {
        Follower follower = followers.get(Integer.parseInt(name));
        Long ticket = self == leader || deposedLeadersRenew ? self.ticket(name) : null;
        send(() -> {
          follower.told = Math.max(follower.told, known);
          if (ticket != null) follower.lease.renew(ticket, now);
          Bulletin.Answer answer =
              new Bulletin(
                      1,
                      known,
                      0,
                      0,
                      new Health(
                          false,
                          false,
                          null,
                          List.of(),
                          "",
                          false,
                          0,
                          false,
                          List.of(),
                          Agenda.NONE),
                      List.of())
                  .answer(
                      Optional.of(follower.served).filter(_ -> follower.serving),
                      follower.lease.ticket(now),
                      null);
          send(() -> self.answered(name, answer.version(), answer.ticket(), now));
        });
      }
      if (self == leader || random.nextInt(30) > 0) {
        events.add(new Event(now + 250, () -> lead(self, known)));
      }
    }

    private void send(Runnable delivery) {
      if (random.nextInt(10) > 0) {
        events.add(new Event(now + random.nextLong(slowestMillis + 1), delivery));
      }
    }
  }

  @Test
  void noFollowerServesUnmarkedWhatItsLeaderHasMovedPast() {
    for (long seed = 0; seed < SEEDS; seed++) {
      Run run = new Run(seed, false);
      assertEquals(0, run.outdatedReads, "seed " + seed);
      assertTrue(run.unmarkedReads > 0 && run.shared > 0, "seed " + seed);
    }
  }

  @Test
  void thatRestsOnALeaderKnowingThatItHasNoSuccessor() {
    assertTrue(LongStream.range(0, SEEDS).anyMatch(seed -> new Run(seed, true).outdatedReads > 0));
  }
}
