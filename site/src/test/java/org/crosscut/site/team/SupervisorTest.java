package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.Seat;
import org.crosscut.site.team.Ending.Kind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that go wrong, on nodes that do not. {@link TeamSimulationTest} has the opposite. */
class SupervisorTest implements Supervisor.Site {
  private final Map<String, Pulse> pulses = new HashMap<>();
  private final Distrust distrust = new Distrust();
  private final Supervisor supervisor = new Supervisor(List.of("a", "b"), this, distrust, 0);
  private List<Supervisor.Spare> spares =
      List.of(
          new Supervisor.Spare("c", 1, false, false), new Supervisor.Spare("voter", 1, true, true));

  @Test
  void afterAReplayTheResultCountsOnlyIfAllThatWasSentWasReceived() {
    pulse("b").refused();
    assertEquals(Optional.empty(), supervisor.step(0));
    assertEquals(List.of(new Seat(0, 0, "a"), new Seat(2, 1, "c")), supervisor.seats());
    supervisor.ended(0, Ending.done(5));
    supervisor.ended(2, Ending.done(-6));
    assertEquals(aborted("a rank sent other messages when it was run again"), supervisor.step(0));
  }

  @Test
  void oneRanksRefusalIsTheTeamsUnlessAReplayMayHaveCausedIt() {
    Ending refusal = Ending.of(Kind.REFUSED, "too few accounts");
    supervisor.ended(1, refusal);
    assertEquals(Optional.of(refusal), supervisor.step(0));

    Supervisor replayed = new Supervisor(List.of("a", "b"), this, new Distrust(), 0);
    pulse("a").refused();
    replayed.step(0);
    replayed.ended(1, refusal);
    assertEquals(aborted("too few accounts"), replayed.step(0));
  }

  @Test
  void aProgramThatFailsAtASpareTooIsNotTriedAtEveryOther() {
    supervisor.ended(1, Ending.of(Kind.FAILED, "b failed"));
    assertEquals(Optional.empty(), supervisor.step(0));
    supervisor.ended(2, Ending.of(Kind.FAILED, "c failed"));
    assertEquals(aborted("c failed"), supervisor.step(0));
  }

  @Test
  void aRankThatMayExhaustNodesIsKeptFromTheVotersAndRefusedOnlyAtTheFourthLoss() {
    supervisor.hear(tight(1), 0);
    pulse("b").refused();
    assertEquals(Optional.empty(), supervisor.step(0));
    supervisor.hear(tight(2), 0);
    pulse("c").asked(0);
    assertEquals(Optional.empty(), supervisor.step(Supervisor.SHARE_MILLIS));
    assertEquals(List.of(new Seat(0, 0, "a"), new Seat(2, 1, "c")), supervisor.seats());
    pulse("c").refused();
    assertEquals(aborted("c does not answer"), supervisor.step(Supervisor.SHARE_MILLIS + 1));
    assertEquals(Optional.empty(), loseWhileTight("a"));
    assertEquals(
        Optional.of(
            Ending.of(
                Kind.REFUSED,
                "b and c and a and voter were each lost while the round nearly filled their engines; add memory or workers")),
        loseWhileTight("voter"));
  }

  private Optional<Ending> loseWhileTight(String node) {
    Supervisor next = new Supervisor(List.of("sound", node), this, distrust, 0);
    next.hear(tight(1), 0);
    pulse(node).refused();
    return next.step(0);
  }

  @Test
  void aVoterStandsInOnlyForTroubleThatGoesOn() {
    pulse("a").asked(0);
    pulse("b").asked(0);
    supervisor.step(Pulse.SUSPECT_MILLIS);
    assertEquals(List.of("a", "c", "b"), supervisor.seats().stream().map(Seat::node).toList());
    supervisor.step(Supervisor.SHARE_MILLIS);
    assertEquals(new Seat(3, 1, "voter"), supervisor.seats().getLast());
  }

  private static Standing tight(int seat) {
    return new Standing(
        seat,
        new Headway(7, List.of(3, 0), null),
        false,
        true,
        0,
        true,
        Motion.MOVING,
        null,
        null,
        null);
  }

  @Test
  void ranksThatWaitForEachOtherAreGivenUp() {
    supervisor.hear(standing(0, new Headway.Wait(1, 0, 0), false), 0);
    supervisor.hear(standing(1, new Headway.Wait(0, 0, 0), false), 0);
    assertEquals(Optional.empty(), supervisor.step(Deadline.ALL_WAITING_MILLIS - 1));
    assertEquals(
        aborted("its ranks wait for each other"), supervisor.step(Deadline.ALL_WAITING_MILLIS));
  }

  @Test
  void aStepHasADeadlineThatWaitingForAnotherSiteDoesNotUseUp() {
    supervisor.hear(standing(0, new Headway.Wait(1, 0, 0), false), 0);
    supervisor.hear(standing(1, null, true), 0);
    long later = 5 * Deadline.STEP_MILLIS;
    assertEquals(Optional.empty(), supervisor.step(later));
    supervisor.hear(standing(1, null, false), later);
    assertEquals(Optional.empty(), supervisor.step(later + Deadline.STEP_MILLIS - 1));
    assertEquals(
        aborted("b took over 20 minutes for one step"),
        supervisor.step(later + Deadline.STEP_MILLIS));
  }

  private static Standing standing(int seat, Headway.@Nullable Wait wait, boolean awaitsSite) {
    return new Standing(
        seat,
        new Headway(0, List.of(0, 0), wait),
        awaitsSite,
        wait == null && !awaitsSite,
        0,
        false,
        Motion.MOVING,
        null,
        null,
        null);
  }

