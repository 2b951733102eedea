package org.crosscut.client.ingest;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.client.input.PlainLines;

/** The true transfers of two banks, and how a program with certain habits exports them. */
final class Exports {
  private static final LocalDate START = LocalDate.of(2027, 1, 7);

  /** Which rows a night's file has. */
  enum Reach {
    GROWING,
    ROLLING,
    NIGHTLY,
    /** The night's, and the last of the night before. */
    BOUNDARY,
    /** Every other night, the last three days. The second has only orders, and a month ends. */
    WEEKENDS
  }

  /** Which further columns tell of a transfer. */
  enum Columns {
    DAY_AND_REFERENCE,
    DAY,
    TIME,
    REFERENCE,
    NONE,
    /** A reference that each payment of a standing order repeats. */
    DAY_AND_MANDATE;

    boolean hasDaysAndReferences() {
      return this == DAY_AND_REFERENCE || this == DAY_AND_MANDATE;
    }

    boolean hasDates() {
      return this != REFERENCE && this != NONE;
    }
  }

  enum Order {
    OLDEST_FIRST,
    NEWEST_FIRST,
    SHUFFLED
  }

  /** It is itself, whatever its fields. */
  static final class Payment {
    final String ends;
    final int cents;
    final int reference;
    final int night;
    final int second;
    int day;
    boolean settled;

    Payment(String ends, int cents, int reference, int night, int day, int second) {
      this.ends = ends;
      this.cents = cents;
      this.reference = reference;
      this.night = night;
      this.day = day;
      this.second = second;
    }

    boolean isOrder() {
      return !ends.contains(",q");
    }

    boolean isAt(int bank) {
      String name = LocalBanks.NAMES.get(bank);
      return ends.startsWith(name) || ends.contains("," + name + ",");
    }
  }

  final Reach reach;
  final Columns columns;
  final boolean samePath;
  final boolean inDollars;
  private final SplittableRandom random;
  private final Order order;
  private final boolean ownColumns;
  private final DateTimeFormatter dates;
  private final List<Payment> truth = new ArrayList<>();
  private int night = -1;

  Exports(Reach reach, Columns columns, SplittableRandom random) {
    this.reach = reach;
    this.columns = columns;
    this.random = random;
    order = Order.values()[random.nextInt(Order.values().length)];
    samePath = random.nextBoolean();
    inDollars = random.nextInt(3) == 0;
    ownColumns = random.nextBoolean();
    List<String> forms =
        reach == Reach.WEEKENDS
            ? List.of("dd/MM/yyyy", "M/d/yyyy")
            : List.of("yyyy-MM-dd", "dd.MM.yyyy", "M/d/yyyy");
    dates = DateTimeFormatter.ofPattern(forms.get(random.nextInt(forms.size())));
  }

  /** Lets a day pass, and returns the rows of its export. */
  List<Payment> nextNight() {
    night++;
    List<Payment> before = List.copyOf(truth);
    if (reach == Reach.WEEKENDS && night > 0) {
      add("a,tenant,b,landlord", 50_000, night);
      night++;
    }
    before.forEach(payment -> payment.settled |= random.nextBoolean());
    for (int left = random.nextInt(12, 30); left > 0; left--) {
      String ends =
          "%s,p%d,%s,q%d".formatted(anyBank(), random.nextInt(9), anyBank(), truth.size());
      int cents = random.nextInt(100, 90_000);
      boolean late = night > 0 && random.nextInt(15) == 0;
      add(ends, cents, late ? night - 1 : night);
      if (random.nextInt(15) == 0) {
        add(ends, cents, night);
      }
      if (left == 6) {
        add("a,tenant,b,landlord", 50_000, night);
      }
      if (left == 9 && night % 7 == 0) {
        add("b,member,b,club", 1500, night);
      }
      if (left == 9 && night % 3 == 0 && columns == Columns.DAY_AND_MANDATE) {
        add("a,saver,a,fund", 2500, night);
      }
    }
    boolean showsAMove = columns == Columns.DAY_AND_REFERENCE || reach == Reach.GROWING;
    if (night > 0 && showsAMove && random.nextInt(6) == 0) {
      Payment corrected = before.get(before.size() - 1 - random.nextInt(10));
      corrected.day = corrected.day == night - 1 ? night : night - 1;
    }
    int first =
        switch (reach) {
          case GROWING -> 0;
          case ROLLING, WEEKENDS ->
              (int) truth.stream().filter(payment -> payment.night < night - 2).count();
          case NIGHTLY -> before.size();
          case BOUNDARY -> Math.max(0, before.size() - 1);
        };
    List<Payment> rows = new ArrayList<>(truth.subList(first, truth.size()));
    if (order == Order.SHUFFLED) {
      Collections.shuffle(rows, random);
    }
    return order == Order.NEWEST_FIRST ? rows.reversed() : rows;
  }

  String text(List<Payment> rows) {
    StringBuilder text = new StringBuilder(ownColumns ? "line,report_date," : "");
    text.append(PlainLines.HEADER).append(inDollars ? ",currency" : "");
    text.append(
        switch (columns) {
          case DAY_AND_REFERENCE -> ",date,status,id\n";
          case DAY, TIME -> ",booked,status\n";
          case REFERENCE -> ",reference,status\n";
          case NONE -> "\n";
          case DAY_AND_MANDATE -> ",date,status,reference\n";
        });
    int line = 0;
    for (Payment row : rows) {
      text.append(ownColumns ? ++line + "," + date(night + 1) + "," : "").append(row.ends);
      text.append(",%d.%02d".formatted(row.cents / 100, row.cents % 100))
          .append(inDollars ? ",USD" : "");
      String status = row.settled ? ",SETTLED" : ",PENDING";
      String time =
          " %02d:%02d:%02d".formatted(row.second / 3600, row.second / 60 % 60, row.second % 60);
      text.append(
          switch (columns) {
            case DAY_AND_REFERENCE -> "," + date(row.day) + status + ",T" + row.reference;
            case DAY -> "," + date(row.day) + status;
            case TIME -> "," + date(row.day) + time + status;
            case REFERENCE -> "," + row.reference + status;
            case NONE -> "";
            case DAY_AND_MANDATE ->
                "," + date(row.day) + status + (row.isOrder() ? ",SO1" : ",T" + row.reference);
          });
      text.append('\n');
    }
    return text.toString();
  }

  private void add(String ends, int cents, int day) {
    truth.add(new Payment(ends, cents, 7000 + truth.size(), night, day, random.nextInt(1, 86_400)));
  }

  private String anyBank() {
    return LocalBanks.NAMES.get(random.nextInt(2));
  }

  private String date(int day) {
    return dates.format(START.plusDays(reach == Reach.WEEKENDS ? day + 21 : day));
  }
}
