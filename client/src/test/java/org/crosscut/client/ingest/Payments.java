package org.crosscut.client.ingest;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The true payments of two banks, night by night, and how a system with some habits writes them.
 */
final class Payments {
  private static final LocalDate START = LocalDate.of(2026, 2, 25);

  /** Which further columns tell of a payment. */
  enum Naming {
    IDS(",booking_date,transaction_id"),
    /** The same, but a saved payment is sometimes corrected, with nothing to say so. */
    IDS_CORRECTED(",booking_date,transaction_id"),
    IDS_UNDATED(",transaction_id"),
    IDS_BY_DAY(",booking_date,transaction_id"),
    /** Payments begin as pending, and may be corrected or cancelled. */
    VERSIONS(",booking_date,transaction_id,version,status"),
    /** Every insert, update and delete has a row. */
    CHANGES(",booking_date,transaction_id,version,__op"),
    DAYS(",booking_date"),
    PLAIN("");

    final String columns;

    Naming(String columns) {
      this.columns = columns;
    }

    boolean hasIds() {
      return columns.contains("_id");
    }

    boolean hasVersions() {
      return columns.contains("version");
    }
  }

  /** Which rows a night's file has. */
  enum Reach {
    GROWING,
    /** What has changed in three nights. */
    ROLLING,
    NIGHTLY,
    /** The night's, and the last of the night before. */
    BOUNDARY
  }

  /** A payment as it stood after one change. It is itself by its number, whatever it says. */
  record Fact(
      int number,
      int id,
      int version,
      int night,
      int day,
      int payerBank,
      String payer,
      int payeeBank,
      String payee,
      int cents,
      boolean paid) {
    boolean isAt(int bank) {
      return payerBank == bank || payeeBank == bank;
    }

    String pair() {
      return String.join(",", payer, LocalBanks.NAMES.get(payeeBank), payee);
    }

    BigDecimal amount() {
      return BigDecimal.valueOf(cents, 2);
    }

    Fact next(int tonight, int newDay, String newPayee, int newCents, boolean isPaid) {
      return new Fact(
          number,
          id,
          version + 1,
          tonight,
          newDay,
          payerBank,
          payer,
          payeeBank,
          newPayee,
          newCents,
          isPaid);
    }
  }

  /** Every change, in order. */
  final List<Fact> changes = new ArrayList<>();

  private final Naming naming;
  private final SplittableRandom random;
  private final int size;

  /** Long ids make a night's rows fill several batches. */
  private final String padding;

  private final List<Fact> latest = new ArrayList<>();
  private final Map<Integer, Integer> lastIdByDay = new HashMap<>();
  private int night = -1;

  Payments(Naming naming, boolean large, SplittableRandom random) {
    this.naming = naming;
    this.random = random;
    size = large ? 9000 : 20;
    padding = large ? "x".repeat(110) : "";
  }

  /** Lets a day pass. */
  void nextNight() {
    night++;
    for (int left = latest.isEmpty() ? 0 : size / 4; left > 0; left--) {
      change(latest.get(latest.size() - 1 - random.nextInt(Math.min(latest.size(), 3 * size))));
    }
    for (int left = random.nextInt(size / 2, 3 * size / 2); left > 0; left--) {
      int day = night > 0 && random.nextInt(15) == 0 ? night - 1 : night;
      int payerBank = random.nextInt(2);
      int payeeBank = random.nextInt(2);
      String payer = padding + "p" + random.nextInt(9);
      String payee = padding + "q" + latest.size();
      int cents = random.nextInt(100, 90_000);
      add(day, payerBank, payer, payeeBank, payee, cents);
      switch (random.nextInt(15)) {
        case 0 -> add(day, payerBank, payer, payeeBank, payee, cents);
        case 1 -> add(day, payerBank, payer, payeeBank, payee, -cents / 2);
        default -> {}
      }
      if (left == 6) add(night, 0, "tenant", 1, "landlord", 50_000);
      if (left == 9 && night % 3 == 0) add(night, 1, "member", 1, "club", 1500);
    }
  }

  /** The rows of tonight's file, in their order of change. */
  List<Fact> export(Reach reach) {
    List<Fact> rows = naming == Naming.CHANGES ? changes : latest;
    int since =
        switch (reach) {
          case GROWING -> 0;
          case ROLLING -> night - 2;
          case NIGHTLY, BOUNDARY -> night;
        };
    List<Fact> chosen = new ArrayList<>(rows.stream().filter(row -> row.night >= since).toList());
    if (reach == Reach.BOUNDARY && night > 0) {
      chosen.addFirst(rows.reversed().stream().filter(row -> row.night < night).findFirst().get());
    }
    return chosen;
  }

  /** Oldest first, newest first or shuffled. */
  List<Fact> sorted(List<Fact> rows, int order) {
    List<Fact> copy = new ArrayList<>(order == 1 ? rows.reversed() : rows);
    if (order == 2) Collections.shuffle(copy, random);
    return copy;
  }

  String text(List<Fact> rows) {
    return rows.stream().map(this::line).collect(Collectors.joining("\n"));
  }

  String line(Fact row) {
    String five =
        String.join(
            ",",
            LocalBanks.NAMES.get(row.payerBank),
            row.payer,
            row.pair().split(",", 2)[1],
            row.amount().toString());
    String dated = five + "," + START.plusDays(row.day);
    String versioned = dated + ",T" + row.id + "," + row.version;
    return switch (naming) {
      case PLAIN -> five;
      case DAYS -> dated;
      case IDS_UNDATED -> five + ",T" + row.id;
      case IDS, IDS_CORRECTED, IDS_BY_DAY -> dated + ",T" + row.id;
      case VERSIONS ->
          versioned + (row.paid ? ",settled" : row.version == 1 ? ",pending" : ",void");
      case CHANGES -> versioned + (!row.paid ? ",d" : row.version == 1 ? ",c" : ",u");
    };
  }

  private void add(int day, int payerBank, String payer, int payeeBank, String payee, int cents) {
    int number = latest.size();
    int id = naming == Naming.IDS_BY_DAY ? lastIdByDay.merge(day, 1, Integer::sum) : number;
    boolean paid = naming != Naming.VERSIONS || random.nextInt(5) > 0;
    latest.add(
        new Fact(number, id, 1, night, day, payerBank, payer, payeeBank, payee, cents, paid));
    changes.add(latest.getLast());
  }

  private void change(Fact old) {
    boolean changes =
        naming.hasVersions() || (naming == Naming.IDS_CORRECTED && random.nextInt(size) == 0);
    if (!changes || (naming == Naming.CHANGES && !old.paid)) return;
    Fact fact =
        switch (random.nextInt(naming.hasVersions() ? 5 : 3)) {
          case 0 -> old.next(night, old.day + 1, old.payee, old.cents, true);
          case 1 -> old.next(night, old.day, old.payee + "r", old.cents, true);
          case 2 ->
              old.next(night, old.day, old.payee, old.cents + Integer.signum(old.cents), true);
          case 3 -> old.next(night, old.day, old.payee, old.cents, true);
          default -> old.next(night, old.day, old.payee, old.cents, false);
        };
    latest.set(old.number, fact);
    this.changes.add(fact);
  }
}
