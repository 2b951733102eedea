package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.crosscut.site.team.SimulatedSite.Machine;
import org.junit.jupiter.api.Test;

/** The choice of a team, failure detection and replay, under faults drawn from a seed. */
class TeamSimulationTest {
  private static final int SEEDS = Integer.getInteger("crosscut.seeds", 150);

  /** A team that meets no fault takes this long, with its start and its last reports. */
  private static final long CLEAN_MILLIS =
      SimulatedSite.STEPS * (SimulatedSite.STEP_MILLIS + 40) + 1000;

  /** Faults that do not heal, or that lose a node's memory. */
  private enum Fault {
    KILLED,
    RESTARTED,
    FROZEN,
    DROWSY,
    PARTED,
    PARTED_ONE_WAY,
    PARTED_FROM_ALL_WORKERS,
    PARTED_FROM_LEADER
  }

  private static void forEachSeed(Consumer<SplittableRandom> test) {
    LongStream.range(0, SEEDS)
        .forEach(seed -> {
          try {
            test.accept(new SplittableRandom(seed));
          } catch (AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
          }
        });
  }

  private static Fault strike(SimulatedSite site, int ranks, SplittableRandom random) {
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    int place = random.nextInt(ranks);
    Machine one = site.machines.get(place);
    Machine two = site.machines.get((place + random.nextInt(1, ranks)) % ranks);
    long at = random.nextLong(700, SimulatedSite.STEPS * SimulatedSite.STEP_MILLIS - 1000);
    long period = 200L << random.nextInt(5);
    BiPredicate<Machine, Machine> parting =
        (from, to) ->
            switch (fault) {
              case PARTED -> (from == one && to == two) || (from == two && to == one);
              case PARTED_ONE_WAY -> from == one && to == two;
              case PARTED_FROM_ALL_WORKERS -> (from == one) != (to == one);
              default -> false;
            };
    site.parted = site.parted.or(parting.and((_, _) -> site.now >= at));
    switch (fault) {
      case KILLED -> one.dead = one.dead.or(now -> now >= at);
      case RESTARTED -> one.dead = one.dead.or(during(at, period / 2));
      case FROZEN -> one.stopped = now -> now >= at;
      case DROWSY -> one.stopped = one.stopped.or(now -> now >= at && now % period >= period / 10);
      case PARTED_FROM_LEADER -> one.cutFromLeader = now -> now >= at;
      default -> {}
    }
    return fault;
  }

  private static LongPredicate during(long fromMillis, long millis) {
    return now -> now >= fromMillis && now < fromMillis + millis;
  }

  @Test
  void pausesCollectionsAndHeldPacketsCostNoAttemptAndNoMoreThanTheirOwnTime() {
    forEachSeed(random -> {
      int ranks = random.nextInt(2, 8);
      int spares = ranks > 3 ? random.nextInt(1, 3) : random.nextInt(2) * (3 - ranks);
      SimulatedSite site = new SimulatedSite(ranks + spares, ranks, random.nextInt(1, 3), random);
      long heldMillis = 0;
      for (long at = random.nextLong(700, 3000); at < 30_000; at += 9000) {
        long millis = random.nextLong(4500);
        Machine one = site.machines.get(random.nextInt(ranks));
        LongPredicate held = during(at, millis);
        switch (random.nextInt(4)) {
          case 0 -> one.stopped = one.stopped.or(held);
          case 1 -> one.collecting = one.collecting.or(held);
          case 2 -> one.cutFromLeader = one.cutFromLeader.or(held);
          default -> site.parted = site.parted.or((_, to) -> to == one && held.test(site.now));
        }
        heldMillis += millis;
      }
      long millis = site.run(120_000);
      assertEquals(List.of(), site.abandoned, site.notes.toString());
      assertTrue(millis <= CLEAN_MILLIS + heldMillis, millis + " " + site.notes);
    });
  }

  @Test
  void aWorkerThatMostlyCollectsGarbageOrALongWaitRaisesNoAlarm() {
    SimulatedSite site = new SimulatedSite(5, 4, 1, new SplittableRandom(1));
    site.machines.get(2).collecting = now -> now > 1000 && now % 1200 >= 200;
    assertTrue(site.run(120_000) > 4 * CLEAN_MILLIS);
    assertEquals(List.of(), site.notes);
  }

  @Test
  void withASpareAnyOneFaultCostsOnlyItsDetectionAndOneRanksReplay() {
    forEachSeed(random -> {
      int ranks = random.nextInt(3, 9);
      SimulatedSite site = new SimulatedSite(ranks + 1, ranks, 1, random);
      assertOneFaultCosts(site, ranks, random, 0, 2 * CLEAN_MILLIS + Partings.PARTED_MILLIS);
    });
  }

  @Test
  void withNoSpareANodeThatHasRoomTakesASecondRank() {
    long mostMillis = 3 * CLEAN_MILLIS + Pulse.LOST_MILLIS;
    forEachSeed(random ->
        assertOneFaultCosts(new SimulatedSite(3, 3, 2, random), 3, random, 0, mostMillis));
  }

  @Test
  void withNeitherTheSiteStartsAgainOnceWithoutTheNodeAtFault() {
    long mostMillis = 2 * CLEAN_MILLIS + 2 * Pulse.LOST_MILLIS;
    forEachSeed(random ->
        assertOneFaultCosts(new SimulatedSite(3, 3, 1, random), 3, random, 1, mostMillis));
  }

  private static void assertOneFaultCosts(
      SimulatedSite site, int ranks, SplittableRandom random, int mostRestarts, long mostMillis) {
    Fault fault = strike(site, ranks, random);
    long millis = site.run(120_000);
    String story = fault + " " + millis + " " + site.abandoned + site.notes;
    assertTrue(site.abandoned.size() <= mostRestarts, story);
    assertTrue(millis <= mostMillis, story);
  }

  @Test
  void anyThreeFaultsCostTimeAndNotTheRound() {
    forEachSeed(random -> {
      int ranks = random.nextInt(7, 10);
      SimulatedSite site =
          new SimulatedSite(ranks + random.nextInt(1, 4), ranks, random.nextInt(1, 3), random);
      List<Fault> faults = new ArrayList<>();
      for (int i = 0; i < 3; i++) faults.add(strike(site, ranks, random));
      long millis = site.run(240_000);
      assertTrue(site.abandoned.size() <= 3, faults + " " + millis + site.abandoned + site.notes);
    });
  }
}
