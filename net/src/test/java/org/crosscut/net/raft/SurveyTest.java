package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.crosscut.net.raft.Report.Standing;
import org.crosscut.net.raft.Survey.Admit;
import org.crosscut.net.raft.Survey.Order;
import org.crosscut.net.raft.Survey.Stop;
import org.crosscut.net.raft.Survey.Verdict;
import org.crosscut.net.raft.Survey.Wait;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** The first report of each survey is the voter's own. */
class SurveyTest {
  private static final Random RANDOM = new Random(1);
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");
  private static final Report EMPTY = new Report(0, Position.NONE, Standing.UNPROVEN, Lineage.NONE);
  private static final Lineage SITE = Lineage.NONE.continued(Position.NONE, false, RANDOM);
  private static final Lineage OTHER = Lineage.NONE.continued(Position.NONE, false, RANDOM);

  @Test
  void aNewSiteFormsOnceAllHaveAnswered() {
    for (Order order : Order.values()) {
      assertInstanceOf(Wait.class, verdict(THREE, true, order, EMPTY, EMPTY));
      assertInstanceOf(Wait.class, verdict(FIVE, true, order, EMPTY, EMPTY, EMPTY, EMPTY));
    }
    Admit founded = admitted(verdict(THREE, false, Order.NONE, EMPTY, EMPTY, EMPTY));
    assertEquals(new Admit(0, Position.NONE, founded.lineage()), founded);
    assertTrue(founded.lineage().continues(Lineage.NONE, Position.NONE));
    Report founder = new Report(0, Position.NONE, Standing.WHOLE, founded.lineage());
    assertEquals(founded, verdict(THREE, false, Order.NONE, EMPTY, founder, EMPTY));
  }

  @Test
  void theFloorIsTheLatestTermsLogAndNotTheLongest() {
    Report longest = new Report(7, new Position(2, 90), Standing.UNPROVEN, SITE);
    assertEquals(
        new Admit(7, new Position(3, 50), SITE),
        verdict(THREE, false, Order.NONE, EMPTY, longest, report(3, Standing.WHOLE)));
  }

  @Test
  void aLeaderAloneProvesNothingBecauseItMayBeDeposed() {
    assertInstanceOf(Wait.class, unordered(THREE, EMPTY, report(3, Standing.LEADING)));
  }

  @Test
  void anAbsenteeIsSparedOnlyByWholeVotersWithTheirLeader() {
    Report leader = report(3, Standing.LEADING);
    Report whole = report(3, Standing.WHOLE);
    admitted(unordered(FIVE, EMPTY, leader, whole, whole));
    assertInstanceOf(Wait.class, verdict(FIVE, false, Order.NONE, EMPTY, leader, whole, whole));
    assertInstanceOf(Wait.class, unordered(FIVE, EMPTY, whole, whole, whole));
    for (Report doubtful : List.of(report(3, Standing.UNPROVEN), report(4, Standing.WHOLE))) {
      assertInstanceOf(Wait.class, unordered(FIVE, EMPTY, leader, whole, doubtful));
    }
  }

  @Test
  void aLostMajorityNeedsAnOrderAndNeverPassesForANewSite() {
    Report damaged = new Report(3, Position.NONE, Standing.DAMAGED, SITE);
    Report whole = report(3, Standing.WHOLE);
    assertInstanceOf(Wait.class, unordered(THREE, damaged, EMPTY, EMPTY));
    assertInstanceOf(Wait.class, unordered(THREE, damaged, EMPTY, whole));
    assertInstanceOf(Wait.class, verdict(THREE, true, Order.RIPE, whole));

    assertInstanceOf(Wait.class, verdict(THREE, true, Order.RIPE, EMPTY, whole));
    Admit overruled = admitted(verdict(THREE, true, Order.RIPE, whole, EMPTY));
    assertEquals(new Admit(3, whole.last(), overruled.lineage()), overruled);
    assertEquals(Optional.of(overruled.lineage().lastId()), overruled.lineage().lastOverrule());
    Report source = new Report(3, whole.last(), Standing.WHOLE, overruled.lineage());
    assertEquals(overruled, verdict(THREE, true, Order.RIPE, EMPTY, source));
    assertNotEquals(overruled, verdict(THREE, true, Order.RIPE, whole, EMPTY));
  }

