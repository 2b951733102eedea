package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * A nightly job with drawn habits and options. Its files have standing orders, which are often all
 * that b pays, and payments with x, which is no member, and with c, which joins and leaves. Its
 * operator follows each refusal's advice, and runs a load that has begun again with any option.
 * Loads are killed, and a window erases dated rows and has their names forgotten. A {@link Feeder}
 * may send its nights in place of files.
 */
final class JobStory extends Loading {
  private static final int NIGHTS = 7;
  private static final LocalDate FIRST_DAY = LocalDate.of(2027, 3, 1);

  /** Long enough for a story to outlast the three days for which names are kept. */
  private static final Duration NIGHT = Duration.ofHours(36);

  private static final List<String> WORDS = List.of("", "--resume", "--as-new");

  enum Columns {
    PLAIN,
    /** Two nights' files share a booking day. */
    DAYS,
    IDS
  }

  enum LoadIds {
    NONE,
    NIGHTLY,
    CONSTANT
  }

  private record Payment(int number, int night, String ends, int amount) {
    LocalDate day() {
      return FIRST_DAY.plusDays(night / 2 * 3L);
    }
  }

  private record Export(int night, List<Payment> rows) {}

  private final Columns columns;
  private final LoadIds loadIds;
  private final boolean grows;
  private final SplittableRandom random;

  /** What is true of the rows that a file has in common with earlier ones. */
  private final String trueWord;

  private final String usualWord;
  private final List<Payment> payments = new ArrayList<>();
  private final List<Export> exports = new ArrayList<>();
  private final Set<Payment> held = new HashSet<>();

  /** Beside the usual ones, for files. */
  String options = "";

  private @Nullable Feeder feeder;

  JobStory(
      Columns columns, LoadIds loadIds, boolean grows, boolean saysSo, SplittableRandom random) {
    this.columns = columns;
    this.loadIds = loadIds;
    this.grows = grows;
    this.random = random;
    trueWord = grows ? "--resume" : "--as-new";
    // By itself, a new load id says that an undated file's rows are further transfers.
    usualWord =
        saysSo || (grows && columns == Columns.PLAIN && loadIds == LoadIds.NIGHTLY) ? trueWord : "";
  }

  void runAsFeed(boolean withOffsets) {
    feeder = new Feeder(banks, header(), "{\"outsiders\": true}", withOffsets, random.split());
    run();
  }

  void run() {
    banks.windowDays = columns == Columns.PLAIN ? 0 : List.of(0, 2, 5).get(random.nextInt(3));
    int joins = random.nextInt(1, NIGHTS + 2);
    for (int night = 0; night < NIGHTS; night++) {
      if (night == joins || night == joins + 3) {
        changeMembers(night == joins);
      }
      Export tonight = nextExport();
      int failing = random.nextInt(5);
      if (failing < 2) {
        interrupted(tonight, failing);
      } else if (failing == 2) {
        killed(tonight);
      } else {
        finish(tonight, usualWord);
      }
      if (random.nextBoolean()) {
        finish(exports.get(random.nextInt(exports.size())), random.nextBoolean() ? "" : usualWord);
      }
      check();
      banks.passNight(NIGHT);
    }
  }

  /** As the runbook has it, the earlier files are loaded again once a bank has joined. */
  private void changeMembers(boolean joins) {
    steps.append(joins ? " join" : " leave");
    banks.seatThird(joins);
    exports.forEach(export -> finish(export, usualWord));
    check();
    if (joins && (feeder == null || feeder.mayStartAgain())) {
      assertEquals(
          sum(ends -> ends.equals("a,p,c,q")),
          banks.pairs(0).getOrDefault("p,c,q", BigDecimal.ZERO).longValueExact());
    }
  }

