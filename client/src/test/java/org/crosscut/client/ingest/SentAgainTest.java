package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.crosscut.client.Failure;
import org.crosscut.client.input.PlainLines;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Saved rows that come again by another way, with another amount or account, or in another
 * currency.
 */
class SentAgainTest extends SmallLoads {
  private static final IntFunction<String> MONDAY = row -> ",2027-01-04,R" + row;
  private static final IntFunction<String> TUESDAY = row -> ",2027-01-05,R" + row;

  SentAgainTest(@TempDir Path folder) {
    super(folder);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 300})
  void aFileAddsOnlyWhatAFeedHasNotPosted(int rowsABatch) throws IOException {
    for (int from = 0; from < 600; from += rowsABatch) {
      post(from, ",day,ref", rows(from, Math.min(600, from + rowsABatch), MONDAY));
    }
    banks.restore(banks.backUp(0));
    IntFunction<String> otherwise = row -> "0,R" + row + ",04.01.2027";
    load(write("1.csv", ",Reference,Booked", rows(599, 650, otherwise)));
    assertSaved(650);
    load(write("2.csv", ",day,ref", rows(0, 700, MONDAY)));
    assertSaved(700);
  }

  @Test
  void postedRowsWithOnlyADateAreJudgedAsAFilesAre() throws IOException {
    post(0, ",day", rows(0, 100, _ -> ",2027-01-04"));
    load(write("1.csv", ",day", rows(0, 110, _ -> ",2027-01-04")));
    load(write("2.csv", ",day", rows(0, 100, _ -> ",2027-01-05")));
    assertSaved(210);
    post(1, ",day", rows(300, 400, _ -> ",2027-01-06"));
    loadAsNew(write("3.csv", ",day", rows(399, 500, _ -> ",2027-01-06")));
    refuse(write("4.csv", "", rows(300, 350, _ -> "")), "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {",time,branch; ,09:00:11,0042; ,15:00:40,0042", ",ref; ,RUN-0900; ,RUN-1500"})
  void rowsThatWerePostedOneByOneHideNoLaterOnes(String columns, String early, String late)
      throws IOException {
    for (int row = 0; row < 20; row++) {
      post(row, ",day" + columns, rows(row, row + 1, _ -> ",2027-01-04" + early));
    }
    loadAsNew(write("1.csv", ",day" + columns, rows(0, 20, _ -> ",2027-01-04" + late)));
    assertSaved(40);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ,day,ref; ,2027-03-05,R#;          ,03/05/2027,R#
          ,day;     ,2027-03-05;             ,03/05/2027
          ,booked;  ,2027-03-15T10:#:17Z;    ,2027-03-15T11:#:17+01:00
          ,booked;  ,2027-03-15T22:#:17Z;    ,2027-03-16 06:#:17
          ,day,ref; ,2027-03-15 10:#:17,R#;  ,2027-03-15 05:#,R#
          """)
  void aFeedMayWriteItsDatesOtherwise(String columns, String posted, String filed)
      throws IOException {
    post(0, columns, rows(100, 160, row -> posted.replace("#", "" + (row % 50 + 10))));
    post(1, columns, rows(20, 25, row -> posted.replace("#", "" + row)));
    Path file = write("1.csv", columns, rows(10, 60, row -> filed.replace("#", "" + row)));
    refuse(file, "");
    resume(file);
    assertSaved(110);
  }

  @Test
  void oneIdThatStaysOutweighsAnotherThatChanges() throws IOException {
    String columns = ",booked,transaction_id,uetr";
    IntFunction<String> settled =
        row -> ",2027-01-14 %02d:%02d:07,T%d,U%3$d".formatted(9 + row / 60, row % 60, row);
    load(write("1.csv", columns, rows(0, 120, settled).replaceAll(",T(11\\d)", ",P$1")));
    load(write("2.csv", columns, rows(40, 180, settled)));
    assertSaved(180);
  }

  @Test
  void anOrderThatAFeedPostedHidesNoNextPayment() throws IOException {
    post(0, ",day,ref", rows(0, 50, MONDAY));
    load(write("1.csv", ",day,ref", rows(0, 50, row -> ",2027-02-04,R" + row)));
    load(write("2.csv", ",day,ref", rows(0, 50, row -> ",2027-01-05,S" + row)));
    assertSaved(150);
  }

  @ParameterizedTest
  @CsvSource({"ref,2027-01-04,false", "ref,2027-01-04,true", "transaction_id,2027-01-05,false"})
  void aRowSentAgainWithAnotherAmountCountsOnce(String column, String day, boolean posted)
      throws IOException {
    String columns = ",day," + column;
    if (posted) {
      post(0, columns, rows(0, 20, MONDAY));
    } else {
      load(write("1.csv", columns, rows(0, 20, MONDAY)));
    }
    String row = rows(13, 14, at -> "," + day + ",R" + at);
    String rest = row.replace(",13.5,", ",31.5,") + rows(20, 40, TUESDAY);
    refuseEvenIfResumed(write("2.csv", columns, rest), Amendments.WAYS_ON);
    load(write("2.csv", columns, row.replace(",13.5,", ",-13.5,") + rest));
    assertSaved(42);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        ",day,ref; ,2027-01-04,R#; payer13; payer31; false",
        ",day,ref; ,2027-01-04,R#; a,payee; b,payee; false",
        ",day,ref; ,2027-01-04,R#; payee; other; true",
        ",day,transaction_id; ,2027-01-04,T#; payer13; payer31; true",
        ",uetr; ,U#; payee; other; false"
      })
  void aRowSentAgainWithAnotherAccountCountsOnce(
      String columns, String more, String wrong, String right, boolean posted) throws IOException {
    IntFunction<String> own = row -> more.replace("#", "" + row);
    if (posted) {
      post(0, columns, rows(0, 20, own));
    } else {
      load(write("1.csv", columns, rows(0, 20, own)));
    }
    String row = rows(13, 14, own);
    String rest = row.replace(wrong, right) + rows(20, 40, own);
    refuseEvenIfResumed(write("2.csv", columns, rest), Amendments.WAYS_ON);
    load(write("2.csv", columns, row.replace(",13.5,", ",-13.5,") + rest));
    assertSaved(42);
  }

  @ParameterizedTest
  @CsvSource({"'', ',63.5,', ',36.5,'", "' 10:#:07', ',63.5,', ',36.5,'", "'', payer63, payer36"})
  void aCorrectionWithNoReferenceIsRefusedInARollingExport(String time, String wrong, String right)
      throws IOException {
    IntFunction<String> date =
        row -> ",2027-03-1" + row / 50 + time.replace("#", "%02d".formatted(row % 50));
    load(write("a.csv", ",day", rows(0, 100, date)));
    Path next = write("a.csv", ",day", rows(50, 150, date).replace(wrong, right));
    Failure refusal = assertThrows(Failure.class, () -> load(next));
    assertTrue(String.valueOf(refusal.getMessage()).contains("reversals"), refusal.getMessage());
    load(write("a.csv", ",day", rows(50, 150, date) + rows(200, 202, _ -> date.apply(70))));
    assertSaved(152);
  }

  @ParameterizedTest
  @CsvSource({"transaction_id,'',',T#'", "memo,' 10:#:07',',x'"})
  void lateRowsAreNoCorrectionsWhereAnExportBeginsWithinADay(
      String column, String time, String more) throws IOException {
    IntFunction<String> own =
        row ->
            ",2027-03-1"
                + row % 150 / 50
                + time.replace("#", "%02d".formatted(row % 50))
                + more.replace("#", "" + row);
    load(write("a.csv", ",day," + column, rows(0, 100, own)));
    load(write("a.csv", ",day," + column, rows(10, 150, own) + rows(170, 172, own)));
    assertSaved(152);
  }

  @Test
  void othersMayPayAsMuchUnderAReferenceOnAnotherDayOrWhereRowsShareThem() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    load(write("2.csv", ",day,ref", rows(0, 20, TUESDAY).replace("payer", "heir")));
    load(write("3.csv", ",day,ref", rows(0, 20, MONDAY).replace("a,pay", "a,other")));
    String rent = rows(13, 14, MONDAY);
    String tenants = rent.replace("payer", "tenant") + rent.replace("payer", "lodger");
    load(write("4.csv", ",day,ref", tenants + rows(20, 40, MONDAY)));
    assertSaved(82);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payer", "payee"})
  void aCorrectedAccountCountsOnceBesideRowsThatShareAReference(String end) throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    String shared = rows(20, 40, MONDAY) + rows(39, 40, MONDAY).replace(end, "tenant");
    String row = rows(13, 14, MONDAY);
    String rest = row.replace(end, "0") + shared;
    refuseEvenIfResumed(write("2.csv", ",day,ref", rest), Amendments.WAYS_ON);
    load(write("2.csv", ",day,ref", row.replace(",13.5,", ",-13.5,") + rest));
    assertSaved(43);
  }

  @Test
  void anIdThatHasBeenAFloatStillShowsACorrectedAmount() throws IOException {
    IntFunction<String> more = row -> ",2027-01-04," + (7000 + row) + ".0";
    load(write("1.csv", ",day,transaction_id", rows(0, 20, more)));
    String corrected = rows(13, 14, more).replace(",13.5,", ",31.5,");
    refuseEvenIfResumed(write("2.csv", ",day,transaction_id", corrected), Amendments.WAYS_ON);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payer", "payee"})
  void aRepairedPaymentThatIsBookedADayLaterCountsOnce(String end) throws IOException {
    String header = ",day,transaction_id";
    load(write("1.csv", header, rows(0, 20, MONDAY)));
    String row = rows(13, 14, TUESDAY);
    String rest = row.replace(end, "0") + rows(20, 40, TUESDAY);
    refuseEvenIfResumed(write("2.csv", header, rest), Amendments.WAYS_ON);
    load(write("2.csv", header, row.replace(",13.5,", ",-13.5,") + rest));
    assertSaved(42);
  }

  @Test
  void anotherLandlordsTenantsShowThatAReferenceIsShared() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    String rent = rows(13, 14, MONDAY).replace("payer", "tenant");
    String others = (rent + rent.replace("tenant", "lodger")).replace("payee", "landlord");
    load(
        write(
            "2.csv", ",day,ref", rent.replace("tenant", "guest") + others + rows(20, 40, MONDAY)));
    assertSaved(43);
  }

  @Test
  @KnownBug("a row with a corrected account counts twice if other rows share its reference")
  void aCorrectedAccountCountsOnceUnderASharedReference() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    String rent = rows(13, 14, MONDAY);
    String rest = rent.replace("payer", "tenant") + rows(20, 40, MONDAY);
    Path next = write("2.csv", ",day,ref", rent.replace("payer", "0") + rest);
    assertThrows(Failure.class, () -> load(next));
  }

  @Test
  @KnownBug("a batch is saved although a file had its rows")
  void aBatchAddsOnlyWhatNoFileHad() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    post(0, ",day,ref", rows(0, 20, MONDAY));
    assertSaved(20);
  }

  @Test
  @KnownBug("a further payment between two accounts under the day's reference needs --as-new")
  void aSecondInstalmentOfTheDayLoads() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    String second = rows(13, 14, MONDAY).replace(",13.5,", ",3.33,");
    Path next = write("2.csv", ",day,ref", rows(20, 40, MONDAY) + second);
    assertDoesNotThrow(() -> load(next));
  }

  @Test
  void otherAmountsUnderOneReferenceAreNewOnAnotherDayOrBesideTheSavedRow() throws IOException {
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY)));
    load(write("2.csv", ",day,ref", rows(0, 20, TUESDAY).replace(".5,", ".75,")));
    String second = rows(13, 14, MONDAY).replace(",13.5,", ",31.5,");
    load(write("1.csv", ",day,ref", rows(0, 20, MONDAY) + second));
    assertSaved(41);
  }

  @Test
  void equalAmountsInTwoCurrenciesAreTwoTransfers() throws IOException {
    String columns = ",day,currency";
    String euros = rows(0, 50, _ -> ",2027-01-04,EUR");
    convert(write("euros.csv", columns, euros), "0.9");
    convert(write("dollars.csv", columns, euros.replace("EUR", "USD")), "0.9");
    convert(write("both.csv", columns, euros.replace("EUR", "USD") + euros), "0.95");
    assertSaved(100);
    String referenced = rows(50, 100, row -> ",2027-01-05,EUR,R" + row);
    convert(write("1.csv", columns + ",ref", referenced), "0.9");
    Path amended =
        write(
            "1.csv",
            columns + ",ref",
            referenced.replace("EUR,R60", "USD,R60") + rows(100, 101, _ -> ",2027-01-05,EUR,R100"));
    assertThrows(Failure.class, () -> convert(amended, "0.9"));
  }

  /** Early builds of 0.4 kept no currency of a converted row, just as if there were no rates. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {",day; ,2027-01-04", ",ref; ,R#", "''; ''"})
  void aFileThatHasGrownIsKnownThoughItsLoadKeptNoCurrencies(String column, String more)
      throws IOException {
    String columns = ",currency" + column;
    IntFunction<String> dollars = row -> ",USD" + more.replace("#", "" + row);
    load(write("1.csv", column, rows(0, 50, row -> more.replace("#", "" + row))));
    convert(write("1.csv", columns, rows(0, 70, dollars)), "0.9");
    convert(write("1.csv", columns, rows(0, 90, dollars)), "0.95");
    assertSaved(90);
  }

  @Test
  void newDollarsAreNotTakenForTheSavedEurosOfAFileThatHasGrown() throws IOException {
    String euros = rows(0, 50, _ -> ",EUR");
    load(write("1.csv", ",currency", euros));
    convert(write("1.csv", ",currency", rows(9, 10, _ -> ",USD") + euros), "2");
    assertEquals(1250 + 2 * 9.5, banks.ownedAmount(0).doubleValue());
  }

  private void convert(Path file, String dollar) {
    banks.ingest(file, LocalBanks.atRate(dollar), "", Doubts.REFUSE);
  }

  private void post(int number, String columns, String rows) {
    banks.post(0, "feed " + number, PlainLines.HEADER + columns + "\n" + rows, null);
  }
}