  @Test
  void aDamagedDiskIsStillLostAfterItsRepairWhileNobodyHasWhatItWasToCopy() {
    Report whole = report(3, Standing.UNPROVEN);
    Report lagging = new Report(3, new Position(3, 20), Standing.UNPROVEN, SITE);
    Report repaired = new Report(3, new Position(3, 9), whole.last(), Standing.UNPROVEN, SITE);
    assertTrue(
        ReplicatedLog.needsAnOperator(
            assertInstanceOf(Wait.class, unordered(THREE, lagging, repaired, EMPTY)).reason()));
    assertEquals(whole.last(), admitted(unordered(THREE, whole, repaired, EMPTY)).floor());
    assertEquals(
        lagging.last(),
        admitted(verdict(THREE, true, Order.FRESH, lagging, repaired, EMPTY)).floor());
  }

  @Test
  void aDiskThatOnlyLacksWhatItWasToCopyIsNotCalledDamaged() {
    String reason =
        assertInstanceOf(Wait.class, unordered(THREE, oneShort(), oneShort(), EMPTY)).reason();
    assertTrue(
        reason.startsWith(
            "a, b had yet to copy entries that no disk has now, and the disks of c are empty"),
        reason);
  }

  @Test
  @KnownBug("a site waits if its longest log is lost before the others have copied it")
  void anEntryThatOnlyALostLeaderHadStopsNothing() {
    assertInstanceOf(Admit.class, unordered(THREE, oneShort(), oneShort(), EMPTY));
  }

  private static Report oneShort() {
    return new Report(3, new Position(3, 20), new Position(3, 21), Standing.UNPROVEN, SITE);
  }

  @Test
  void anOrderAlwaysCountsAtASitesOnlyVoter() {
    Report intact = report(3, Standing.UNPROVEN);
    assertEquals(SITE, admitted(unordered(List.of("a"), intact)).lineage());
    Admit overruled = admitted(verdict(List.of("a"), false, Order.FRESH, intact));
    assertTrue(overruled.lineage().lastOverrule().isPresent());
  }

  @Test
  void soDoesItWhereAllVotersStartAtOnce() {
    Report intact = starting(1);
    Admit overruled = admitted(verdict(THREE, false, Order.FRESH, intact, intact, intact));
    assertTrue(overruled.lineage().lastOverrule().isPresent());
    Report leader = report(3, Standing.LEADING);
    assertEquals(
        SITE, admitted(verdict(THREE, false, Order.FRESH, intact, leader, intact)).lineage());
  }

  @Test
  void aDiskThatStaysOutVoidsNoOrder() {
    History shared = written(History.NONE, 1, 40, "first");
    Report ours = waiting(3, written(shared, 3, 20, "ours").committed(), SITE);
    Report returning = waiting(2, written(shared, 2, 5, "theirs").committed(), SITE);
    Lineage overruled =
        admitted(verdict(THREE, false, Order.FRESH, ours, returning, ours)).lineage();
    assertTrue(overruled.lastOverrule().isPresent());
    Report admitted = new Report(3, ours.history(), ours.last(), Standing.WHOLE, overruled, 0);
    assertEquals(overruled, admitted(unordered(THREE, ours, returning, admitted)).lineage());
    assertInstanceOf(Stop.class, unordered(THREE, returning, admitted, admitted));
  }

  @Test
  void eachStartOfAllVotersBeginsAGenerationOfItsOwn() {
    Lineage first = admitted(unordered(THREE, starting(1), starting(2), starting(3))).lineage();
    assertTrue(first.continues(SITE, starting(1).last()));
    assertEquals(Optional.empty(), first.lastOverrule());
    assertEquals(
        first, admitted(unordered(THREE, starting(1), starting(2), starting(3))).lineage());
    assertNotEquals(
        first, admitted(unordered(THREE, starting(1), starting(2), starting(4))).lineage());
  }

  /** They would not hear of a new generation, and so nobody could be elected. */
  @Test
  void aVoterThatStartsBesideOthersThatAreCatchingUpKeepsTheirLineage() {
    Report behind = new Report(3, new Position(3, 9), starting(1).last(), Standing.UNPROVEN, SITE);
    assertEquals(SITE, admitted(unordered(THREE, starting(1), behind, behind)).lineage());
  }

  @Test
  void aDiskWithATermThatNoRunningVoterKnowsIsOfAHistoryThatWasGivenUp() {
    Report returning = waiting(8, History.NONE.with(new Position(8, 50)), SITE);
    Report leader = report(3, Standing.LEADING);
    assertInstanceOf(Stop.class, unordered(THREE, returning, leader, report(3, Standing.WHOLE)));
    admitted(unordered(THREE, returning, leader, report(8, Standing.WHOLE)));
    admitted(unordered(THREE, returning, leader, report(3, Standing.UNPROVEN)));
  }

