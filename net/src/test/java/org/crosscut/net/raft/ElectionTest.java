package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.crosscut.net.raft.Message.Append;
import org.crosscut.net.raft.Message.Ask;
import org.crosscut.net.raft.Message.Ballot;
import org.crosscut.net.raft.Message.Resigned;
import org.crosscut.net.raft.Message.Stamped;
import org.crosscut.net.raft.Message.Stored;
import org.crosscut.net.raft.Message.Vote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How long a simulated site is without a leader, and what it outlasts. Each case runs many seeds.
 */
class ElectionTest {
  private static final int SEEDS = 50;
  private static final Duration AMPLE = Duration.ofSeconds(60);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aDeadLeaderIsReplacedWithinThreeSeconds(int voters) {
    forEachSeed(
        voters,
        (world, leader) -> {
          leader.crash(world.random.nextBoolean());
          assertTrue(world.acknowledgesWithin(Duration.ofSeconds(3)));
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 500", "3, 2000", "1, 2000"})
  void slowDisksStillElectALeader(int slowDisks, int syncMillis) {
    forEachSeed(
        3,
        (world, leader) -> {
          Stream.concat(world.others(leader).stream(), Stream.of(leader))
              .limit(slowDisks)
              .forEach(each -> each.syncTime = Duration.ofMillis(syncMillis));
          leader.crash(false);
          assertTrue(world.acknowledgesWithin(Duration.ofSeconds(20)));
        });
  }

  @Test
  void aFollowerOfALiveLeaderGivesNoVoteToALateCandidate() {
    forEachSeed(
        3,
        (world, leader) -> {
          Replica follower = world.others(leader).getFirst().replica().orElseThrow();
          long term = follower.term();
          List<Message> replies = new ArrayList<>();
          Vote late = new Vote(term + 1, new Position(term, 9999), false, false);
          follower.onCall(world.others(leader).getLast().name(), late, true, replies::add);
          assertEquals(List.of(new Ballot(term, false)), replies);
          assertEquals(term, follower.term());
        });
  }

  @Test
  void aHandOverLosesNoEntryAndSpendsNoPatience() {
    forEachSeed(
        3,
        (world, leader) -> {
          world.patient = true;
          assertTrue(leader.process().orElseThrow().voter.handOver());
          assertTrue(
              world.runUntil(
                  () -> world.leader().filter(heir -> heir != leader).isPresent(),
                  Duration.ofMillis(50)));
          assertTrue(world.acknowledgesWithin(Duration.ofSeconds(1)));
          assertFalse(world.counts.containsKey("entries in doubt"));
        });
  }

  @Test
  void aLeaderThatHasResignedStaysOutOfTheElectionAlthoughItsHeirNeverHears() {
    forEachSeed(
        3,
        (world, leader) -> {
          world.patient = true;
          world.tap =
              message -> message instanceof Stamped(var _, Resigned _) ? new Ask() : message;
          long term = leader.replica().orElseThrow().term();
          assertTrue(leader.process().orElseThrow().voter.handOver());
          assertTrue(
              world.runUntil(
                  () ->
                      world
                          .leader()
                          .filter(each -> each.replica().orElseThrow().term() > term)
                          .isPresent(),
                  AMPLE));
          assertNotEquals(leader, world.leader().orElseThrow());
        });
  }

  /**
   * A machine that is off refuses no call, so its voter counts as gone only after a long silence.
   */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 33"})
  void withOneOfThreeDownTheOthersRestartInTurnOnAnyDisk(boolean poweredOff, int secondsDown) {
    forEachSeed(
        3,
        (world, _) -> {
          SimulatedVoter dead = world.voters.get(world.random.nextInt(3));
          List<SimulatedDisk> backups =
              world.others(dead).stream().map(each -> each.disk.copy()).toList();
          world.promises.noteHarmToADisk(false);
          dead.crash(poweredOff);
          world.run(Duration.ofSeconds(secondsDown));
          for (int restart = 0; restart < 4; restart++) {
            int which = world.random.nextInt(2);
            SimulatedVoter voter = world.others(dead).get(which);
            voter.crash(world.random.nextBoolean());
            voter.disk =
                List.of(voter.disk, backups.get(which).copy(), new SimulatedDisk())
                    .get(world.random.nextInt(3));
            voter.start();
            assertTrue(world.acknowledgesWithin(Duration.ofSeconds(10)));
            world.run(Duration.ofSeconds(2));
          }
          dead.start();
          assertTrue(world.runUntil(world::allCaughtUp, AMPLE));
          world.others(dead).getFirst().crash(true);
          assertTrue(
              world.acknowledgesWithin(Duration.ofSeconds(3)), "the bond has outlived its cause");
        });
  }

  /** The history that no identity of a disk could tell from a plain restart. */
  @Test
  void aVoterThatWentOnWithTheThirdWaitsForItOnItsRolledBackDisk() {
    forEachSeed(
        3,
        (world, leader) -> {
          SimulatedVoter rolledBack = world.others(leader).getFirst();
          SimulatedVoter third = world.others(leader).getLast();
          SimulatedDisk snapshot = rolledBack.disk.copy();
          world.promises.noteHarmToADisk(false);
          world.isolate(leader);
          world.run(Duration.ofSeconds(3));
          assertTrue(world.acknowledgesWithin(AMPLE));
          third.crash(false);
          rolledBack.crash(false);
          rolledBack.disk = snapshot;
          world.heal();
          rolledBack.start();
          assertFalse(world.acknowledgesWithin(Duration.ofSeconds(20)));
          third.start();
          assertTrue(world.acknowledgesWithin(AMPLE));
        });
  }

  /**
   * The disk that it was to copy from is rolled back while it runs, so no log reaches its floor.
   */
  @Test
  void aVoterWhoseFloorIsLostAsksAgain() {
    forEachSeed(
        3,
        (world, leader) -> {
          SimulatedVoter admitted = world.others(leader).getFirst();
          SimulatedVoter lagging = world.others(leader).getLast();
          lagging.full = true;
          world.run(Duration.ofSeconds(1));
          world.tap = message -> message instanceof Stamped(var _, Append _) ? new Ask() : message;
          SimulatedDisk backup = leader.disk.copy();
          world.promises.noteHarmToADisk(false);
          world.run(Duration.ofMillis(700));
          admitted.crash(false);
          admitted.start();
          assertTrue(world.runUntil(() -> admitted.replica().isPresent(), AMPLE));
          leader.crash(false);
          leader.disk = backup;
          lagging.crash(false);
          lagging.disk = new SimulatedDisk();
          lagging.full = false;
          world.tap = message -> message;
          leader.start();
          lagging.start();
          assertTrue(
              world.runUntil(
                  () ->
                      Survey.needsAnOperator(admitted.process().orElseThrow().voter.waitingFor())
                          || world.allCaughtUp(),
                  AMPLE));
        });
  }

  @Test
  void aVoterThatHasRestartedGivesNoSecondVoteInItsTerm() {
    forEachSeed(
        3,
        (world, leader) -> {
          SimulatedVoter voter = world.others(leader).getFirst();
          voter.crash(false);
          voter.start();
          assertTrue(world.runUntil(() -> voter.replica().isPresent(), AMPLE));
          Replica replica = voter.replica().orElseThrow();
          List<Message> replies = new ArrayList<>();
          Vote late = new Vote(replica.term(), new Position(replica.term(), 9999), false, true);
          replica.onCall(world.others(leader).getLast().name(), late, true, replies::add);
          assertEquals(List.of(new Ballot(replica.term(), false)), replies);
        });
  }

  /** Figure 8 of the Raft paper shows how such an entry could still be replaced. */
  @Test
  void anEntryOfAnEarlierTermIsNotCommittedByCountingItsCopies() {
    forEachSeed(
        3,
        (world, leader) -> {
          world.voters.forEach(world::isolate);
          world.run(Duration.ofSeconds(5));
          Entries entries = leader.replica().orElseThrow().entries();
          Position last = entries.last();
          world.tap = message -> withoutEntriesAfter(last, message);
          world.others(leader).getLast().crash(true);
          world.heal();
          SimulatedVoter follower = world.others(leader).getFirst();
          assertTrue(world.runUntil(() -> follower.disk.history().last().equals(last), AMPLE));
          world.run(Duration.ofSeconds(1));
          assertTrue(entries.committedIndex() < last.index());
        });
  }

  private static Message withoutEntriesAfter(Position last, Message message) {
    if (!(message instanceof Stamped(Stamp stamp, Append append))) return message;
    List<Entry> kept =
        append.entries().stream().filter(each -> last.reaches(each.position())).toList();
    return new Stamped(
        stamp, new Append(append.term(), append.previous(), kept, append.committedIndex()));
  }

  @Test
  void noFloorNamesAnEntryThatAPowerCutCouldTakeBack() {
    forEachSeed(
        2,
        (world, leader) -> {
          SimulatedVoter other = world.others(leader).getFirst();
          leader.syncTime = Duration.ofSeconds(2);
          other.crash(false);
          other.start();
          assertTrue(world.runUntil(() -> other.replica().isPresent(), AMPLE));
          assertTrue(leader.disk.history().last().reaches(other.disk.floor));
        });
  }

  @Test
  void aBatchThatIsOnlySlowIsNotSentAgain() {
    forEachSeed(
        2,
        (world, leader) -> {
          // A batch may wait behind a purge, and so take up to twice this.
          world.others(leader).getFirst().syncTime = Duration.ofMillis(2400);
          List<Long> sent = new ArrayList<>();
          List<Stored> mismatches = new ArrayList<>();
          world.tap =
              message -> {
                if (message instanceof Stamped(var _, Append append))
                  append.entries().forEach(entry -> sent.add(entry.index()));
                if (message instanceof Stored stored && !stored.matches()) mismatches.add(stored);
                return message;
              };
          world.run(Duration.ofSeconds(15));
          assertFalse(sent.isEmpty());
          assertEquals(sent.stream().distinct().toList(), sent);
          assertEquals(List.of(), mismatches, "the leader gave a batch up, and probed");
        });
  }

  private static void forEachSeed(int voters, BiConsumer<Simulation, SimulatedVoter> scene) {
    for (long seed = 0; seed < SEEDS; seed++) {
      Simulation world = new Simulation(seed, voters);
      try {
        assertTrue(world.runUntil(world::allCaughtUp, AMPLE));
        world.run(Duration.ofSeconds(1).plus(world.upTo(Duration.ofSeconds(1))));
        scene.accept(world, world.leader().orElseThrow());
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed %d: %s%n%s".formatted(seed, e, world.describe()), e);
      }
    }
  }
}
