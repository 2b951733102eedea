package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Membership;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BudgetTest {
  private static final List<String> BANKS = List.of("a", "b");
  private static final Instant START = Instant.EPOCH.plusSeconds(100);

  @Test
  void roomIsKeptForElectionsAndForFetchingTheOutcomeAgain() {
    long vertices = 1000;
    long used = spec(1).boundBytes(vertices) - BANKS.size() * 24L * 1024;
    Tally tally = new Tally(_ -> new Traffic(List.of(new Traffic.Flow(1, 0, 2, used, 0))));
    tally.learn(new Tally.Count(1, 0, Traffic.NONE, null, 0), 0);
    Budget budget = new Budget(new Circle(Membership.configured(BANKS)), tally);
    assertTrue(budget.excess(spec(1), vertices, budget.recoveryBytes(0, false)).isEmpty());
    assertTrue(
        budget.excess(spec(1), vertices, budget.recoveryBytes(0, false) * 4 / 3).isPresent());
    assertTrue(budget.excess(spec(1), vertices, budget.recoveryBytes(10_000, false)).isPresent());
  }

  @Test
  void aCountBeginsBeforeItsRequestButNotBeforeTheLastRoundEnded() {
    Budget idle =
        new Budget(new Circle(Membership.configured(BANKS)), new Tally(_ -> Traffic.NONE));
    HubState first = HubState.EMPTY.apply(new HubEvent.Requested(spec(1), START, "test", 1));
    assertEquals(250, idle.ageMillis(first, first.open().orElseThrow(), START, 0));

    Instant soon = START.plusMillis(40);
    HubState second =
        first
            .apply(new HubEvent.Refused(1, "test", START))
            .apply(new HubEvent.Requested(spec(2), soon, "test", 1));
    assertEquals(40, idle.ageMillis(second, second.open().orElseThrow(), soon, 0));
  }

  @Test
  void aJumpOfTheClockDoesNotMoveTheStartOfARunningCount() {
    HubState state = HubState.EMPTY.apply(new HubEvent.Requested(spec(1), START, "test", 1));
    Tally tally = new Tally(_ -> Traffic.NONE);
    tally.learn(new Tally.Count(1, 250, Traffic.NONE, null, 0), 1000);
    Instant jumped = START.plusSeconds(86_400);
    assertEquals(
        750,
        new Budget(new Circle(Membership.configured(BANKS)), tally)
            .ageMillis(state, state.open().orElseThrow(), jumped, 1500));
  }

  @Test
  void aSuccessorWhoseClockIsAheadCountsFromWhenItLastKnewThatNoRoundRan() {
    HubState state = HubState.EMPTY.apply(new HubEvent.Requested(spec(1), START, "test", 1));
    HubState.Current round = state.open().orElseThrow();
    Tally tally = new Tally(_ -> Traffic.NONE);
    tally.follow(null, 1000);
    Budget budget = new Budget(new Circle(Membership.configured(BANKS)), tally);
    assertEquals(2250, budget.ageMillis(state, round, START.plusSeconds(2), 3100));
    assertEquals(2350, budget.ageMillis(state, round, START.plusSeconds(602), 3100));
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "600, 5250", "-600, 5250"})
  void aRoundsSecondsDoNotFollowAClockThatDiffers(long aheadSeconds, long statedMillis) {
    HubState state = HubState.EMPTY.apply(new HubEvent.Requested(spec(1), START, "test", 1));
    Tally tally = new Tally(_ -> Traffic.NONE);
    tally.follow(new Tally.Count(1, 250, Traffic.NONE, null, 0), 1000);
    Instant now = START.plusSeconds(5 + aheadSeconds);
    assertEquals(
        Duration.ofMillis(statedMillis),
        new Budget(new Circle(Membership.configured(BANKS)), tally)
            .elapsed(state, state.open().orElseThrow(), now, 6000));
  }

  private static RoundSpec spec(long round) {
    return new RoundSpec(round, 2, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
  }
}