  @Test
  void aDiskThatMostVotersContradictStaysOutWhateverItsTerm() {
    History shared = written(History.NONE, 1, 40, "first");
    Report ours = waiting(3, written(shared, 3, 20, "ours").committed(), SITE);
    for (int term = 1; term < 6; term++) {
      for (int count : new int[] {5, 20, 50}) {
        History given = written(shared, term, count, term == 1 ? "first" : "theirs").committed();
        for (Lineage lineage : List.of(SITE, SITE.continued(given.last(), false, RANDOM))) {
          Report returning = waiting(term + 1, written(given, term + 1, 1, "later"), lineage);
          assertInstanceOf(Stop.class, unordered(THREE, returning, ours, ours));
          assertInstanceOf(Stop.class, verdict(THREE, true, Order.RIPE, ours, returning, EMPTY));
          if (lineage.equals(SITE) || given.last().reaches(ours.last())) {
            Lineage restarted = SITE.restarted(ours.last(), List.of(1L, 1L, 1L));
            assertEquals(
                new Admit(3, ours.last(), restarted), unordered(THREE, ours, returning, ours));
          }
        }
      }
    }
  }

  @Test
  void entriesThatWereNeverCommittedContradictNothing() {
    History shared = written(History.NONE, 1, 40, "first").committed();
    Report ours = waiting(3, written(shared, 3, 20, "ours").committed(), SITE);
    for (History tail :
        List.of(written(shared, 1, 50, "first"), written(shared, 2, 5, "deposed"))) {
      admitted(unordered(THREE, waiting(2, tail, SITE), ours, ours));
    }
    Report ahead = waiting(4, written(shared, 4, 5, "elected without ours"), SITE);
    assertInstanceOf(Stop.class, unordered(THREE, ahead, ours, ours));
  }

  @Test
  void disksThatOutvoteARunningVoterDoNotJoinIt() {
    History shared = written(History.NONE, 1, 40, "first");
    Report returning = waiting(2, written(shared, 2, 9, "theirs"), SITE);
    Report running =
        new Report(2, written(shared, 2, 5, "ours"), Position.NONE, Standing.WHOLE, SITE, 0);
    assertInstanceOf(Stop.class, unordered(THREE, returning, returning, running));
  }

  private static History written(History before, long term, int count, String leader) {
    History history = before;
    for (int i = 0; i < count; i++) {
      history =
          history.with(new Position(term, history.lastIndex() + 1), new UUID(0, leader.hashCode()));
    }
    return history;
  }

  private static Report waiting(long term, History history, Lineage lineage) {
    return new Report(term, history, Position.NONE, Standing.UNPROVEN, lineage, 1);
  }

  private static Report starting(long nonce) {
    History history = History.NONE.with(new Position(3, 50));
    return new Report(3, history, Position.NONE, Standing.UNPROVEN, SITE, nonce);
  }

  @Test
  void anOrderPassesOverNoVoterThatLoadsItsDiskOrMayBeStarting() {
    Report old = report(2, Standing.UNPROVEN);
    assertInstanceOf(Wait.class, verdict(FIVE, true, Order.FRESH, old, EMPTY, EMPTY, EMPTY));
    assertInstanceOf(
        Wait.class, verdict(FIVE, true, Order.RIPE, old, EMPTY, EMPTY, EMPTY, Report.LOADING));
    admitted(verdict(FIVE, true, Order.FRESH, old, EMPTY, EMPTY, EMPTY, EMPTY));
  }

  @Test
  void anotherSitesLogCountsForNothingAndIsNeverOverruled() {
    Report own = report(3, Standing.UNPROVEN);
    Report foreign = new Report(9, new Position(9, 70), Standing.UNPROVEN, OTHER);
    assertEquals(new Admit(3, own.last(), SITE), unordered(THREE, own, foreign, own));
    for (Order order : Order.values()) {
      assertInstanceOf(Stop.class, verdict(THREE, true, order, foreign, own, own));
      assertInstanceOf(Stop.class, verdict(THREE, true, order, own, foreign, EMPTY));
      assertInstanceOf(Stop.class, verdict(THREE, true, order, EMPTY, foreign, own));
    }
  }

