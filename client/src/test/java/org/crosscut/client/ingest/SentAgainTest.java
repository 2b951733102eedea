package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.crosscut.client.Failure;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved rows that come again by another way, with another amount, or in another currency. */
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

  private void convert(Path file, String dollar) {
    banks.ingest(file, LocalBanks.atRate(dollar), "", Doubts.REFUSE);
  }

  private void post(int number, String columns, String rows) {
    banks.post(0, "feed " + number, PlainLines.HEADER + columns + "\n" + rows, null);
  }
}