  @Test
  void aTeamIsIdleOnlyWhileNoRankHasWorkBesideItsWaitForASite() {
    Headway none = new Headway(0, List.of(0, 0), null);
    supervisor.hear(
        new Standing(0, none, true, false, 0, false, Motion.MOVING, null, null, null), 0);
    supervisor.hear(
        new Standing(1, none, true, true, 0, false, Motion.MOVING, null, null, null), 0);
    assertFalse(supervisor.idle(0));
    supervisor.hear(
        new Standing(1, none, false, false, 0, false, Motion.MOVING, null, null, null), 0);
    assertTrue(supervisor.idle(0));
  }

  @Test
  void anInheritedTeamHasTheSeatsThatAreAheadAndItsHashesAreChecked() {
    Legacy.Piece first = new Legacy.Piece("t", 2, new Seat(0, 0, "a"), 9);
    Legacy.Piece behind = new Legacy.Piece("t", 2, new Seat(2, 0, "c"), 4);
    Legacy.Piece second = new Legacy.Piece("t", 2, new Seat(1, 1, "b"), 9);
    Legacy.Piece stranger = new Legacy.Piece("u", 2, new Seat(1, 1, "d"), 9);
    assertEquals(
        Optional.empty(),
        Legacy.of(List.of(first, behind, stranger), false).filter(Legacy::hasAllSeats));
    assertEquals(Optional.empty(), Legacy.of(List.of(first, behind), true));

    Legacy legacy = Legacy.of(List.of(second, first, behind, stranger), false).orElseThrow();
    Supervisor heir = new Supervisor(legacy, 2, this, new Distrust(), 0);
    assertEquals(List.of(first.seat(), second.seat()), heir.seats());
    heir.ended(0, Ending.done(5));
    heir.ended(1, Ending.done(-6));
    assertEquals(aborted("a rank sent other messages when it was run again"), heir.step(0));
  }

  @Test
  void aRankThatDiedWithTheLeaderIsRunAgainUnlessMostDid() {
    Legacy.Piece second = new Legacy.Piece("t", 3, new Seat(1, 1, "a"), 9);
    Legacy.Piece third = new Legacy.Piece("t", 3, new Seat(2, 2, "b"), 9);
    assertEquals(Optional.empty(), Legacy.of(List.of(second), false));

    Legacy legacy = Legacy.of(List.of(second, third), false).orElseThrow();
    pulse(legacy.seats().getFirst().node()).refused();
    Supervisor heir = new Supervisor(legacy, 2, this, new Distrust(), 0);
    assertEquals(Optional.empty(), heir.step(0));
    assertEquals(List.of("c", "a", "b"), heir.seats().stream().map(Seat::node).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"EARLY", "MIDDLE"})
  void aNodeRunsASecondRankOnlyWhenTheTeamHasDoneMuch(String stage) {
    spares = List.of(new Supervisor.Spare("a", 2, false, false));
    supervisor.hear(working(0, Demand.NONE, "EARLY"), 0);
    supervisor.hear(working(1, Demand.NONE, stage), 0);
    pulse("b").refused();
    boolean early = phaseOf(stage) == Phase.EARLY;
    assertEquals(early ? aborted("b does not answer") : Optional.empty(), supervisor.step(0));
    assertEquals(early, distrust.mayDealAnew());
  }

  /** The first seat works for 2 s, and then waits for the second. */
  @ParameterizedTest
  @CsvSource({
    "90, 22, 60, MIDDLE, true",
    "90, 22, 60, LAST, false",
    "90, 22, 7, MIDDLE, false",
    "90, 50, 60, MIDDLE, false",
    "22, 22, 60, MIDDLE, false",
  })
  void aSeatCrawlsIfItLongGetsFarLessOfItsCoresThanAnother(
      int firstPercent, int secondPercent, int seconds, String stage, boolean raced) {
    long racedMillis = -1;
    for (long now = 0; now <= seconds * 1000L && racedMillis < 0; now += 250) {
      long worked = Math.min(now, 2000);
      supervisor.hear(working(0, new Demand(4 * worked, worked * firstPercent / 25), stage), now);
      supervisor.hear(working(1, new Demand(4 * now, now * secondPercent / 25), stage), now);
      assertEquals(Optional.empty(), supervisor.step(now));
      if (supervisor.seats().contains(new Seat(2, 1, "c"))) racedMillis = now;
    }
    assertEquals(raced ? Crawl.LASTING_MILLIS : -1, racedMillis);
  }

  private static Standing working(int seat, Demand demand, String stage) {
    Headway none = new Headway(0, List.of(0, 0), null);
    return new Standing(seat, none, false, true, 0, false, Motion.MOVING, demand, stage, null);
  }

  private static Optional<Ending> aborted(String reason) {
    return Optional.of(Ending.of(Kind.ABORTED, reason));
  }

  @Override
  public Pulse pulse(String node) {
    return pulses.computeIfAbsent(
        node,
        _ -> {
          Pulse pulse = new Pulse();
          pulse.answered(1);
          return pulse;
        });
  }

  @Override
  public List<Supervisor.Spare> spares() {
    return spares;
  }

  @Override
  public Phase phaseOf(String stage) {
    return Phase.valueOf(stage);
  }

  @Override
  public boolean canDoWithout(String node) {
    return true;
  }

  @Override
  public void note(String event) {}
}
