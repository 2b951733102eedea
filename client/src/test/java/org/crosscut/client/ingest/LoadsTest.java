package org.crosscut.client.ingest;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.marks.Dates;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Single habits of exports that the model of nights lacks. */
class LoadsTest extends SmallLoads {
  LoadsTest(@TempDir Path folder) {
    super(folder);
  }

  @Test
  void aFeedsNoteIsNeverTakenForOurs() throws IOException {
    List<String> notes = List.of("file1:payments.csv", "file2:", "file3:AAAA", "file3:_____w");
    for (String note : notes) {
      Load.Part part = new Load.Part(note, new Load.Rows(1, 1), note);
      banks.post(0, note, PlainLines.HEADER + "\na,x,a,y,1\n", part);
    }
    load(write("1.csv", "", rows(0, 5, _ -> "")));
    assertSaved(9);
  }

  @Test
  void aKilledLoadIsFinishedByTheNextNightsFileWithItsNewestRowsFirst() throws IOException {
    String old = rows(0, 90_000, row -> ",2027-01-04,R" + row);
    killHalfWay(write("a.csv", ",booked,reference", old));
    load(
        write(
            "a.csv",
            ",booked,reference",
            rows(90_000, 90_010, row -> ",2027-01-05,R" + row) + old));
    assertSaved(90_010);
  }

  @Test
  void aGrownFileThatOnlyOneBankTookIsFinishedAtTheOther() throws IOException {
    String old = rows(0, 50, _ -> "").replace(",a,payee", ",b,payee");
    load(write("all.csv", "", old));
    LocalBanks.Backup before = banks.backUp(0);
    Path grown = write("all.csv", "", rows(50, 90, _ -> "").replace(",a,payee", ",b,payee") + old);
    load(grown);
    banks.restore(before);
    load(grown);
    assertSaved(90);
  }

  @Test
  void aKilledLoadOfEqualRowsIsResumedToTheirNumber() throws IOException {
    Path file = write("a.csv", "", "a,payer,a,payee,1\n".repeat(200_000));
    killHalfWay(file);
    load(file);
    load(file);
    assertSaved(200_000);
  }

