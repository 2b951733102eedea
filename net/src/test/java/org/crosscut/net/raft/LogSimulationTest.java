package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.crosscut.net.raft.Message.Told;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The product's voters under random faults, against {@link Promises}. {@code -Draft.seeds=N} runs
 * more seeds, and {@code -Draft.first=SEED -Draft.seeds=1} replays one.
 */
class LogSimulationTest {
  private static final long FIRST_SEED = Long.getLong("raft.first", 0);
  private static final int SEEDS = Integer.getInteger("raft.seeds", 25);

  @ParameterizedTest
  @CsvSource({
    "1, SOUND",
    "2, SOUND",
    "3, SOUND",
    "5, SOUND",
    "3, ONE_AT_A_TIME",
    "5, ONE_AT_A_TIME",
    "3, ALL_BUT_ONE",
    "5, ALL_BUT_ONE",
    "3, RESTORED"
  })
  void everyPromiseHolds(int voters, Storm.Disks disks) {
    sweep(voters, world -> new Storm(world, disks));
  }

  @ParameterizedTest
  @CsvSource({
    "1, SOUND",
    "3, SOUND",
    "1, ONE_AT_A_TIME",
    "3, ONE_AT_A_TIME",
    "1, ALL_BUT_ONE",
    "3, ALL_BUT_ONE",
    "3, RESTORED"
  })
  void everyPromiseHoldsWhileVotersChange(int voters, Storm.Disks disks) {
    sweep(voters, world -> new Storm(world, disks).withChanges());
  }

  private static void sweep(int voters, Function<Simulation, Storm> storm) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .forEach(seed -> {
          Simulation world = new Simulation(seed, voters);
          try {
            storm.apply(world).run();
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed %d: %s%n%s".formatted(seed, e, world.describe()), e);
          }
        });
  }

  @Test
  void aSeedAlwaysGivesTheSameRunAndTheRunsReachTheHardCases() {
    Set<String> reached = new TreeSet<>();
    for (long seed = 0; seed < 8; seed++) {
      Simulation one = new Simulation(seed, 3);
      Simulation other = new Simulation(seed, 3);
      new Storm(one, Storm.Disks.RESTORED).run();
      new Storm(other, Storm.Disks.RESTORED).run();
      assertEquals(one.describe(), other.describe());
      assertEquals(one.fingerprint(), other.fingerprint());
      reached.addAll(one.counts.keySet());
    }
    List<String> wanted =
        List.of(
            "checkpoints copied",
            "disks harmed",
            "entries in doubt",
            "logs truncated",
            "overrules",
            "reads");
    assertTrue(reached.containsAll(wanted), reached::toString);
  }

  /** The control: plain Raft trusts a disk, as a voter does that is told of no longer log. */
  @Test
  void withoutASurveyAnOldDiskLosesAcknowledgedEntries() {
    Simulation world = new Simulation(0, 3);
    assertTrue(world.runUntil(world::allCaughtUp, Duration.ofSeconds(10)));
    SimulatedVoter leader = world.leader().orElseThrow();
    SimulatedVoter forgetful = world.others(leader).getFirst();
    SimulatedVoter lagging = world.others(leader).getLast();
    SimulatedDisk backup = forgetful.disk.copy();
    world.cut(leader, lagging, false);
    world.run(Duration.ofSeconds(2));

    forgetful.crash(false);
    forgetful.disk = backup;
    world.promises.noteHarmToADisk(false);
    world.promises.waived.add(Promises.Promise.ADMISSION_COVERS_THE_PAST);
    Report harmless = lagging.replica().orElseThrow().report();
    world.tap =
        message -> message instanceof Told told ? new Told(harmless, null, told.voters()) : message;
    world.clientsRun = false;
    forgetful.start();
    world.runUntil(() -> forgetful.replica().isPresent(), Duration.ofSeconds(10));
    leader.crash(true);

    Promises.Broken broken =
        assertThrows(Promises.Broken.class, () -> world.run(Duration.ofSeconds(10)));
    assertEquals(Promises.Promise.ACKNOWLEDGED_SURVIVES, broken.promise);
  }
}
