package org.crosscut.client.ingest;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order's next payment, and a saved row that comes again with another date. */
class StandingOrdersTest extends SmallLoads {
  StandingOrdersTest(@TempDir Path folder) {
    super(folder);
  }

  /** A hundred payments of a day in March, after so many orders. {@code #} is a row's number. */
  private static String day(int day, int orders, String more) {
    IntFunction<String> columns =
        row -> ",2027-03-%02d%s".formatted(day, more).replace("#", "" + row);
    return rows(0, orders, columns) + rows(100 * day, 100 * day + 100, columns);
  }

  /** Loads one day with so many orders under their references, and writes a later one. */
  private Path secondPayments(int orders, int firstDay, int nextDay) throws IOException {
    load(write("1.csv", ",day,ref", day(firstDay, orders, ",R#")));
    return write("2.csv", ",day,ref", day(nextDay, orders, ",R#"));
  }

  /** Only {@code --as-new} takes it, as the refusal advises. */
  private void loadAsOrders(Path file) {
    refuseEvenIfResumed(file, Doubts.WAYS_ON_FOR_OTHER_DAYS);
    addAsNew(file);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {",day,ref; ,R#", ",day; ''"})
  void anOrderIsNotResumedAwayWhereAnExportBeginsWithinADay(String columns, String more)
      throws IOException {
    load(write("a.csv", columns, day(15, 5, more)));
    String overlap = day(15, 5, more).lines().skip(25).reduce("", (all, row) -> all + row + "\n");
    loadAsOrders(write("a.csv", columns, overlap + day(16, 5, more)));
    assertSaved(210);
  }

