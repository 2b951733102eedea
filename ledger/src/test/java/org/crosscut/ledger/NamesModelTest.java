package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random repeats, corrections and versions, in batches and an overlapping stream, against a map of
 * names. A second voter replays the log from checkpoints, and must answer alike.
 */
class NamesModelTest {
  private static final String HEADER =
      Replica.HEADER.strip() + ",booking_date,transaction_id,version,status\n";
  private static final int STEPS = 150;
  private static final int NONE = -1;

  private record Row(
      String fromBank,
      int from,
      String toBank,
      int to,
      int amount,
      int day,
      int id,
      int version,
      boolean payment) {

    String name() {
      return name(amount < 0);
    }

    String name(boolean minus) {
      return fromBank + " " + minus + " " + id;
    }

    boolean weighs() {
      return payment && amount != 0;
    }

    boolean isOlderThan(Row known) {
      return version != NONE && version < known.version;
    }

    boolean corrects(Row known, boolean correct) {
      return !isOlderThan(known) && (version > known.version || correct);
    }

    String five() {
      return "%s,%d,%s,%d,%d".formatted(fromBank, from, toBank, to, amount);
    }

    String csv() {
      return "%s,%s,T%d,%s,%s\n"
          .formatted(
              five(),
              day == NONE ? "" : "2027-03-0" + (day + 1),
              id,
              version == NONE ? "" : version,
              payment ? "booked" : "failed");
    }

    boolean says(Row other) {
      return payment == other.payment
          && (!payment
              || (five().equals(other.five())
                  && (day == other.day || day == NONE || other.day == NONE)));
    }

    Row with(int newDay, int newVersion) {
      return new Row(fromBank, from, toBank, to, amount, newDay, id, newVersion, payment);
    }
  }

  private final List<Row> sent = new ArrayList<>();
  private final List<Row> stream = new ArrayList<>();
  private final Set<Integer> offsets = new HashSet<>();
  private Map<String, Row> kept = Map.of();
  private int refused;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void theLedgerHoldsExactlyWhatTheModelDoes(int seed, @TempDir Path folder) throws IOException {
    Random random = new Random(seed);
    try (Replica bank = new Replica(folder.resolve("leader"), 8 << seed);
        Replica follower = new Replica(folder.resolve("follower"), 32);
        Replica clean = new Replica(folder.resolve("clean"), 1024)) {
      Runnable follow =
          () ->
              assertArrayEquals(
                  bank.lastReply, follower.ledger.apply(bank.position, bank.entries.getLast()));
      bank.intake.note("the guards begin");
      follow.run();
      for (int step = 0; step < STEPS; step++) {
        send(bank, random);
        follow.run();
        bank.nowMillis += random.nextLong(Window.DAY_MILLIS / 8);
        if (random.nextInt(25) == 0) bank.restart();
        if (random.nextInt(25) == 0) follower.restart();
        if (random.nextInt(10) == 0) assertEquals(edges(), bank.graph());
      }
      follower.position = bank.position;
      assertEquals(edges(), follower.graph());
      assertEquals(kept.size(), bank.ledger.nameCount());
      clean.add(kept.values().stream().filter(Row::payment).map(Row::five).toArray(String[]::new));
      assertEquals(clean.dealings(), bank.dealings());
      Snapshot expected = clean.cut(Long.MAX_VALUE, 0);
      Snapshot cut = bank.cut(Long.MAX_VALUE, 0);
      assertEquals(expected.transfers(), cut.transfers());
      assertEquals(0, expected.amount().compareTo(cut.amount()));
      assertEquals(Replica.mirrors(expected), Replica.mirrors(cut));
      assertTrue(refused > 5 && refused < STEPS / 2, refused + " were refused");
    }
  }