  /** One bank saves nothing. The load is run again at once, or after the next night's. */
  private void interrupted(Export export, int failing) {
    steps.append(" down").append(failing);
    banks.ignoreBatchesAt(failing);
    submit(export, usualWord);
    banks.ignoreBatchesAt(-1);
    // With a day's only other rows missing, the next file of that day would pass for a grown one.
    if ((grows || columns != Columns.DAYS) && random.nextBoolean()) {
      finish(nextExport(), usualWord);
      finish(export, usualWord);
    } else {
      finish(export, failing == 1 ? WORDS.get(random.nextInt(WORDS.size())) : usualWord);
    }
  }

  /** Once or twice, and the load is then run to its end. */
  private void killed(Export export) {
    for (int kills = random.nextInt(1, 3); kills > 0; kills--) {
      steps.append(" kill");
      banks.killLoads(random.nextLong() | 1);
      submit(export, usualWord);
    }
    banks.killLoads(0);
    finish(export, random.nextBoolean() ? "" : usualWord);
  }

  private void finish(Export export, String word) {
    submit(export, word);
    held.addAll(export.rows);
  }

  private void submit(Export export, String word) {
    steps.append(" file").append(export.night).append(word);
    if (feeder != null) {
      feeder.send(export.night, export.rows.stream().map(this::line).toList());
      return;
    }
    List<Watermark> before = marks();
    try {
      send(export, word);
    } catch (Failure refusal) {
      steps.append(trueWord);
      String message = String.valueOf(refusal.getMessage());
      boolean mayDoubt =
          columns != Columns.IDS || (banks.windowDays > 0 && message.contains("forgotten"));
      assertTrue(mayDoubt && word.isEmpty() && message.contains(trueWord), message);
      assertEquals(before, marks(), message);
      send(export, trueWord);
    }
  }

  private void send(Export export, String word) {
    List<String> lines = new ArrayList<>(export.rows.stream().map(this::line).toList());
    Collections.shuffle(lines, random);
    String loadId =
        List.of("", " --load-id night" + export.night, " --load-id job").get(loadIds.ordinal());
    load(
        file(header(), lines.toArray(String[]::new)),
        "--outsiders" + options + loadId + " " + word);
  }

  private String header() {
    return List.of("", ",booking_date", WITH_IDS).get(columns.ordinal());
  }

  private String line(Payment row) {
    String day = "," + row.day();
    return row.ends
        + ","
        + row.amount
        + List.of("", day, day + ",T" + row.number).get(columns.ordinal());
  }

  private Export nextExport() {
    int night = exports.size();
    int first = payments.size();
    pay("a,p,a,q", 1000 + first);
    for (String ends : List.of("b,p,b,q", "b,p,a,q", "a,p,x,s", "x,p,a,r", "b,p,x,q", "a,p,c,q")) {
      for (int copies = random.nextInt(3); copies > 0; copies--) {
        pay(ends, 7);
      }
      if (night == 0 || random.nextInt(8) == 0) {
        pay(ends, 1000 + payments.size());
      }
    }
    exports.add(
        new Export(night, List.copyOf(payments.subList(grows ? 0 : first, payments.size()))));
    return exports.getLast();
  }

  private void pay(String ends, int amount) {
    payments.add(new Payment(payments.size(), exports.size(), ends, amount));
  }

  private void check() {
    assertEquals(
        Stream.of("a", "b", "x").map(bank -> sum(ends -> ends.startsWith(bank))).toList(),
        sums(),
        "what a, b and x have paid");
  }

  private long sum(Predicate<String> ends) {
    return held.stream()
        .filter(row -> ends.test(row.ends))
        .filter(row ->
            banks.windowDays == 0 || !row.day().isBefore(banks.today().minusDays(banks.windowDays)))
        .mapToLong(Payment::amount)
        .sum();
  }

  private List<Watermark> marks() {
    return List.of(banks.ledger(0).watermark(), banks.ledger(1).watermark());
  }

  private List<Long> sums() {
    return Stream.of(banks.paid(0), banks.paid(1), banks.outside(0, true))
        .map(BigDecimal::longValueExact)
        .toList();
  }
}
