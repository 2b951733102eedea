package org.crosscut.site.team;

import static org.crosscut.site.team.Stillness.HOPELESS_MILLIS;
import static org.crosscut.site.team.Stillness.STALLED_MILLIS;
import static org.crosscut.site.team.Stillness.SUSPECT_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.Seat;
import org.crosscut.site.team.Ending.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A team of one rank, on a node that always answers its leader. */
class StillnessTest implements Supervisor.Site {
  private final List<Supervisor.Spare> spares = new ArrayList<>();
  private final Distrust distrust = new Distrust();
  private final Supervisor supervisor = new Supervisor(List.of("a"), this, distrust, 0);
  private boolean replaceable;

  @ParameterizedTest
  @EnumSource(names = {"STUCK", "CUT_OFF"})
  void aSpareTakesOverAndTheRoundNeverCountsAsStalled(Motion motion) {
    spares.add(new Supervisor.Spare("b", 1, true, true));
    hear(0, motion);
    assertEquals(List.of("a"), nodesAt(SUSPECT_MILLIS - 1));
    assertEquals(List.of("a", "b"), nodesAt(SUSPECT_MILLIS));
    hear(1, Motion.MOVING);
    assertEquals(List.of("a", "b"), nodesAt(2 * HOPELESS_MILLIS));
    assertEquals(Optional.empty(), supervisor.stall(2 * HOPELESS_MILLIS));
    assertEquals(0, supervisor.ended(1, Ending.done(0)).orElseThrow());
    assertEquals(Optional.of(Ending.done(0)), supervisor.step(2 * HOPELESS_MILLIS));
  }

  @Test
  void aSeatThatNeverBeginsEndsATeamThatAnotherCanReplace() {
    replaceable = true;
    assertEquals(List.of("a"), nodesAt(STALLED_MILLIS - 1));
    assertEquals(
        Optional.of(Ending.of(Kind.ABORTED, "a has made no progress for 30 s")),
        supervisor.step(STALLED_MILLIS));
    assertTrue(distrust.isPassedOver("a"));
  }

  @Test
  void soDoesOneWhoseNodeHasSinceFailedAsAnotherRanksSpare() {
    replaceable = true;
    distrust.passOver("a");
    assertEquals(Kind.ABORTED, supervisor.step(STALLED_MILLIS).orElseThrow().kind());

    Supervisor lastResort = new Supervisor(List.of("a"), this, distrust, 0);
    assertEquals(Optional.empty(), lastResort.step(STALLED_MILLIS));
  }

  @Test
  void withNoOtherNodeTheRoundIsStalledAndThenRefused() {
    hear(0, Motion.STUCK);
    assertEquals(Optional.empty(), supervisor.stall(STALLED_MILLIS - 1));
    assertEquals(Optional.of("a has made no progress for 30 s"), supervisor.stall(STALLED_MILLIS));
    assertEquals(List.of("a"), nodesAt(HOPELESS_MILLIS - 1));
    assertEquals(
        Optional.of(Ending.of(Kind.REFUSED, "a has made no progress for 180 s")),
        supervisor.step(HOPELESS_MILLIS));
  }

  @Test
  void aSeatThatWaitsForSlowVotersIsNotBlamed() {
    replaceable = true;
    spares.add(new Supervisor.Spare("b", 1, false, false));
    hear(0, Motion.CALLING);
    assertEquals(List.of("a"), nodesAt(HOPELESS_MILLIS - 1));
    assertTrue(supervisor.stall(HOPELESS_MILLIS - 1).isPresent());
    assertEquals(Kind.REFUSED, supervisor.step(HOPELESS_MILLIS).orElseThrow().kind());
    assertFalse(distrust.isPassedOver("a"));
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVING", "WAITING"})
  void workAndWaitsForOtherSitesMayTakeAnyTime(Motion motion) {
    spares.add(new Supervisor.Spare("b", 1, false, false));
    hear(0, motion);
    assertEquals(List.of("a"), nodesAt(100 * HOPELESS_MILLIS));
    assertEquals(Optional.empty(), supervisor.stall(100 * HOPELESS_MILLIS));
  }

  private void hear(int seat, Motion motion) {
    Headway none = new Headway(0, List.of(0), null);
    supervisor.hear(new Standing(seat, none, false, true, 0, false, motion, null, null, null), 0);
  }

  private List<String> nodesAt(long millis) {
    assertEquals(Optional.empty(), supervisor.step(millis));
    return supervisor.seats().stream().map(Seat::node).toList();
  }

  @Override
  public Pulse pulse(String node) {
    Pulse pulse = new Pulse();
    pulse.answered(1);
    return pulse;
  }

  @Override
  public List<Supervisor.Spare> spares() {
    return spares;
  }

  @Override
  public boolean canDoWithout(String node) {
    return replaceable;
  }

  @Override
  public void note(String event) {}
}
