package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Payments that come again under another name, since a bank has left or a row was corrected. */
class OtherNamesTest extends OneBank {
  OtherNamesTest(@TempDir Path folder) {
    super(folder);
  }

  @ParameterizedTest
  @CsvSource({"'%s,p,a,q', ''", "'%s,p,a,q', true", "'a,q,%s,p', ''", "'a,q,%s,p', true"})
  void equalRowsOfNonMembersAndOfBanksThatLeaveAreKnownInAnyOrder(String ends, String again) {
    BiFunction<String, Integer, String> row =
        (other, copy) -> ends.formatted(other) + ",5,@0," + copy + "," + again;
    String columns = ",booking_date,copy,again";
    bank.postFile(
        "f", csv(columns, row.apply("b", 1), row.apply("c", 1), row.apply("ZZ", 1)), OUTSIDERS);
    bank.seat(Replica.BANKS, Set.of(1, 2));
    List<String> order = new ArrayList<>(List.of("b", "c", "ZZ", "YY"));
    for (int turn = 0; turn < order.size(); turn++) {
      String[] rows =
          IntStream.range(0, order.size())
              .mapToObj(at -> row.apply(order.get(at), at + 1))
              .toArray(String[]::new);
      assertCounts(
          turn == 0 ? "repeated 3 outside 1" : "repeated 4",
          bank.postFile("f", csv(columns, rows), OUTSIDERS));
      Collections.rotate(order, 1);
    }
  }

  @Test
  void aReceiptThatOnlyEqualsALeaversPutsItsDayInDoubt() {
    bank.postFile("f", dated("c,p,a,q,5,@0"));
    bank.seat(Replica.BANKS, Set.of(2));
    byte[] other = dated("ZZ,p,a,q,5,@0", "a,x,a,y,1,@0").getBytes(UTF_8);
    assertEquals(
        DayCount.Finding.DOUBT,
        bank.intake.preview(other, bank.ofFile("g", OUTSIDERS), false).days().getFirst().verdict());
  }

  @Test
  void aReceiptWithNoIdFromABankThatHasLeftIsSavedOnce() {
    String receipt = "c,p,a,q,3,@0,";
    bank.seat(Replica.BANKS, Set.of(2));
    assertCounts("outside 1", bank.post(ids(receipt)));
    String more = ids(receipt, receipt, "a,x,a,y,1,@0,T1", "b,p,a,q,3,@0,");
    assertCounts("owned 1 skipped 1 outside 2", bank.post(more));
    assertCounts("repeated 3 skipped 1", bank.post(more));
    for (int again = 0; again < 2; again++) bank.post(ids(receipt), "Load", "s 0 0");

    assertEquals("q<12", bank.outsideTotals());
    bank.replay();
  }

  @Test
  @KnownBug("offsets keep no counts, so the reply is counted by today's members")
  void savedOffsetsGetTheirFirstCountsAfterABankHasLeft() {
    String rows = csv("", "a,x,c,y,5");
    bank.post(rows, "Load", "s 0 0");
    bank.seat(Replica.BANKS, Set.of(2));
    assertCounts("owned 1", bank.post(rows, "Load", "s 0 0"));
  }

  @Test
  @KnownBug("a restored bank does not know who was a member when a batch first came")
  void aLostBatchIsReplayedByTheMembersOfItsTime() {
    bank.seat(WITH_D, Set.of(2));
    Terms replay = Replica.terms(OUTSIDERS).during(new Recovery(Recovery.Turn.IN_ORDER, false));
    byte[] lost = csv("", "a,x,c,y,5", "a,x,c,z,5", "a,x,d,y,5").getBytes(UTF_8);
    assertCounts("owned 2 outside 1", bank.intake.submit("lost", lost, replay));
  }

  @Test
  void withIdsByAccountACorrectedPayerIsRefusedUntilTheOldRowIsCancelled() {
    bank.intake.declare("default", "{\"id_scope\": [\"account\"], \"outsiders\": true}");
    assertCounts(
        "outside 2", bank.post(ids("ZZ,other,a,q,3,@0,1", "ZZ,wrong,a,q,3,@0,1"), CORRECT));
    String right = ids("ZZ,right,a,q,3,@0,1");
    assertRefused("renamed", () -> bank.post(right, CORRECT));
    bank.post(csv(",booking_date,transaction_id,status", "ZZ,wrong,a,q,3,@0,1,cancelled"), CORRECT);
    bank.post(right, CORRECT);
    assertEquals("q<6", bank.outsideTotals());
  }
}
