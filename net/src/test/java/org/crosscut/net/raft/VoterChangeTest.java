package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.net.raft.VoterChange.Kind;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scenes of a {@link Simulation} that a {@link Storm} seldom or never sets up. */
class VoterChangeTest {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  @Test
  void anOnlyVoterThatHasForgottenEverythingDoesNotGoOnAlone() {
    Simulation world = settled(1);
    add(world);
    add(world);
    SimulatedVoter first = world.voter("v0");
    first.crash(false);
    first.disk = new SimulatedDisk();
    world.promises.noteHarmToADisk(false);
    world.run(Duration.ofSeconds(3));
    first.start();
    assertTrue(world.runUntil(world::allCaughtUp, LIMIT));
    assertEquals(List.of("v0", "v1", "v2"), first.replica().orElseThrow().voters().voters());
  }

  @Test
  void norIfTheCallsOfItsFirstSecondAreLost() {
    Simulation world = settled(1);
    add(world);
    SimulatedVoter first = world.voter("v0");
    // A start takes a random part of that second.
    for (int start = 0; start < 5; start++) {
      first.crash(false);
      first.disk = new SimulatedDisk();
      world.promises.noteHarmToADisk(false);
      world.isolate(first);
      first.start();
      assertFalse(world.runUntil(() -> first.replica().isPresent(), Duration.ofSeconds(1)));
    }
    world.heal();
    assertTrue(world.runUntil(world::allCaughtUp, LIMIT));
    assertEquals(List.of("v0", "v1"), first.replica().orElseThrow().voters().voters());
  }

  @Test
  @KnownBug("former voters that return with old disks act as the site while they reach nobody")
  void norDoesARemovedOneThatNobodyReaches() {
    Simulation world = settled(1);
    SimulatedVoter former = world.voter("v0");
    SimulatedDisk old = former.disk.copy();
    add(world);
    assertEquals("", pursue(world, Kind.REMOVE, "v0"));
    former.crash(false);
    former.disk = old;
    world.promises.noteHarmToADisk(false);
    world.isolate(former);
    former.start();
    assertFalse(world.runUntil(() -> former.replica().isPresent(), LIMIT));
  }