  @Test
  void anOlderExportDoesNotTakeItsOrderForTheNewerOnes() throws IOException {
    String shared = day(14, 0, ",R#") + day(15, 0, ",R#");
    load(write("2.csv", ",day,ref", shared + day(16, 5, ",R#")));
    loadAsOrders(write("1.csv", ",day,ref", day(13, 5, ",R#") + shared));
    assertSaved(410);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"1; ,ref; ,R#", "3; ,ref; ,R#", "4; ,ref; ,R#", "1; ,created_at; ,2026-05-05"})
  void aFrequentOrderIsInDoubtOnlyOnce(int every, String column, String more) throws IOException {
    for (int payment = 0; payment < 5; payment++) {
      Path file = write(payment + ".csv", ",date" + column, day(1 + every * payment, 5, more));
      if (payment == 1) {
        loadAsOrders(file);
      } else {
        load(file);
      }
    }
    assertSaved(525);
  }

  @ParameterizedTest
  @CsvSource({"8,true", "15,true", "29,true", "31,true", "6,false", "11,false", "20,false"})
  void aLoneRowUnderItsOldReferenceIsAnOrderOnlyOnASchedule(int day, boolean isOrder)
      throws IOException {
    Path next = secondPayments(1, 1, day);
    if (isOrder) {
      load(next);
      assertSaved(202);
    } else {
      refuseEvenIfResumed(next, Doubts.WAYS_ON_FOR_OTHER_DAYS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 11})
  void rowsUnderTheirOwnIdsAreNoOrders(int day) throws IOException {
    load(write("1.csv", ",day,transaction_id", day(1, 5, ",T#")));
    Path next = write("2.csv", ",day,transaction_id", day(day, 5, ",T#"));
    refuse(next, "");
    resume(next);
    assertSaved(205);
  }

  @Test
  void idsThatBeginAgainEachMonthLoseNoPayment() throws IOException {
    String columns = ",day,transaction_id";
    load(write("1.csv", columns, rows(0, 30, row -> ",2027-01-28," + (row + 1))));
    load(write("2.csv", columns, rows(0, 30, row -> ",2027-02-28," + (row + 1))));
    load(
        write(
            "3.csv",
            columns,
            rows(0, 30, row -> ",2027-03-28," + (row + 1)).replace(".5,", ".7,")));
    load(write("4.csv", columns, rows(50, 80, row -> ",2027-01-28,T" + row)));
    loadAsOrders(write("5.csv", columns, rows(50, 80, row -> ",2027-02-28,T" + row)));
    assertSaved(150);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"3; ''; ''", "29; ''; ''", "29; ,ref; ,R#"})
  void ordersLoadUnderTheDatesOfSeveralStatements(int day, String column, String more)
      throws IOException {
    load(write("1.csv", ",statement_date" + column, day(1, 10, more) + day(2, 0, more)));
    load(write("2.csv", ",statement_date" + column, day(day, 10, more) + day(day + 1, 0, more)));
    assertSaved(420);
  }

  @Test
  @KnownBug("standing orders are refused in files with no date")
  void undatedOrdersLoad() throws IOException {
    String orders = rows(0, 5, _ -> "");
    load(write("1.csv", "", orders + rows(100, 200, _ -> "")));
    Path next = write("2.csv", "", orders + rows(200, 300, _ -> ""));
    assertDoesNotThrow(() -> load(next));
  }

  @Test
  @KnownBug("a lone weekly order needs --as-new if a holiday moves its second payment")
  void aWeeklyOrderMayComeADayLate() throws IOException {
    Path next = secondPayments(1, 22, 30);
    assertDoesNotThrow(() -> load(next));
  }

  @Test
  @KnownBug("standing orders are refused if the only date may be that of the export")
  void standingOrdersLoadUnderOneStatementsDate() throws IOException {
    load(write("1.csv", ",statement_date", rows(0, 100, _ -> ",2027-01-25")));
    Path next = write("2.csv", ",statement_date", rows(90, 200, _ -> ",2027-02-25"));
    assertDoesNotThrow(() -> load(next));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        ",transaction_id,ref; ,T#,R@; true",
        "''; ''; true",
        ",time; ''; true",
        ",ref; ,R@; false"
      })
  void aPaymentOfTheSameDayIsNotTakenForOneThatHasRolledOut(
      String columns, String more, boolean isTold) throws IOException {
    IntFunction<String> minute =
        at -> {
          int transfer = at == 170 ? 10 : at;
          String codes = more.replace("#", "" + at).replace("@", "" + transfer);
          String time = ",2027-03-15 %02d:%02d:07".formatted(9 + at / 60, at % 60);
          String written = columns.equals(",time") ? time.replace(' ', ',') : time;
          return rows(transfer, transfer + 1, _ -> written + codes);
        };
    load(
        write(
            "a.csv",
            ",booked_at" + columns,
            IntStream.range(0, 120).mapToObj(minute).collect(joining())));
    Path next =
        write(
            "a.csv",
            ",booked_at" + columns,
            IntStream.range(60, 180).mapToObj(minute).collect(joining()));
    if (isTold) {
      load(next);
    } else {
      loadAsOrders(next);
    }
    assertSaved(180);
  }

  @ParameterizedTest
  @CsvSource({
    "dd/MM/yyyy, 2027-01-31",
    "MM/dd/yyyy, 2027-01-31",
    "dd/MM/yyyy, 2027-02-10",
    "MM/dd/yyyy, 2027-02-10",
    "dd/MM/yyyy, 2027-02-05"
  })
  void ordersOfAQuietDayThatHasRolledOutHideNoLaterOnes(String form, LocalDate quiet)
      throws IOException {
    IntFunction<String> day =
        number -> {
          String date = "," + quiet.plusDays(number).format(DateTimeFormatter.ofPattern(form));
          int first = 100 * (number + 3);
          return rows(0, 5, _ -> date) + rows(first, number == 0 ? first : first + 60, _ -> date);
        };
    for (int last = -1; last <= 5; last += 2) {
      String days =
          IntStream.rangeClosed(Math.max(-2, last - 2), last).mapToObj(day).collect(joining());
      load(write("a.csv", ",day", days));
    }
    assertSaved(460);
  }

  @Test
  void anOrderThatKeepsASecondDateLoadsInARollingExport() throws IOException {
    String more = ",2026-05-05,R#";
    load(write("a.csv", ",date,created_at,ref", day(1, 5, more) + day(10, 0, more)));
    load(write("a.csv", ",date,created_at,ref", day(10, 0, more) + day(15, 5, more)));
    assertSaved(310);
  }

  @Test
  void anOrdersPaymentIsStillKnownByItsOwnId() throws IOException {
    String columns = ",day,ref,transaction_id";
    for (int day = 1; day <= 3; day++) {
      load(write(day + ".csv", columns, day(day, 1, ",R#,T#x" + day)));
    }
    Path again = write("4.csv", columns, rows(0, 1, _ -> ",2027-03-04,R0,T0x3"));
    refuse(again, "");
    resume(again);
    assertSaved(303);
  }

  @Test
  @KnownBug("a row whose date is corrected by whole weeks or months passes for a standing order")
  void aRowSentAgainAWeekLaterCountsOnce() throws IOException {
    load(write("1.csv", ",day,ref", day(1, 1, ",R#")));
    Path corrected = write("2.csv", ",day,ref", rows(0, 1, _ -> ",2027-03-08,R0"));
    assertThrows(Failure.class, () -> load(corrected));
  }

  @Test
  @KnownBug("the second payment of a daily order under one reference needs --as-new")
  void aDailyOrderLoadsFromItsStart() throws IOException {
    Path next = secondPayments(5, 1, 2);
    assertDoesNotThrow(() -> load(next));
  }

  @Test
  void theFormOfReferencesHidesNoNewOnes() throws IOException {
    load(write("a.csv", ",ref", rows(0, 30, row -> "," + (7000 + row))));
    load(write("a.csv", ",ref", rows(0, 100, row -> (row == 77 ? ",M" : ",") + (8000 + row))));
    assertSaved(130);
    loadAsNew(write("a.csv", ",ref", rows(0, 150, row -> ",M" + (9000 + row))));
    assertSaved(280);
  }

  @Test
  void aStatementsDateMayBeThatOfAnExportThatOverlaps() throws IOException {
    String columns = ",statement_date";
    load(write("1.csv", columns, rows(0, 100, _ -> ",2027-01-25")));
    IntFunction<String> week = _ -> ",2027-02-01";
    refuse(
        write("2.csv", columns, rows(100, 150, week) + rows(20, 30, week) + rows(150, 200, week)),
        "");
    IntFunction<String> later = _ -> ",2027-01-26";
    Path resorted =
        write(
            "2.csv", columns, rows(100, 150, later) + rows(20, 80, later) + rows(150, 200, later));
    refuse(resorted, "");
    resume(resorted);
    assertSaved(200);
  }
}
