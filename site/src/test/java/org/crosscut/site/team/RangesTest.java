package org.crosscut.site.team;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.Seat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A speaker at the leader, and two ranges. */
class RangesTest implements Supervisor.Site {
  private static final Seat SPEAKER = new Seat(0, 0, "leader");
  private static final Seat FIRST = new Seat(1, 1, "a");
  private static final Seat SECOND = new Seat(2, 2, "b");

  private final Map<String, Pulse> pulses = new HashMap<>();
  private final Supervisor supervisor =
      new Supervisor(List.of("leader", "a", "b"), this, new Distrust(), 0);

  @Test
  void aLostRangeLeavesAndTheTeamEndsWithoutIt() {
    pulse("a").refused();
    assertEquals(Optional.empty(), supervisor.step(0));
    assertEquals(List.of(SPEAKER, SECOND), supervisor.seats());
    supervisor.ended(0, Ending.done(0));
    assertEquals(Optional.empty(), supervisor.step(1));
    supervisor.ended(2, Ending.done(7));
    assertEquals(Optional.of(Ending.done(0)), supervisor.step(2));
  }

  @Test
  void aShortPauseIsWaitedOutAndSoIsTroubleThatBothHave() {
    pulse("b").asked(0);
    supervisor.step(Ranges.TROUBLE_MILLIS - 1);
    assertEquals(List.of(SPEAKER, FIRST, SECOND), supervisor.seats());
    pulse("a").asked(0);
    supervisor.step(Ranges.TROUBLE_MILLIS);
    assertEquals(List.of(SPEAKER, FIRST, SECOND), supervisor.seats());
    pulse("a").answered(1);
    supervisor.step(Ranges.TROUBLE_MILLIS + 1);
    assertEquals(List.of(SPEAKER, FIRST), supervisor.seats());
  }

  @Test
  void aRangeThatCrawlsLeavesButNotOneThatWaitsForAnotherSite() {
    supervisor.hear(standing(0, null, true), 0);
    supervisor.hear(standing(1, new Headway.Wait(2, 0, 0), false), 0);
    supervisor.hear(standing(2, null, false), 0);
    long later = 2 * Ranges.HOLD_UP_MILLIS;
    supervisor.step(later);
    supervisor.hear(standing(2, null, true), later);
    supervisor.step(later + Ranges.HOLD_UP_MILLIS - 1);
    assertEquals(List.of(SPEAKER, FIRST, SECOND), supervisor.seats());
    supervisor.step(later + Ranges.HOLD_UP_MILLIS);
    assertEquals(List.of(SPEAKER, FIRST), supervisor.seats());
  }

  @Test
  void ofManyRangesEachMayLeaveAndOneThatHasFinishedExcusesThoseThatRegroup() {
    Supervisor many =
        new Supervisor(List.of("leader", "a", "b", "c", "d"), this, new Distrust(), 0);
    many.ended(0, Ending.done(0));
    pulse("a").refused();
    pulse("c").refused();
    assertEquals(Optional.empty(), many.step(0));
    assertEquals(List.of("leader", "b", "d"), many.seats().stream().map(Seat::node).toList());
    many.ended(4, Ending.done(0));
    assertEquals(Optional.of(Ending.done(0)), many.step(1));
  }

  @Test
  void aLeaderThatCrawlsIsRelievedOnceAnotherSpeakerRunsWhichTheNextLeaderKeeps() {
    for (long now = 0; now <= Crawl.LASTING_MILLIS; now += 250) {
      supervisor.hear(working(0, new Demand(4 * now, now)), now);
      supervisor.hear(working(1, new Demand(4 * now, 4 * now)), now);
      supervisor.hear(working(2, new Demand(4 * now, 4 * now)), now);
      supervisor.step(now);
      assertFalse(supervisor.hasRelieved("leader"));
    }
    Seat heir = new Seat(3, 0, "a");
    assertEquals(List.of(SPEAKER, heir, FIRST, SECOND), supervisor.seats());
    supervisor.hear(working(heir.id(), Demand.NONE), Crawl.LASTING_MILLIS);
    assertTrue(supervisor.hasRelieved("leader"));

    List<Legacy.Piece> pieces =
        supervisor.seats().reversed().stream().map(s -> new Legacy.Piece("t", 3, s, 0)).toList();
    assertEquals(List.of(heir, FIRST, SECOND), Legacy.of(pieces, true).orElseThrow().seats());
  }

  private static Standing working(int seat, Demand demand) {
    Headway none = new Headway(0, List.of(0, 0, 0), null);
    return new Standing(seat, none, false, true, 0, false, Motion.MOVING, demand, null, null);
  }

  @Test
  void theLeaderStandsInForTheLastRange() {
    pulse("a").refused();
    pulse("b").refused();
    assertEquals(Optional.empty(), supervisor.step(0));
    assertEquals(List.of(SPEAKER, new Seat(3, 2, "leader")), supervisor.seats());
  }

  @Test
  void aNewLeaderSeatsAnotherSpeakerAndNeedsBothRangesUntilItHasTheirMessages() {
    pulse("leader").refused();
    List<Legacy.Piece> pieces =
        List.of(new Legacy.Piece("t", 3, FIRST, 9), new Legacy.Piece("t", 3, SECOND, 9));
    assertEquals(Optional.empty(), Legacy.of(pieces.subList(0, 1), true));
    Legacy legacy = Legacy.of(pieces, true).orElseThrow();
    pulse(legacy.seats().getFirst().node()).refused();
    Supervisor heir = new Supervisor(legacy, 2, this, new Distrust(), 0);
    assertEquals(Optional.empty(), heir.step(0));
    assertEquals(List.of("a", "a", "b"), heir.seats().stream().map(Seat::node).toList());
    pulse("b").refused();
    heir.settled(FIRST.id());
    assertEquals(Optional.of(Ending.of(Ending.Kind.ABORTED, "b does not answer")), heir.step(1));
    heir.settled(SECOND.id());
    assertEquals(Optional.empty(), heir.step(2));
    assertEquals(List.of("a", "a"), heir.seats().stream().map(Seat::node).toList());
  }

  private static Standing standing(int seat, Headway.@Nullable Wait wait, boolean atWork) {
    Headway headway = new Headway(0, List.of(0, 0, 0), wait);
    return new Standing(
        seat, headway, !atWork && wait == null, atWork, 0, false, Motion.MOVING, null, null, null);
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
    return Stream.of("a", "b", "leader")
        .filter(node -> pulse(node).prompt(0))
        .map(node -> new Supervisor.Spare(node, 1, false, true))
        .toList();
  }

  @Override
  public boolean canDoWithout(String node) {
    return true;
  }

  @Override
  public boolean hasSpeaker() {
    return true;
  }

  @Override
  public void note(String event) {}
}