  @Test
  void aDiskFromBeforeTheSettingsSetNeedsAnOverrule() {
    Simulation world = settled(2);
    SimulatedVoter last = world.voter("v0");
    SimulatedDisk backup = last.disk.copy();
    assertEquals("", pursue(world, Kind.REMOVE, "v1"));
    world.voters.forEach(each -> each.crash(false));
    last.config = world.configOf("v0");
    last.disk = backup;
    world.promises.restoreFrom(backup);
    last.start();
    assertFalse(world.acknowledgesWithin(LIMIT));
    assertTrue(Survey.needsAnOperator(last.process().orElseThrow().voter.waitingFor()));

    last.disk.overruled = true;
    assertTrue(world.acknowledgesWithin(LIMIT));
    assertEquals(world.settings.number(), last.disk.history().votersNumber());
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false", "2,true", "3,false", "3,true"})
  void aLearnerWhoseSiteIsRestoredIsPromoted(int size, boolean backupHasIt) {
    for (int seed = 0; seed < Integer.getInteger("raft.learners", 8); seed++) {
      Simulation world = new Simulation(seed, size);
      assertTrue(world.acknowledgesWithin(LIMIT) && world.runUntil(world::allCaughtUp, LIMIT));
      VoterSet first = world.settings;
      SimulatedDisk backup = world.voter("v0").disk.copy();
      SimulatedVoter learner = world.addMachine();
      assertEquals("", pursue(world, Kind.ENROL, learner.name()));
      assertTrue(world.runUntil(world::allCaughtUp, LIMIT));
      if (backupHasIt) backup = world.voter("v0").disk.copy();
      world.run(Duration.ofSeconds(2));

      // It runs on, is cut off, restarts with the others, or comes later.
      int absence = seed % 4;
      world.others(learner).forEach(each -> each.crash(false));
      if (absence == 1) world.isolate(learner);
      if (absence > 1) learner.crash(false);
      world.run(Duration.ofSeconds(2));
      world.others(learner).forEach(each -> each.disk = new SimulatedDisk());
      world.voter("v0").disk = backup;
      world.promises.restoreFrom(backup);
      world.promises.beginWith(first);
      for (SimulatedVoter voter : world.others(learner)) {
        voter.disk.overruled = true;
        voter.start();
      }
      if (absence == 2) learner.start();
      assertTrue(world.acknowledgesWithin(LIMIT), seed + "\n" + world.describe());
      world.heal();
      learner.start();

      String awaited = pursue(world, Kind.ENROL, learner.name());
      awaited += pursue(world, Kind.PROMOTE, learner.name());
      assertEquals("", awaited, seed + "\n" + world.describe());
      assertTrue(world.acknowledgesWithin(LIMIT) && world.runUntil(world::allCaughtUp, LIMIT));
    }
  }

  @Test
  void noChangeBeginsThatWouldStopTheSite() {
    Simulation world = settled(3);
    List<SimulatedVoter> followers = world.others(world.leader().orElseThrow());
    followers.getFirst().crash(true);
    SimulatedVoter absent = world.addMachine();
    absent.crash(true);
    world.run(Duration.ofSeconds(2));
    assertEquals(
        "waiting for %s to catch up".formatted(followers.getFirst().name()),
        pursue(world, Kind.REMOVE, followers.getLast().name()));
    assertEquals("", pursue(world, Kind.ENROL, "v3"));
    assertEquals("", pursue(world, Kind.REMOVE, followers.getFirst().name()));
    assertEquals("waiting for v3 to catch up", pursue(world, Kind.PROMOTE, "v3"));
    assertTrue(world.acknowledgesWithin(Duration.ofSeconds(1)));
  }

  @Test
  void theVotersSurviveAnEntrysAndACheckpointsFormat() {
    VoterSet first = VoterSet.first(List.of("a", "b"));
    VoterSet joint = first.enrolling("c").removing("a");
    ByteWriter frame = new ByteWriter();
    EntryFormat.frame(Entry.seating(2, 0, joint))
        .forEach(piece -> frame.writeRaw(piece, 0, piece.length));
    History history =
        History.NONE.with(Objects.requireNonNull(EntryFormat.at(frame.toArray(), 0)).entry());
    assertEquals(first, history.committedVoters(first));
    byte[] saved = new Checkpoint(history.committed(), List.of()).encode();
    assertEquals(joint, Checkpoint.decode(saved).history().committedVoters(first));
  }

  @Test
  void aJointSetNeedsAMajorityOfTheOldVotersAndOfTheNew() {
    VoterSet joint = VoterSet.first(List.of("a", "b", "c", "d")).removing("d");
    assertFalse(joint.isQuorum(Set.of("a", "b")));
    assertFalse(joint.isQuorum(Set.of("a", "d")));
    assertTrue(joint.isQuorum(Set.of("a", "b", "d")));
    assertTrue(joint.concluded().isQuorum(Set.of("a", "b")));
  }

  @Test
  void aLearnerIsSentNothingThatTheVotersCouldRestartWithout() {
    Simulation world = settled(1);
    SimulatedVoter learner = world.addMachine();
    assertEquals("", pursue(world, Kind.ENROL, "v1"));
    assertTrue(world.runUntil(world::allCaughtUp, LIMIT));
    SimulatedVoter leader = world.voter("v0");
    leader.hang(Duration.ofSeconds(3));
    world.run(Duration.ofSeconds(2));
    assertTrue(leader.disk.history().last().reaches(learner.disk.history().last()));
  }

  @Test
  void aChangeEndsEveryVoucherAlsoForAVoterThatHasNotHeardOfIt() {
    Simulation world = settled(3);
    SimulatedVoter leader = world.leader().orElseThrow();
    SimulatedVoter bound = world.others(leader).getFirst();
    world.others(leader).getLast().crash(false);
    Voter keeper = leader.process().orElseThrow().voter;
    assertTrue(world.runUntil(() -> keeper.vouchesFor(bound.name()), LIMIT));
    world.isolate(bound);
    Replica replica = leader.replica().orElseThrow();
    assertTrue(
        replica
            .leadership()
            .orElseThrow()
            .pursue(new VoterChange(Kind.ENROL, world.addMachine().name()))
            .isPresent());
    assertEquals(List.of("v3"), replica.voters().learners());
    assertFalse(keeper.vouchesFor(bound.name()));
  }

  @Test
  void aRestartBesideASilentLearnerWaitsOutAnyElectionOfThat() {
    Simulation world = settled(3);
    world.addMachine().crash(false);
    assertEquals("", pursue(world, Kind.ENROL, "v3"));
    SimulatedVoter follower = world.others(world.leader().orElseThrow()).getFirst();
    follower.crash(false);
    follower.start();
    assertFalse(
        world.runUntil(() -> follower.replica().isPresent(), follower.config.longestElection()));
    assertTrue(world.runUntil(() -> follower.replica().isPresent(), LIMIT));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aVoterMayRestartWhileADeadOneIsBeingReplaced(boolean promoted, boolean leads) {
    Simulation world = settled(3);
    SimulatedVoter leader = world.leader().orElseThrow();
    List<SimulatedVoter> followers = world.others(leader);
    followers.getFirst().crash(false);
    SimulatedVoter newcomer = world.addMachine();
    assertEquals("", pursue(world, Kind.ENROL, "v3"));
    assertTrue(
        world.runUntil(() -> newcomer.replica().filter(Replica::isCaughtUp).isPresent(), LIMIT));
    if (promoted) assertEquals("", pursue(world, Kind.PROMOTE, "v3"));
    world.run(Duration.ofSeconds(2));

    SimulatedVoter restarted = leads ? leader : followers.getLast();
    restarted.crash(false);
    world.run(Duration.ofSeconds(5));
    restarted.start();
    assertTrue(world.acknowledgesWithin(LIMIT));
  }

  @Test
  void aVoterMayRestartBesideOneWhoseDiskKeepsFailing() {
    Simulation world = settled(3);
    List<SimulatedVoter> followers = world.others(world.leader().orElseThrow());
    followers.getFirst().process().orElseThrow().storage.failsEveryWrite = true;
    world.run(Duration.ofSeconds(45));
    followers.getLast().crash(false);
    world.run(Duration.ofSeconds(1));
    followers.getLast().start();
    assertTrue(world.acknowledgesWithin(Duration.ofSeconds(10)));
  }

  private static Simulation settled(int voters) {
    Simulation world = new Simulation(0, voters);
    assertTrue(world.runUntil(world::allCaughtUp, LIMIT));
    world.run(Duration.ofSeconds(1));
    return world;
  }

  private static void add(Simulation world) {
    String name = world.addMachine().name();
    assertEquals("", pursue(world, Kind.ENROL, name));
    assertEquals("", pursue(world, Kind.PROMOTE, name));
  }

  /** Returns what the change still waits for after the limit, or nothing. */
  private static String pursue(Simulation world, Kind kind, String name) {
    Optional<String> awaited = Optional.of("a leader");
    for (int step = 0; step < 300 && awaited.isPresent(); step++) {
      world.run(LIMIT.dividedBy(300));
      Leadership leader =
          world.leader().flatMap(SimulatedVoter::replica).flatMap(Replica::leadership).orElse(null);
      if (leader != null) awaited = leader.pursue(new VoterChange(kind, name));
    }
    world.settings = world.promises.committedVoters();
    return awaited.orElse("");
  }
}