  @Test
  void eachOfManyEqualTransfersFindsItsOwnReference() throws IOException {
    IntFunction<String> fee = row -> "a,x,a,y,1,2027-01-04,R" + row + "\n";
    load(write("1.csv", ",day,ref", IntStream.range(0, 20_000).mapToObj(fee).collect(joining())));
    load(
        write(
            "2.csv",
            ",day,ref",
            IntStream.range(0, 20_000)
                .mapToObj(row -> fee.apply(29_999 - row))
                .collect(joining())));
    assertSaved(30_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {",day,ref; ''", ",day,contract; ''", ",day,ref,due; ,2027-12-31"})
  void eachOfManyEqualOrdersOnManyDaysFindsItsOwnPayment(String columns, String more)
      throws IOException {
    Random random = new Random(1);
    for (int days = 20; days <= 22; days++) {
      StringBuilder text = new StringBuilder();
      for (int day = 1; day <= days; day++) {
        String date = ",2027-03-%02d,".formatted(day);
        List<String> orders = new ArrayList<>();
        for (int order = 0; order < 30; order++) {
          orders.add("a,x,a,fund,40" + date + "C" + (1000 + order) + (days > 20 ? more : ""));
        }
        Collections.shuffle(orders, random);
        orders.forEach(order -> text.append(order).append('\n'));
        String rest = days > 20 ? more : "";
        text.append(rows(400 * day, 400 * day + 400, row -> date + "N" + row + rest));
      }
      load(write("a.csv", days > 20 ? columns : columns.replace(",due", ""), text.toString()));
      assertSaved(430L * days);
    }
  }

  @Test
  void aBusyPairsIdsAreNotTakenForEachOther() throws IOException {
    for (int day = 15; day <= 16; day++) {
      String row = "a,x,a,y,%1$d." + day + ",2027-03-" + day + ",T" + day + "x%1$d\n";
      String text = IntStream.range(1, 150_001).mapToObj(row::formatted).collect(joining());
      load(write(day + ".csv", ",day,transaction_id", text));
    }
    assertSaved(300_000);
  }

  @Test
  void aJobThatNamesEachNightAndResumesDoublesNothing() throws IOException {
    IntFunction<String> more = row -> ",2027-01-0%d,T%d".formatted(1 + row / 10, row);
    String columns = ",day,transaction_id";
    load(write("a.csv", columns, rows(0, 10, more)));
    for (String night : List.of("saturday", "sunday")) {
      Path file = write("a.csv", columns, rows(0, 20, more));
      banks.ingest(file, InputOptions.DEFAULT, night, Doubts.SAVED);
      assertSaved(20);
    }
    Path corrected = write("a.csv", columns, rows(0, 30, more).replace(",13.5,", ",31.5,"));
    assertThrows(
        Failure.class, () -> banks.ingest(corrected, InputOptions.DEFAULT, "monday", Doubts.SAVED));
    assertSaved(20);
  }

  @Test
  void aLoadThatWasOrderedOnceMoreIsResumedToItsEnd() throws IOException {
    Path file = write("all.csv", "", rows(0, 50, _ -> "").replace(",a,payee", ",b,payee"));
    load(file);
    LocalBanks.Backup before = banks.backUp(0);
    banks.ingest(file, InputOptions.DEFAULT, "again", Doubts.REFUSE);
    banks.restore(before);
    banks.ingest(file, InputOptions.DEFAULT, "again", Doubts.SAVED);
    assertSaved(100);
  }

  @Test
  void aMonthlyOrderIsNewUnderItsOldReferenceAndADailyOneOnceThatIsSaid() throws IOException {
    for (String day : List.of("2027-01-01", "2027-02-01", "2027-03-01")) {
      load(write(day + ".csv", ",day,ref", rows(0, 5, row -> "," + day + ",M" + row)));
    }
    assertSaved(15);
    Path next = write("next.csv", ",day,ref", rows(0, 5, row -> ",2027-03-02,M" + row));
    refuseEvenIfResumed(next, Doubts.WAYS_ON_FOR_OTHER_DAYS);
    banks.ingest(next, InputOptions.DEFAULT, "", Doubts.NEW);
    load(write("third.csv", ",day,ref", rows(0, 5, row -> ",2027-03-03,M" + row)));
    assertSaved(25);
  }

  @Test
  void datesWithDayAndMonthExchangedAndCodesWrittenAnewAreInDoubt() throws IOException {
    load(
        write(
            "1.csv",
            ",day,ref",
            rows(0, 50, row -> ",0%d/01/2027,R%d".formatted(2 + row % 5, row))));
    refuse(
        write(
            "1.csv",
            ",day,ref",
            rows(0, 50, row -> ",01/0%d/2027,R%d".formatted(2 + row % 5, row))),
        "");
    load(write("2.csv", ",day,key", rows(50, 100, row -> ",2027-06-01,k" + row)));
    refuse(write("3.csv", ",day,key", rows(50, 110, row -> ",2027-06-01,k9" + row)), "");
    assertSaved(100);
  }

  @Test
  void aCorrectedAmountIsRefusedOnceAndNeverAddedBesideTheOldOneUnasked() throws IOException {
    IntFunction<String> more = row -> ",2027-01-0%d,R%d".formatted(1 + row / 10, row);
    load(write("a.csv", ",day,ref", rows(0, 20, more)));
    Path corrected = write("a.csv", ",day,ref", rows(0, 30, more).replace(",13.5,", ",31.5,"));
    Failure refusal = assertThrows(Failure.class, () -> load(corrected));
    assertTrue(String.valueOf(refusal.getMessage()).contains("reversals"), refusal.getMessage());
    assertSaved(20);
    banks.ingest(corrected, InputOptions.DEFAULT, "", Doubts.NEW);
    load(write("a.csv", ",day,ref", rows(0, 40, more).replace(",13.5,", ",31.5,")));
    assertSaved(41);
  }

  @Test
  void undatedRowsUnderCodesOfTheExportsOwnAreInDoubtAndUnderNewReferencesNew() throws IOException {
    load(write("a.csv", ",key", rows(0, 20, row -> ",k" + row)));
    refuse(write("a.csv", ",key", rows(0, 20, row -> ",k9" + row)), "");
    load(write("2.csv", ",ref", rows(20, 40, row -> ",k" + row)));
    load(write("2.csv", ",ref", rows(20, 40, row -> ",k9" + row)));
    assertSaved(60);
  }

  @Test
  void aSortCodeIsNoDate() throws IOException {
    load(write("january.csv", ",branch", rows(0, 40, _ -> ",20-04-12")));
    refuse(write("february.csv", ",branch", rows(0, 41, _ -> ",20-04-12")), "");
  }

  @Test
  void aLoadIdOrdersANewLoadButNamingEveryNightDoublesNoOverlap() throws IOException {
    IntFunction<String> more = row -> ",2027-01-0%d,R%d".formatted(1 + row / 10, row);
    Path first = write("1.csv", ",day,ref", rows(0, 20, more));
    banks.ingest(first, InputOptions.DEFAULT, "one", Doubts.REFUSE);
    load(first);
    Path second = write("2.csv", ",day,ref", rows(10, 30, more));
    refuse(second, "two");
    banks.ingest(second, InputOptions.DEFAULT, "two", Doubts.SAVED);
    assertSaved(30);
    for (int run = 0; run < 2; run++) {
      banks.ingest(first, InputOptions.DEFAULT, "again", Doubts.REFUSE);
    }
    assertSaved(50);
    assertTrue(banks.notes.getLast().contains("20 rows of "), banks.notes.getLast());
  }

  @Test
  void rowsWithNoClueAreInDoubtWhereNothingIsEqualByChance() throws IOException {
    load(write("1.csv", "", rows(0, 1000, _ -> "")));
    loadAsNew(
        write(
            "2.csv",
            "",
            rows(1000, 1500, _ -> "") + rows(500, 503, _ -> "") + rows(1500, 2000, _ -> "")));
    assertSaved(2003);
    refuse(
        write(
            "3.csv",
            "",
            rows(2000, 2500, _ -> "") + rows(999, 1000, _ -> "") + rows(2500, 3000, _ -> "")),
        "");
    refuse(
        write(
            "3.csv",
            "",
            rows(2000, 2500, _ -> "") + rows(600, 611, _ -> "") + rows(2500, 3000, _ -> "")),
        "");
  }

  @Test
  void aResortedOverlapIsNoChanceUnlessTheFilesOwnRowsRepeatAsOften() throws IOException {
    load(write("1.csv", "", rows(0, 20_000, _ -> "")));
    String met = rows(20_000, 30_000, _ -> "") + rows(500, 560, _ -> "");
    refuse(write("2.csv", "", met + rows(30_000, 40_000, _ -> "")), "");
    load(write("2.csv", "", met + rows(29_970, 30_000, _ -> "") + rows(30_000, 40_000, _ -> "")));
    assertSaved(40_090);
  }

  @Test
  void nightsOfRandomPaymentsLoadThoughSomeAreEqual() throws IOException {
    Random random = new Random(1);
    for (int night = 0; night < 5; night++) {
      String payments =
          random
              .ints(20_000, 0, 20_000_000)
              .mapToObj(row -> rows(row, row + 1, _ -> ""))
              .collect(joining());
      load(write(night + ".csv", "", payments));
    }
    assertSaved(100_000);
    assertTrue(banks.notes.getLast().contains("payments that recur"), banks.notes.getLast());
  }

  @Test
  void aTinyOverlapWithNoCluesCountsOnce() throws IOException {
    load(write("1.csv", "", rows(0, 1000, _ -> "")));
    Path next =
        write(
            "2.csv",
            "",
            rows(1000, 1500, _ -> "") + rows(500, 501, _ -> "") + rows(1500, 2000, _ -> ""));
    refuse(next, "");
    resume(next);
    assertSaved(2000);
  }

  @Test
  void aNightTooSmallToRepeatItselfMayMeetALargeLoadByChance() throws IOException {
    Random random = new Random(1);
    IntFunction<String> payment =
        _ -> "a,p%d,a,q,%d\n".formatted(random.nextInt(3000), 1 + random.nextInt(3000));
    load(write("1.csv", "", IntStream.range(0, 100_000).mapToObj(payment).collect(joining())));
    load(write("2.csv", "", IntStream.range(0, 400).mapToObj(payment).collect(joining())));
    assertSaved(100_400);
    assertTrue(banks.notes.getLast().contains("payments that recur"), banks.notes.getLast());
  }

  @Test
  @KnownBug("an undated overlap counts twice if it is no larger than the file's coincidences")
  void anOverlapThatHidesAmongCoincidencesCountsOnce() throws IOException {
    load(write("1.csv", "", rows(0, 2000, _ -> "")));
    String repeats = rows(2000, 2500, _ -> "") + rows(2490, 2500, _ -> "");
    Path next = write("2.csv", "", repeats + rows(500, 503, _ -> "") + rows(2500, 4000, _ -> ""));
    assertThrows(Failure.class, () -> load(next));
  }

  @Test
  void aDateHasOneMarkHoweverItIsWritten() {
    int day = new Dates().mark("2027-03-15");
    assertEquals(17_240 << 17, day);
    for (String text :
        List.of(
            "15.3.2027",
            "15/03/27",
            "3/15/2027",
            "20270315",
            "15-Mar-27",
            "March 15, 2027",
            "2027/03/15 00:00:00")) {
      assertEquals(day, new Dates().mark(text), text);
    }
    for (String text :
        List.of(
            "2027-03-15T13:05:09.25+01:00",
            "2027-03-15T13:05:09.000+0000",
            "3/15/2027 1:05:09 PM",
            "20270315130509")) {
      assertEquals(day + 47_109, new Dates().mark(text), text);
    }
    for (String text : List.of("20-04-12", "20270315-0001", "2027-13-01", "R20270315", "")) {
      assertEquals(0, new Dates().mark(text), text);
    }
  }

  @Test
  void aPayeesDateDoesNotHideThatOfTheBooking() throws IOException {
    for (String day : List.of("2027-01-25", "2027-02-25")) {
      load(
          write(
              day + ".csv", ",date,payee_registered", rows(0, 50, _ -> "," + day + ",2019-03-01")));
    }
    assertSaved(100);
  }

  @Test
  void rowsThatAColumnOfUnknownMeaningTellsApartAreNotTakenForSaved() throws IOException {
    load(write("1.csv", ",date,time", rows(0, 50, _ -> ",2027-01-25,09:00:00")));
    refuse(write("2.csv", ",date,time", rows(0, 50, _ -> ",2027-01-25,15:00:00")), "");
  }

  @Test
  void nextMonthsOrderIsNotTakenForTheNextDays() throws IOException {
    String shared = rows(10, 100, row -> ",03/25/2027,R" + row);
    load(write("1.csv", ",date,ref", rows(0, 10, row -> ",03/05/2027,SO" + row) + shared));
    load(write("2.csv", ",date,ref", shared + rows(0, 10, row -> ",04/05/2027,SO" + row)));
    assertSaved(110);
  }

  @Test
  void aDayWhoseRowsAreAllNumberedAnewIsInDoubt() throws IOException {
    load(write("1.csv", ",date,transaction_no", rows(20, 200, row -> ",2027-01-25," + (row - 19))));
    refuse(
        write("2.csv", ",date,transaction_no", rows(0, 200, row -> ",2027-01-25," + (row + 1))),
        "");
  }

  @Test
  @KnownBug("rows that a feed has posted with no date or code count twice if a file has them too")
  void bareRowsThatAFeedPostedAreNotSavedAgain() throws IOException {
    String rows = rows(0, 5, _ -> "");
    banks.post(0, "feed", PlainLines.HEADER + "\n" + rows, null);
    assertThrows(Failure.class, () -> load(write("1.csv", "", rows)));
  }

  private void killHalfWay(Path file) {
    AtomicInteger batches = new AtomicInteger();
    assertThrows(
        Failure.class,
        () ->
            banks.ingest(
                file,
                InputOptions.DEFAULT,
                "",
                Doubts.REFUSE,
                _ -> {
                  if (batches.incrementAndGet() == 2) {
                    Tasks.await(Duration.ofMinutes(1), () -> banks.ownedRows(0) > 0);
                    throw new Failure("killed");
                  }
                }));
  }
}
