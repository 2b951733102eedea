package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.function.IntFunction;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputOptions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New transfers that look like saved ones, and saved ones that look new. */
class LookalikesTest extends SmallLoads {
  LookalikesTest(@TempDir Path folder) {
    super(folder);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",value_date,payment_created_at",
        ",date,payment_start_date",
        ",statement_date,created_at"
      })
  void anOrdersOwnDateHidesNoNewPayment(String dates) throws IOException {
    load(
        write(
            "1.csv",
            dates + ",ref",
            rows(0, 20, row -> ",2027-01-15,2026-03-14 09:12:55,SO" + row)));
    load(
        write(
            "2.csv",
            dates + ",ref",
            rows(0, 20, row -> ",2027-02-15,2026-03-14 09:12:55,SO" + row)));
    assertSaved(40);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ,booking_date,memo; ,2027-01-14T23:00:00Z,flat one; ,2027-01-14T23:00:00Z,flat two
          ,booking_date,booking_time,ref; ,2027-01-14,06:10:00,I#; ,2027-01-14,16:20:00,I#
          ,booked_at; ,2027-01-14 06:00:00; ,2027-01-14 06:00:00
          """)
  void aLoneEqualRowIsNotLeftOutAgainstAColumnOrByItsBatchsTime(
      String columns, String early, String late) throws IOException {
    load(write("1.csv", columns, rows(0, 100, row -> early.replace("#", "" + row))));
    loadAsNew(write("2.csv", columns, rows(99, 200, row -> late.replace("#", "" + row))));
    assertSaved(201);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ,date,time; ,2027-01-14,06:00:00; ,2027-01-14,15:00:00
          ,date,payment_plan_date; ,2027-01-14,2026-03-01; ,2027-02-14,2026-03-01
          ,value_date,due,id2,id3,day3; ,2027-01-14,2027-01-14,A#,B#,2027-01-01; ,2027-01-14,2027-01-14,A#,B#,2027-02-01
          """)
  void aFileIsNotLeftOutIfAColumnDiffersInEveryRow(String columns, String early, String late)
      throws IOException {
    load(
        write(
            "1.csv", ",ref" + columns, rows(0, 40, row -> (",R#" + early).replace("#", "" + row))));
    loadAsNew(
        write(
            "2.csv", ",ref" + columns, rows(0, 40, row -> (",R#" + late).replace("#", "" + row))));
    assertSaved(80);
  }

  @Test
  void rowsOfTheSameSecondAreInDoubtUnderOtherCodes() throws IOException {
    IntFunction<String> time = row -> ",2027-01-14 %02d:%02d:07".formatted(row / 60, row % 60);
    load(write("1.csv", ",booked,record", rows(0, 500, row -> time.apply(row) + ",a" + row)));
    Path next =
        write("2.csv", ",booked,record", rows(460, 1000, row -> time.apply(row) + ",b" + row));
    refuse(next, "");
    resume(next);
    assertSaved(1000);
  }

  @Test
  void aPaymentThatIsReversedAndBookedAgainIsNotLeftOut() throws IOException {
    IntFunction<String> more = row -> ",2027-01-14,I" + row;
    load(write("1.csv", ",day,ref", rows(0, 100, more)));
    String reversal = rows(99, 100, more).replace(",99.5", ",-99.5");
    loadAsNew(write("2.csv", ",day,ref", reversal + rows(99, 200, more)));
    assertSaved(202);
  }

  @Test
  void dailySweepsAreNoGrowingExportThoughAQuietDayHadNothingElse() throws IOException {
    String sweeps = rows(0, 3, _ -> "");
    load(write("a.csv", "", sweeps));
    refuse(write("a.csv", "", rows(100, 200, _ -> "") + sweeps + rows(200, 300, _ -> "")), "");
    banks.ingest(
        write("a.csv", "", sweeps + rows(100, 300, _ -> "")), InputOptions.DEFAULT, "", Doubts.NEW);
    loadAsNew(write("a.csv", "", sweeps + rows(300, 500, _ -> "")));
    assertSaved(409);
  }

  @Test
  void timesInAnotherZoneAreResumedAcrossMidnightToo() throws IOException {
    OffsetDateTime start = OffsetDateTime.parse("2027-03-20T00:00:07Z");
    load(write("a.csv", ",booked", rows(0, 320, row -> "," + start.plusMinutes(9L * row))));
    OffsetDateTime same = start.withOffsetSameInstant(ZoneOffset.ofHours(2));
    Path moved = write("a.csv", ",booked", rows(0, 480, row -> "," + same.plusMinutes(9L * row)));
    refuse(moved, "");
    banks.ingest(moved, InputOptions.DEFAULT, "", Doubts.SAVED);
    assertSaved(480);
  }

  @Test
  void aFileIsRefusedIfHalfOfItsIdsHaveLostTheirZeros() throws IOException {
    String rows = rows(0, 200, row -> ",2027-01-15,R" + row);
    load(write("a.csv", ",day,ref", rows.replace("payer1", "01")));
    Path resaved = write("a.csv", ",day,ref", rows.replace("payer1", "1"));
    assertThrows(Failure.class, () -> load(resaved));
    assertSaved(200);
  }

  @ParameterizedTest
  @CsvSource({"2027-03-%d,SO", "03/%d/2027,"})
  void anOrderThatRollsInAsItsLastPaymentRollsOutIsNoCorrection(String form, @Nullable String code)
      throws IOException {
    IntFunction<String> day =
        number -> {
          IntFunction<String> more =
              row -> "," + form.formatted(number) + "," + (code == null ? "" : code + row);
          return rows(100 * number, 100 * number + 100, more)
              + rows(0, number % 3 == 0 ? 5 : 0, more);
        };
    load(write("a.csv", ",day,ref", day.apply(15) + day.apply(16) + day.apply(17)));
    Path next = write("a.csv", ",day,ref", day.apply(16) + day.apply(17) + day.apply(18));
    if (code == null) {
      load(next);
    } else {
      refuseEvenIfResumed(next, Doubts.WAYS_ON_FOR_OTHER_DAYS);
      addAsNew(next);
    }
    assertSaved(410);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d-03-27", "2703%d", "2027-03-%d+01:00", "%d. 03. 2027"})
  void aDailyOrderIsToldByItsDateInAnyForm(String form) throws IOException {
    IntFunction<String> day =
        number -> {
          IntFunction<String> more = _ -> "," + form.formatted(number);
          return rows(100 * number, 100 * number + 100, more) + rows(0, 5, more);
        };
    for (int night = 15; night < 18; night++) {
      Path file = write("a.csv", ",booking_date", day.apply(night) + day.apply(night + 1));
      banks.ingest(file, InputOptions.DEFAULT, "", Doubts.SAVED);
    }
    assertSaved(420);
  }
}
