package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.ledger.DayCount.Finding.AGAIN;
import static org.crosscut.ledger.DayCount.Finding.DOUBT;
import static org.crosscut.ledger.DayCount.Finding.GROWN;
import static org.crosscut.ledger.DayCount.Finding.NEW;
import static org.crosscut.ledger.DayCount.Finding.SAVED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosscut.ledger.DayCount.Finding;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files with no ids, which are compared exactly, one booking day at a time. */
class CountingByContentTest {
  private final Replica bank;

  CountingByContentTest(@TempDir Path folder) {
    bank = new Replica(folder, 16);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  /** Payments from x to y on one day, each given as "AMOUNT" or "AMOUNT,COPY,AGAIN". */
  private static String day(String... payments) {
    StringBuilder csv =
        new StringBuilder("booking_date," + Replica.HEADER.strip() + ",copy,again\n");
    for (String payment : payments) {
      csv.append("2027-03-01,a,x,a,y,").append(payment.contains(",") ? payment : payment + ",,");
      csv.append('\n');
    }
    return csv.toString();
  }

  private List<DayCount> preview(String file, String csv) {
    return bank.intake.preview(csv.getBytes(UTF_8), bank.ofFile(file), false).days();
  }

  private Finding finding(String file, String... payments) {
    return preview(file, day(payments)).getFirst().verdict();
  }

  @Test
  void aDayIsNewGrownSavedOrInDoubt() {
    bank.postFile("first", day("1", "2", "2,2,"));
    assertEquals(NEW, finding("f", "3", "4"));
    assertEquals(GROWN, finding("f", "2.0", "1", "2,2,", "2,3,"));
    assertEquals(SAVED, finding("f", "2", "1.00"));
    assertEquals(DOUBT, finding("f", "1", "2", "3"));
    assertEquals(NEW, preview("f", day("1").replace("03-01", "03-02")).getFirst().verdict());
    assertEquals(Map.of("x>a:y", 5f), bank.graph());
  }

  @Test
  void theCountsOfBatchesAddUpAndMirrorsAreInNone() {
    bank.postFile("first", day("1", "2") + "2027-03-01,b,p,a,q,1,,\n");
    DayCount one = preview("f", day("1", "3") + "2027-03-01,b,p,a,q,7,,\n").getFirst();
    DayCount both = one.plus(preview("f", day("2")).getFirst());
    assertEquals(new DayCount("2027-03-01", 3, 2, 2, 0, false), both);
  }

  @Test
  void copiesMayComeTwiceAndInAnyOrder() {
    bank.postFile("f", day("2,3,"));
    bank.postFile("f", day("2,1,", "2,2,", "2,3,"));
    assertThrows(Refused.class, () -> bank.postFile("f", day("2,999999999,", "3,999999999,")));
    assertEquals(Map.of("x>a:y", 6f), bank.graph());
  }

  @Test
  void anInterruptedLoadIsJudgedAsItWasAtFirst() throws IOException {
    bank.postFile("first", day("1"));
    bank.postFile("second", day("2"));
    bank.restart();
    assertEquals(NEW, finding("second", "4", "2"));
    assertEquals(DOUBT, finding("another", "4", "2"));
    bank.postFile("third", day("4"));
    assertEquals(DOUBT, finding("second", "4", "2", "8"));
    Refused refused = assertThrows(Refused.class, () -> bank.postFile("second", day("2,,true")));
    assertEquals(Refusal.BEGUN, refused.refusal().cause());
  }

  @Test
  void rowsThatAreAddedAgainAreAddedOnceForEachLoad() throws IOException {
    bank.postFile("first", day("1", "2"));
    bank.postFile("second", day("1,1,true"));
    bank.postFile("third", day("1,1,true"));
    bank.restart();
    assertEquals(AGAIN, finding("second", "1", "1,2,"));
    Receipt rest = bank.postFile("second", day("1,2,true", "1,1,true"));
    assertEquals("owned 1 repeated 1", Replica.counts(rest));
    assertEquals(Map.of("x>a:y", 6f), bank.graph());
  }

  @Test
  void ofTwoLoadsThatWereCheckedAtOnceOnlyOneGoesOn() {
    Terms first = bank.ofFile("first");
    Terms second = bank.ofFile("second");
    bank.intake.submit("1a", day("1").getBytes(UTF_8), first);
    byte[] more = day("2").getBytes(UTF_8);
    assertEquals(
        412, assertThrows(Refused.class, () -> bank.intake.submit("2a", more, second)).status());
    assertThrows(Refused.class, () -> bank.intake.preview(more, first, false));
    bank.intake.submit("1b", more, first);
    bank.postFile("second", day("4"));
    assertThrows(Refused.class, () -> bank.intake.submit("1c", more, first));
    assertEquals(Map.of("x>a:y", 7f), bank.graph());
  }

  @Test
  void aRowIsKnownAtAnyRate() {
    String header = Replica.HEADER.strip() + ",written_amount\n";
    bank.postFile("monday", header + "a,x,a,y,92,100 USD\n");
    assertEquals(SAVED, preview("f", header + "a,x,a,y,93,100 USD\n").getFirst().verdict());
    assertEquals(NEW, preview("f", header + "a,x,a,y,92,\n").getFirst().verdict());
  }

  @Test
  void aRowOfADatedFileNeedsItsDate() {
    assertThrows(BadBatch.class, () -> bank.postFile("f", day("1").replace("2027-03-01", "")));
  }

  @Test
  void anEqualPaymentToAMemberTakesNothingFromTheTotalWithNonMembers() {
    bank.postFile("first", Replica.HEADER + "a,x,ZZ,1,5\n", "Outsiders", "true");
    bank.postFile("second", Replica.HEADER + "a,x,b,1,5\n");
    assertEquals("x>5", bank.outsideTotals());
  }

  @Test
  void aPaymentWithANonMemberMovesToAnEdgeOnceWhenThatBankHasJoined() {
    String csv = Replica.HEADER.strip() + ",copy\na,x,d,y,5,1\na,x,d,y,5,2\nd,p,a,q,3,1\n";
    bank.postFile("f", csv, "Outsiders", "true");
    assertEquals("q<3 x>10", bank.outsideTotals());
    bank.replayWith(List.of("a", "b", "c", "d"));
    assertEquals("owned 2 mirrored 1", Replica.counts(bank.postFile("f", csv)));
    assertEquals("repeated 3", Replica.counts(bank.postFile("f", csv)));
    assertEquals(2, bank.ledger.totals().get(3).ownedRows());
    assertEquals("", bank.outsideTotals());
  }
}
