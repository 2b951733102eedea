package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.crosscut.net.raft.Report.Standing;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");
  private static final Report EMPTY = new Report(0, Positions.NONE, Standing.UNPROVEN);

  @Test
  void aNewSiteFormsOnceAllHaveAnswered() {
    assertInstanceOf(Survey.Wait.class, verdict(THREE, true, false, EMPTY, EMPTY));
    assertEquals(
        new Survey.Admit(0, Positions.NONE), verdict(THREE, false, false, EMPTY, EMPTY, EMPTY));
  }

  @Test
  void theFloorIsTheLatestTermsLogAndNotTheLongest() {
    Report longest = new Report(7, TermIndex.valueOf(2, 90), Standing.UNPROVEN);
    assertEquals(
        new Survey.Admit(7, TermIndex.valueOf(3, 50)),
        verdict(THREE, false, false, EMPTY, longest, report(3, Standing.WHOLE)));
  }

  @Test
  void aLeaderAloneProvesNothingBecauseItMayBeDeposed() {
    assertInstanceOf(
        Survey.Wait.class, verdict(THREE, true, false, EMPTY, report(3, Standing.LEADING)));
  }

  @Test
  void anAbsenteeIsSparedOnlyByWholeVotersWithTheirLeader() {
    Report leader = report(3, Standing.LEADING);
    Report whole = report(3, Standing.WHOLE);
    assertInstanceOf(Survey.Admit.class, verdict(FIVE, true, false, EMPTY, leader, whole, whole));
    assertInstanceOf(Survey.Wait.class, verdict(FIVE, false, false, EMPTY, leader, whole, whole));
    assertInstanceOf(Survey.Wait.class, verdict(FIVE, true, false, EMPTY, whole, whole, whole));
    for (Report doubtful : List.of(report(3, Standing.UNPROVEN), report(4, Standing.WHOLE))) {
      assertInstanceOf(
          Survey.Wait.class, verdict(FIVE, true, false, EMPTY, leader, whole, doubtful));
    }
  }

  @Test
  void aLostMajorityNeedsAnOrderAndNeverPassesForANewSite() {
    Report damaged = new Report(3, Positions.NONE, Standing.DAMAGED);
    Report whole = report(3, Standing.WHOLE);
    assertInstanceOf(Survey.Wait.class, verdict(THREE, true, false, damaged, EMPTY, EMPTY));
    assertInstanceOf(Survey.Wait.class, verdict(THREE, true, false, damaged, EMPTY, whole));
    assertEquals(new Survey.Admit(3, whole.last()), verdict(THREE, true, true, EMPTY, whole));
    assertInstanceOf(Survey.Wait.class, verdict(THREE, true, true, whole));
  }

  private static Report report(long term, Standing standing) {
    return new Report(term, TermIndex.valueOf(term, 50), standing);
  }

  private static Survey.Verdict verdict(
      List<String> voters, boolean settled, boolean overruled, Report... answers) {
    Map<String, Report> reports = new HashMap<>();
    for (Report answer : answers)
      reports.put(voters.get(reports.size()), Report.decode(answer.encode()));
    return new Survey(voters, reports, settled, overruled).verdict();
  }
}