  private void send(Replica bank, Random random) {
    boolean streamed = random.nextInt(3) == 0;
    boolean correct = random.nextBoolean();
    int count = random.nextInt(1, 12);
    int first = Math.max(0, stream.size() - random.nextInt(8));
    while (streamed && stream.size() < first + count) stream.add(draw(random));
    List<Row> rows =
        streamed
            ? stream.subList(first, first + count)
            : IntStream.range(0, count).mapToObj(_ -> draw(random)).toList();
    byte[] csv = (HEADER + rows.stream().map(Row::csv).collect(joining())).getBytes(UTF_8);
    Map<String, String> headers = new HashMap<>(Map.of("Correct", "" + correct));
    if (streamed) headers.put("Load", "s " + first + " " + (first + count - 1));
    Terms terms = Terms.of(headers);
    Map<String, Row> after = new HashMap<>(kept);
    for (int at = 0; at < count; at++) {
      Row row = rows.get(at);
      if (streamed && offsets.contains(first + at)) continue;

      if (!apply(row, correct, after)) {
        assertRefused(bank, csv, terms, Refusal.CONFLICT, at);
        refused++;
        return;
      }
    }
    Receipt preview = bank.intake.preview(csv, Terms.of(headers), false).receipt();
    Receipt receipt = bank.intake.submit("key " + bank.position, csv, Terms.of(headers));
    if (!receipt.replayed()) assertEquals(Replica.counts(preview), Replica.counts(receipt));
    assertEquals(count, receipt.changes() + receipt.repeated() + receipt.skipped());
    if (streamed) IntStream.range(first, first + count).forEach(offsets::add);
    kept = after;
  }

  /** By the dry run and by the log, which saves nothing. */
  private static void assertRefused(Replica bank, byte[] csv, Terms terms, String cause, int row) {
    Watermark before = bank.ledger.watermark();
    Refusal logged =
        assertThrows(Refused.class, () -> bank.intake.submit("k", csv, terms)).refusal();
    assertEquals(cause + " " + (row + 2), logged.cause() + " " + logged.line());
    assertEquals(
        logged,
        assertThrows(Refused.class, () -> bank.intake.preview(csv, terms, false)).refusal());
    assertEquals(before, bank.ledger.watermark());
  }

  /** The rules for one row. False if it refuses its batch. */
  private static boolean apply(Row row, boolean correct, Map<String, Row> names) {
    String name = row.name();
    Row reversal = row.amount == 0 ? names.get(row.name(true)) : null;
    if (reversal != null && !names.containsKey(name)) {
      boolean ordered = row.corrects(reversal, correct) || row.isOlderThan(reversal);
      if (reversal.payment ? ordered || reversal.amount == 0 : !row.payment) name = row.name(true);
    } else if (reversal != null && reversal.weighs() && names.getOrDefault(name, row).weighs()) {
      if (row.corrects(reversal, correct) && row.fromBank.equals("a")) return false;
    }
    Row known = names.get(name);
    if (known == null) {

      if (row.payment || row.version != NONE) names.put(name, row);
      return true;
    }
    int highest = Math.max(known.version, row.version);
    boolean corrects = row.corrects(known, correct);
    if (row.says(known)) {
      boolean dates = corrects && row.payment && known.day == NONE;
      names.put(name, known.with(dates ? row.day : known.day, highest));
    } else if (!row.isOlderThan(known)) {
      if (!corrects) return !row.fromBank.equals("a");

      names.put(name, row.with(row.day == NONE ? known.day : row.day, highest));
    }
    return true;
  }

  /** A new row, an earlier one again, or other content under one of the latest ids. */
  private Row draw(Random random) {
    int kind = sent.isEmpty() ? 0 : random.nextInt(10);
    int earlier = Math.max(0, sent.size() - 1 - random.nextInt(30));
    if (kind > 7) return sent.get(earlier);
    boolean revises = kind > 4;
    String payer =
        revises
            ? sent.get(earlier).fromBank
            : Replica.BANKS.get(Math.max(0, random.nextInt(-3, 3)));
    sent.add(
        new Row(
            payer,
            random.nextInt(4),
            payer.equals("a") ? Replica.BANKS.get(random.nextInt(3)) : "a",
            random.nextInt(4),
            random.nextInt(-2, 9),
            random.nextInt(NONE, 3),
            revises ? sent.get(earlier).id : sent.size(),
            random.nextBoolean() ? NONE : random.nextInt(4),
            random.nextInt(6) > 0));
    return sent.getLast();
  }

  private Map<String, Float> edges() {
    Map<String, Float> edges = new TreeMap<>();
    for (Row row : kept.values()) {
      if (row.payment
          && row.fromBank.equals("a")
          && !(row.toBank.equals("a") && row.from == row.to)) {
        edges.merge(
            Replica.pair("" + row.from, row.toBank, "" + row.to), (float) row.amount, Float::sum);
      }
    }
    edges.values().removeIf(sum -> sum <= 0);
    return edges;
  }
}