  @Test
  void aStopNeedsAnOperatorOnceAllHaveAnswered() {
    Report own = report(3, Standing.UNPROVEN);
    Report foreign = new Report(9, new Position(9, 70), Standing.UNPROVEN, OTHER);
    assertFalse(needsAnOperator(unordered(THREE, own, foreign)));
    assertTrue(needsAnOperator(unordered(THREE, own, foreign, EMPTY)));
    Report early = old(3, "clustering 7", "ours");
    assertTrue(needsAnOperator(unordered(THREE, early, old(9, "clustering 1", "whose?"), early)));
  }

  private static boolean needsAnOperator(Verdict verdict) {
    return ReplicatedLog.needsAnOperator(assertInstanceOf(Stop.class, verdict).reason());
  }

  @Test
  void aDiskFromBeforeAnOverruleRejoinsOnlyIfItHoldsNothingThatWasGivenUp() {
    Lineage restored = SITE.continued(new Position(3, 50), true, RANDOM);
    Report current = new Report(4, new Position(4, 60), Standing.UNPROVEN, restored);
    Report backup = report(3, Standing.UNPROVEN);
    Report lost = report(8, Standing.UNPROVEN);
    assertEquals(new Admit(4, current.last(), restored), unordered(THREE, backup, current, lost));
    assertInstanceOf(Stop.class, unordered(THREE, lost, current, backup));
    assertInstanceOf(Stop.class, unordered(THREE, current, lost, lost));
  }

  @Test
  void disksOfEarlierReleasesShareTheLineageThatTheLongestDraws() {
    Report behind = new Report(3, new Position(3, 40), Standing.UNPROVEN, Lineage.NONE);
    Report longest = new Report(3, new Position(3, 50), Standing.UNPROVEN, Lineage.NONE);
    assertInstanceOf(Wait.class, unordered(THREE, behind, longest, behind));
    Admit first = admitted(unordered(THREE, longest, behind, behind));
    assertEquals(Optional.empty(), first.lineage().lastOverrule());
    Report drawn = new Report(3, longest.last(), Standing.WHOLE, first.lineage());
    assertEquals(first, unordered(THREE, behind, drawn, behind));

    Report upgraded = new Report(4, new Position(4, 51), Standing.WHOLE, first.lineage());
    assertEquals(first.lineage(), admitted(unordered(THREE, behind, upgraded, drawn)).lineage());
    assertInstanceOf(Wait.class, unordered(THREE, behind, upgraded, behind));
  }

  @Test
  void aDiskOfAnEarlierReleaseCountsOnlyIfItsTraitsAreTheSites() {
    Report own = old(3, "clustering 1", "ours");
    Report foreign = old(9, "clustering 1", "theirs");
    Admit first = admitted(unordered(THREE, own, foreign, own));
    assertEquals(new Admit(3, own.last(), first.lineage()), first);
    assertInstanceOf(Stop.class, unordered(THREE, foreign, own, own));
    assertInstanceOf(Stop.class, verdict(THREE, true, Order.RIPE, foreign, own, EMPTY));

    Report upgraded = new Report(4, new Position(4, 51), Standing.WHOLE, first.lineage());
    admitted(unordered(THREE, old(2, "clustering 1", "ours"), upgraded, upgraded));
    Report behind = old(2, "clustering 1", "theirs");
    assertInstanceOf(Stop.class, unordered(THREE, behind, upgraded, upgraded));
  }

  @Test
  void aDiskWithNoTraitInCommonIsSetAsideUnlessItMayHaveMoreThanTheOthers() {
    Report own = old(3, "clustering 7", "ours");
    Report behind = old(2, "clustering 1", "whose?");
    Report drawn =
        new Report(
            3, own.last(), Standing.WHOLE, admitted(unordered(THREE, own, behind, own)).lineage());
    assertInstanceOf(Survey.SetAside.class, unordered(THREE, behind, drawn, own));
    Report ahead = old(9, "clustering 1", "whose?");
    assertInstanceOf(Stop.class, unordered(THREE, own, ahead, own));
    assertInstanceOf(Stop.class, unordered(THREE, ahead, own, own));
  }

