package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.Function;
import org.crosscut.client.Failure;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports whose dates are the export's own, are missing from pending rows, or cannot be read. */
class UntrustedDatesTest extends SmallLoads {
  private static final LocalDate START = LocalDate.of(2027, 3, 1);
  private static final int A_DAY = 40;

  private record Payment(LocalDateTime time, String reference, String id, LocalDate exported) {
    LocalDate day() {
      return time.toLocalDate();
    }

    String dayUnlessPending() {
      return day().plusDays(1).equals(exported) ? "" : day().toString();
    }
  }

  UntrustedDatesTest(@TempDir Path folder) {
    super(folder);
  }

  /** Some days' payments, of which so many are daily orders, as they are exported the day after. */
  private Path export(String columns, int from, int to, int orders, Function<Payment, String> more)
      throws IOException {
    StringBuilder text = new StringBuilder();
    for (int at = from * A_DAY; at < to * A_DAY; at++) {
      int ofDay = at % A_DAY;
      int transfer = ofDay >= 10 && ofDay < 10 + orders ? ofDay : A_DAY + at;
      LocalDateTime time = START.plusDays(at / A_DAY).atTime(9, ofDay, 7);
      var payment = new Payment(time, "R" + transfer, "T" + at, START.plusDays(to));
      text.append(rows(transfer, transfer + 1, _ -> "," + more.apply(payment)));
    }
    return write("a.csv", "," + columns, text.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"file_created", "synced_at"})
  void aDateThatIsNamedAsTheExportsDoublesNothing(String name) throws IOException {
    for (int to = 7; to <= 21; to += 7) {
      load(export("created_at," + name, 0, to, 0, row -> row.time + "," + row.exported));
      assertSaved(to * A_DAY);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          created_at,reference,business_date;      7; 99
          created_at,reference,business_date;      7; 9
          created_at,reference,file_date;          7; 99
          created_at,reference,business_date;      1; 99
          created_at,transaction_id,business_date; 7; 99
          created_at,memo,business_date;           1; 3
          date,memo,execution_date;                1; 99
          """)
  void aDateThatMovesInEveryRowWhileAnotherStaysIsInDoubt(String columns, int step, int window)
      throws IOException {
    Function<Payment, String> more =
        row -> row.time + "," + (columns.contains("memo") ? "x" : row.id) + "," + row.exported;
    load(export(columns, 0, step, 0, more));
    for (int to = 2 * step; to <= 8 * step; to += step) {
      Path next = export(columns, Math.max(0, to - window), to, 0, more);
      refuse(next, "");
      resume(next);
      assertSaved(to * A_DAY);
    }
  }

  @Test
  void anExecutionDateThatVariesIsTheBookingsBesideTheExportsDate() throws IOException {
    for (int to = 28; to <= 84; to += 28) {
      Function<Payment, String> more =
          row -> row.exported.plusDays(9) + "," + row.reference + "," + row.day();
      resume(export("date,reference,execution_date", 0, to, 0, more));
      assertSaved(to * A_DAY);
    }
  }

  @ParameterizedTest
  @CsvSource({"date,execution_date,1", "date,execution_date,7", "created_at,file_date,1"})
  void weeklyOrdersLoadBesideTheDayOnWhichTheyWereGiven(String given, String paid, int days)
      throws IOException {
    for (int week = 0; week < 3; week++) {
      LocalDate monday = START.plusWeeks(week);
      String orders = rows(0, 8, row -> ",2027-01-1%d,%s,R%1$d".formatted(row, monday));
      String others =
          rows(
              100 + 100 * week,
              200 + 100 * week,
              row -> ",%s,%1$s,R%d".formatted(monday.plusDays(row % days), row));
      load(write("a.csv", ",%s,%s,ref".formatted(given, paid), orders + others));
      assertSaved(108 * (week + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void ordersThatArePendingAtEachMonthsEndAreNeverLeftOut(int others) throws IOException {
    for (int month = 1; month <= 4; month++) {
      String first = ",2027-0%d-01,R".formatted(month);
      String booked = month == 1 ? "" : rows(0, 30, row -> first + row);
      String day = ",2027-0%d-15,R".formatted(month);
      String rest = rows(1000 * month, 1000 * month + others, row -> day + row);
      String pending = rows(0, 30, row -> ",,R" + row);
      long before = (month - 1L) * (30 + others);
      try {
        load(write(month + ".csv", ",booking_date,ref", booked + rest + pending));
      } catch (Failure refusal) {
        assertSaved(before);
        addAsNew(write(month + ".csv", ",booking_date,ref", rest + pending));
      }
      assertSaved(before + 30 + others);
    }
  }

  @Test
  void ordersThatWereJustSetUpPayAgain() throws IOException {
    String columns = ",date,created_at,ref";
    for (int day = 1; day <= 15; day += 7) {
      String date = ",2027-03-%02d".formatted(day);
      String orders = rows(0, 5, row -> date + ",2027-02-27 10:0%d:07,R%1$d".formatted(row));
      String others = rows(100 * day, 100 * day + 100, row -> date + date + ",R" + row);
      load(write("a.csv", columns, orders + others));
    }
    assertSaved(315);
  }

  @Test
  @KnownBug("an export's own date under an unknown name passes for that of standing orders")
  void anExportsOnlyDateDoublesNothing() throws IOException {
    Function<Payment, String> more = row -> row.reference + "," + row.exported;
    load(export("reference,business_date", 0, 7, 0, more));
    Path next = export("reference,business_date", 0, 14, 0, more);
    assertThrows(Failure.class, () -> load(next));
  }

  @ParameterizedTest
  @CsvSource({"transaction_id,3", "transaction_id,0", "reference,0"})
  void pendingRowsAreKnownWhenTheyAreBooked(String column, int orders) throws IOException {
    for (int to = 3; to < 9; to++) {
      load(
          export(
              "booking_date," + column,
              to - 3,
              to,
              orders,
              row -> row.dayUnlessPending() + "," + row.id));
      assertSaved(to * A_DAY);
    }
  }

  @Test
  void aPendingOrderIsNotTakenForAPaymentThatHasRolledOut() throws IOException {
    Function<Payment, String> more = row -> row.dayUnlessPending() + "," + row.reference;
    load(export("booking_date,reference", 0, 3, 3, more));
    for (int to = 4; to < 10; to++) {
      Path next = export("booking_date,reference", to - 3, to, 3, more);
      refuseEvenIfResumed(next, Doubts.WAYS_ON_FOR_OTHER_DAYS);
      addAsNew(next);
      assertSaved(to * A_DAY);
    }
  }

  @Test
  void norIsOneWithNoReference() throws IOException {
    load(export("booking_date", 0, 3, 3, Payment::dayUnlessPending));
    Path next = export("booking_date", 1, 4, 3, Payment::dayUnlessPending);
    refuseEvenIfResumed(next, Doubts.WAYS_ON_FOR_OTHER_DAYS);
    addAsNew(next);
    assertSaved(4 * A_DAY);
  }

  @Test
  void pendingOrdersLoadInAGrowingExport() throws IOException {
    for (int to = 3; to < 15; to++) {
      load(
          export(
              "booking_date,reference",
              0,
              to,
              3,
              row -> row.dayUnlessPending() + "," + row.reference));
      assertSaved(to * A_DAY);
    }
  }

  private static Function<Payment, String> unread(String name) {
    return row ->
        (name.equals("timestamp")
                ? row.time.toEpochSecond(ZoneOffset.UTC)
                : row.time.format(DateTimeFormatter.ofPattern("yyMMdd")))
            + ","
            + row.reference;
  }

  @ParameterizedTest
  @ValueSource(strings = {"Buchungstag", "timestamp"})
  void anOrderIsNotLeftOutAgainstADateThatCannotBeRead(String name) throws IOException {
    load(export(name + ",reference", 0, 3, 3, unread(name)));
    Path next = export(name + ",reference", 1, 4, 3, unread(name));
    refuseEvenIfResumed(next, Doubts.WAYS_ON_FOR_OTHER_DAYS);
    addAsNew(next);
    assertSaved(4 * A_DAY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Buchungstag", "timestamp"})
  void aGrowingExportNeedsNoDateThatCanBeRead(String name) throws IOException {
    for (int to = 12; to < 16; to++) {
      load(export(name + ",reference", 0, to, 3, unread(name)));
      assertSaved(to * A_DAY);
    }
  }

  @Test
  void aColumnThatChangesInManyUndatedRowsIsResumed() throws IOException {
    Function<Payment, String> more = row -> row.reference + "," + row.dayUnlessPending().isEmpty();
    load(export("reference,held", 0, 4, 0, more));
    resume(export("reference,held", 1, 5, 0, more));
    assertSaved(5 * A_DAY);
  }

  @Test
  @KnownBug("with no date at all, an order's next payment passes for one that has rolled out")
  void anOrderIsNotLeftOutOfARollingExportWithOnlyReferences() throws IOException {
    load(export("reference", 0, 3, 3, Payment::reference));
    Path next = export("reference", 1, 4, 3, Payment::reference);
    assertThrows(Failure.class, () -> load(next));
  }
}
