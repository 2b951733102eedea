package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Rows that the bank cannot check: those named in another way, and those before the horizon. */
class AdmissionTest {
  private static final String PLAIN = Replica.HEADER + "a,x,a,y,1\n";

  /** The replica's first day. */
  private static final LocalDate TODAY = LocalDate.ofEpochDay(20_000);

  private final Replica bank;

  AdmissionTest(@TempDir Path folder) {
    bank = new Replica(folder, 16);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  private static String dated(int day) {
    return Replica.HEADER.strip() + ",booking_date\na,x,a,y,1," + TODAY.plusDays(day) + "\n";
  }

  private static String named(int day, String id) {
    return dated(day).replace("date\n", "date,transaction_id\n").strip() + "," + id + "\n";
  }

  private static String undated(String id) {
    return Replica.HEADER.strip() + ",transaction_id\na,x,a,y,1," + id + "\n";
  }

  private static String changeover(int day) {
    return "{\"changeover\": \"" + TODAY.plusDays(day) + "\"}";
  }

  /** Its cause, and the way if it has one. Nothing may have changed. */
  private String refusal(Executable send) {
    Watermark before = bank.ledger.watermark();
    Refused refused = assertThrows(Refused.class, send);
    assertEquals(409, refused.status());
    assertEquals(before, bank.ledger.watermark());
    return (refused.refusal().cause() + " " + refused.refusal().way()).strip();
  }

  @Test
  void aFileIsRefusedOnADayThatIsNamedOtherwiseUntilItsSenderSays() throws IOException {
    bank.post(dated(0));
    bank.restart();
    String other = named(0, "T1").replace("x", "stranger");
    assertEquals("other_way keys", refusal(() -> bank.postFile("f", other)));
    assertEquals("other_way keys", refusal(() -> bank.postFile("f", dated(0))));
    assertEquals("other_way keys", refusal(() -> bank.postFile("f", other, "Unchecked", "skip")));
    assertEquals(1, bank.postFile("f", named(1, "T2")).owned());
    assertEquals(1, bank.postFile("f", other, "Unchecked", "add").owned());
    assertEquals(1, bank.postFile("f", other).repeated());
  }

  @Test
  void undatedRowsMayBeOfAnyDayButNotOfAccountsThatCameLater() {
    bank.post(PLAIN);
    assertEquals("other_way keys", refusal(() -> bank.postFile("f", PLAIN)));
    assertEquals("other_way keys", refusal(() -> bank.postFile("f", named(5, "T1"))));
    assertEquals(1, bank.postFile("f", named(5, "T1").replace("y,1", "z,1")).owned());
    assertEquals(1, bank.postFile("g", named(6, "T2").replace("y,1", "z,1")).owned());
    assertEquals("other_way ids", refusal(() -> bank.postFile("h", PLAIN.replace("y,1", "z,1"))));
  }

  @Test
  void undatedRowsAmongAccountsOfTheirOwnStopNoOtherSource() throws IOException {
    bank.postFile("f", named(0, "T0"));
    bank.add("a,p,a,q,1");
    bank.restart();
    assertEquals(1, bank.postFile("g", named(1, "T1")).owned());
    bank.post(PLAIN);
    assertEquals("other_way keys", refusal(() -> bank.postFile("h", named(2, "T2"))));
  }

  @Test
  void aDatedFileCannotBeComparedWithAnUndatedOne() {
    bank.postFile("f", PLAIN);
    assertEquals("other_way undated_rows", refusal(() -> bank.postFile("g", dated(0))));
  }

  @Test
  void eitherSourceMayDeclareThatTheyAreDisjoint() {
    bank.post(dated(0));
    bank.intake.declare("cards", "{\"disjoint_from\": [\"default\"]}");
    assertEquals(1, bank.post(named(0, "T1"), "Source", "cards").owned());
    assertEquals(1, bank.post(named(1, "T2"), "Source", "cards").owned());
    assertEquals(1, bank.postFile("f", dated(1)).owned());
    assertEquals(
        "other_way ids",
        refusal(() -> bank.postFile("g", dated(1).replace(",1,", ",2,"), "Source", "wires")));
  }

  @Test
  void aChangeoverLeavesOutEarlierDaysAndFreesLaterOnes() {
    bank.post(PLAIN);
    bank.post(dated(2));
    assertEquals(1, bank.postFile("f", named(0, "T0"), "Profile", changeover(1)).skipped());
    assertEquals(1, bank.postFile("f", named(1, "T1"), "Profile", changeover(1)).owned());
    assertEquals(
        "other_way keys",
        refusal(() -> bank.postFile("f", named(2, "T2"), "Profile", changeover(1))));
  }

  @Test
  void aFeedIsRefusedOnlyWhenItChangesItsWayWithinADay() {
    bank.post(dated(0));
    assertEquals("other_way keys", refusal(() -> bank.post(named(0, "T0"))));
    bank.postFile("f", named(1, "T1"));
    assertEquals(1, bank.post(dated(1)).owned());
    assertEquals(1, bank.post(PLAIN).owned());
    assertEquals(1, bank.post(undated("T2")).owned());
  }

  @Test
  void anEarlierReleasesRowsStopEveryFileAndNoFeed() {
    Carryover old = bank.ledger.carryOver();
    int bin = old.books().bin(++bank.position, bank.ledger.stamp(), Bins.UNDATED);
    old.books().count(bin, 1, BigDecimal.ONE);
    old.unnamedRows(bin, 1);
    assertEquals("other_way earlier_release", refusal(() -> bank.postFile("f", PLAIN)));
    assertEquals("other_way earlier_release", refusal(() -> bank.postFile("f", named(9, "T1"))));
    assertEquals(1, bank.postFile("f", named(9, "T1"), "Profile", changeover(9)).owned());
    assertEquals(1, bank.post(dated(9)).owned());
  }

  @Test
  void mirrorsStandInNobodysWay() {
    bank.post(dated(0).replace("a,x", "b,x"));
    assertEquals(1, bank.postFile("f", named(0, "T1")).owned());
  }

  @Test
  void beyondTheLimitTheOldestDayIsForgottenButNeverWithinThreeDays() throws IOException {
    bank.intake.limitNames(2);
    bank.post(named(0, "T0"));
    bank.post(named(-1, "T-1"));
    bank.post(named(400, "misdated"));
    bank.passDays(3, 0);
    assertEquals(new NameCount(3, 2, null), bank.ledger.names());
    bank.passDays(3, 0);
    bank.restart();
    assertEquals(new NameCount(2, 2, TODAY.minusDays(1).toString()), bank.ledger.names());
    assertEquals(1, bank.post(named(0, "T0")).repeated());
    assertEquals("horizon", refusal(() -> bank.post(named(-1, "T-1"))));
    assertEquals(1, bank.post(named(-1, "T-1"), "Unchecked", "skip").skipped());
    assertEquals(1, bank.post(named(-1, "M").replace("a,x", "b,x")).skipped());
    assertEquals(1, bank.post(named(-1, "late"), "Unchecked", "add").owned());
    assertEquals(1, bank.post(named(-1, "late")).repeated());
    assertEquals("horizon", refusal(() -> bank.postFile("f", undated("U1"))));
    assertEquals(1, bank.post(undated("U1")).owned());
  }

  @Test
  void aDateInTheFutureDoesNotCloseItsDay() {
    bank.intake.limitNames(0);
    bank.post(named(15, "misdated"));
    bank.post(undated("U1"));
    bank.passDays(14, 0);
    assertEquals(1, bank.ledger.nameCount());
    assertEquals("horizon", refusal(() -> bank.post(named(0, "U1"))));
    assertEquals("horizon", refusal(() -> bank.post(named(7, "U1"))));
    assertEquals(1, bank.post(named(15, "T1")).owned());
  }

  @Test
  void namesAndWaysGoWithTheRowsThatAWindowErases() {
    bank.post(named(0, "T0"));
    bank.post(PLAIN);
    bank.passDays(8, 2);
    assertEquals(Map.of(), bank.graph(2));
    assertEquals(0, bank.ledger.nameCount());
    assertEquals("horizon", refusal(() -> bank.postFile("f", named(0, "T0"))));
    assertEquals(1, bank.postFile("f", named(8, "T8")).owned());
  }
}