  @Test
  void anOverruleThatHasBegunNeedsNoSecondOrderWhileItsSourceHasItsLog() {
    Position cut = new Position(3, 50);
    Lineage begun = SITE.continued(cut, true, RANDOM);
    Report source = new Report(3, cut, Standing.UNPROVEN, begun);
    assertEquals(new Admit(3, cut, begun), unordered(THREE, source, EMPTY, EMPTY));
    assertInstanceOf(Wait.class, unordered(THREE, source, EMPTY));

    Report elected = new Report(4, new Position(4, 51), Standing.UNPROVEN, begun);
    Report copying = new Report(4, Position.NONE, cut, Standing.UNPROVEN, begun);
    assertEquals(new Admit(4, elected.last(), begun), unordered(THREE, elected, copying, copying));
    assertInstanceOf(Wait.class, unordered(THREE, elected, EMPTY, EMPTY));
    assertInstanceOf(Wait.class, unordered(THREE, EMPTY, copying, copying));
  }

  @Test
  void aSuretySparesTheThirdVoterOnlyIfItsKeeperIsWholeAndItsEntriesAreThere() {
    Report whole = report(3, Standing.WHOLE);
    Surety surety = new Surety(5, whole.last());
    assertEquals(new Admit(5, whole.last(), SITE), vouched(whole, surety));
    assertInstanceOf(Wait.class, vouched(report(3, Standing.UNPROVEN), surety));
    assertInstanceOf(Wait.class, vouched(whole, new Surety(5, new Position(5, 51))));
  }

  private static Verdict vouched(Report keeper, Surety surety) {
    Map<String, Report> reports = Map.of("a", EMPTY, "b", keeper);
    return new Survey(
            "a", electorate(THREE), reports, Map.of("b", surety), false, Order.NONE, RANDOM)
        .verdict();
  }

  @Test
  void ofGenerationsThatWereBegunAtOnceAllVotersTakeTheLongestLogs() {
    Position floor = starting(1).last();
    Lineage one = SITE.restarted(floor, List.of(1L));
    Lineage other = SITE.restarted(floor, List.of(2L));
    for (List<Lineage> drawn : List.of(List.of(one, other), List.of(other, one))) {
      Report copying = new Report(3, Position.NONE, floor, Standing.UNPROVEN, drawn.getFirst());
      Report longest = new Report(3, floor, floor, Standing.WHOLE, drawn.getLast());
      Map<String, Report> reports = Map.of("a", copying, "b", copying, "c", longest);
      for (String self : THREE) {
        Survey survey =
            new Survey(self, electorate(THREE), reports, Map.of(), true, Order.NONE, RANDOM);
        assertEquals(!self.equals("c"), survey.showsADeadEnd());
      }
      assertEquals(
          drawn.getLast(), admitted(unordered(THREE, starting(1), copying, longest)).lineage());
    }
  }

  /** A backup that was taken just after a start has a generation with no entry yet. */
  @Test
  void aGenerationThatOnlyABackupHadBegunVoidsNoOrder() {
    Report intact = starting(1);
    Lineage stale = SITE.restarted(intact.last(), List.of(7L, 8L, 9L));
    Report backup = waiting(3, intact.history(), stale);
    Report empty = waiting(0, History.NONE, Lineage.NONE);
    Lineage overruled =
        admitted(verdict(THREE, false, Order.FRESH, backup, empty, empty)).lineage();
    assertTrue(overruled.continues(SITE, intact.last()));
    assertTrue(overruled.lastOverrule().isPresent());
    assertNotEquals(stale, admitted(unordered(THREE, backup, backup, backup)).lineage());
  }

  private static Report old(long term, String trait, String value) {
    Lineage none = Lineage.NONE.withPast(new Traits(Map.of(trait, value)));
    return new Report(term, new Position(term, 50), Standing.UNPROVEN, none);
  }

  private static Report report(long term, Standing standing) {
    return new Report(term, new Position(term, 50), standing, SITE);
  }

  private static Admit admitted(Verdict verdict) {
    return assertInstanceOf(Admit.class, verdict);
  }

  private static Verdict unordered(List<String> voters, Report... answers) {
    return verdict(voters, true, Order.NONE, answers);
  }

  private static Verdict verdict(
      List<String> voters, boolean settled, Order order, Report... answers) {
    Map<String, Report> reports = new HashMap<>();
    for (Report answer : answers)
      reports.put(voters.get(reports.size()), Report.decode(answer.encode()));
    return new Survey("a", electorate(voters), reports, Map.of(), settled, order, RANDOM).verdict();
  }

  private static Electorate electorate(List<String> voters) {
    return Electorate.of(VoterSet.first(voters), Map.of(), Set.of());
  }
}
