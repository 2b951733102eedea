package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.crosscut.client.Failure;

/**
 * The changes of one table with a status and no versions. Payments may be pending at first, and are
 * then corrected, cancelled or deleted. Each payer's bank numbers its own, and many look alike.
 */
final class TableStory extends Loading {
  private static final String COLUMNS = WITH_IDS + ",status,__op";
  private static final int NIGHTS = 6;
  private static final List<String> PAYERS = List.of("a,p", "a,r", "b,p", "x,s", "y,t");

  private record Row(String payer, int amount, int day, int id, String status) {
    String line(String op) {
      return "%s,a,shop,%d,2027-03-0%d,%d,%s,%s".formatted(payer, amount, day + 1, id, status, op);
    }
  }

  private final String scope;
  private final SplittableRandom history;
  private final SplittableRandom habits;
  private final List<Row> table = new ArrayList<>();
  private final List<List<String>> nights = new ArrayList<>();
  private final Map<String, Integer> lastIds = new HashMap<>();

  /**
   * @param scope that of its ids: "day", "account" or ""
   */
  TableStory(String scope, int seed) {
    this.scope = scope;
    history = new SplittableRandom(seed);
    habits = history.split();
  }

  /** Loads are killed, and earlier files come again. */
  void asFiles() {
    tell(night -> {
      banks.killLoads(habits.nextBoolean() ? habits.nextLong() : 0);
      loadNight(night, "");
      banks.killLoads(0);
      loadNight(night, "");
      int earlier = habits.nextInt(night + 1);
      try {
        loadNight(earlier, "");
      } catch (Failure refusal) {
        String message = String.valueOf(refusal.getMessage());
        assertTrue(earlier < night && message.contains("--resume"), message);
        check();
        loadNight(earlier, " --resume");
      }
    });
  }

  /** A file cannot know that an earlier one had a row as pending, and may ask about its booking. */
  private void loadNight(int night, String word) {
    steps.append(" file").append(night).append(word);
    Path file = file(COLUMNS, nights.get(night).toArray(String[]::new));
    String options = "--outsiders" + (scope.isEmpty() ? "" : " --id-scope " + scope);
    try {
      load(file, options + word);
    } catch (Failure refusal) {
      if (!String.valueOf(refusal.getMessage()).matches(".*stands beside it.*--as-new.*"))
        throw refusal;
      steps.append(" --as-new");
      load(file, options + " --as-new");
    }
  }

  void asFeed(boolean withOffsets) {
    String profile =
        "{\"outsiders\": true, \"id_scope\": [%s]}"
            .formatted(scope.isEmpty() ? "" : '"' + scope + '"');
    Feeder feeder = new Feeder(banks, COLUMNS, profile, withOffsets, habits);
    tell(night -> {
      feeder.send(night, nights.get(night));
      int earlier = habits.nextInt(night + 1);
      feeder.send(earlier, nights.get(earlier));
    });
  }

  private void tell(IntConsumer send) {
    for (int night = 0; night < NIGHTS; night++) {
      List<String> changes = new ArrayList<>();
      for (int left = 40; left > 0; left--) {
        changes.add(table.isEmpty() || history.nextBoolean() ? insert(night) : change());
      }
      nights.add(changes);
      send.accept(night);
      check();
    }
  }

  private String insert(int day) {
    String payer = PAYERS.get(history.nextInt(PAYERS.size()));
    String counter =
        (scope.equals("account") ? payer : payer.substring(0, 1))
            + (scope.equals("day") ? day : "");
    int id = lastIds.merge(counter, 1, Integer::sum);
    table.add(
        new Row(
            payer, history.nextInt(1, 4), day, id, history.nextBoolean() ? "pending" : "booked"));
    return table.getLast().line("c");
  }

  private String change() {
    Row old = table.remove(history.nextInt(table.size()));
    if (history.nextInt(5) == 0) return old.line("d");
    String status = List.of("booked", "booked", old.status, "cancelled").get(history.nextInt(4));
    table.add(new Row(old.payer, history.nextInt(1, 4), old.day, old.id, status));
    return table.getLast().line("u");
  }

  private void check() {
    assertEquals(
        Stream.of("a.*", "b.*", "[xy].*").map(this::paidBy).toList(),
        Stream.of(banks.paid(0), banks.paid(1), banks.outside(0, true))
            .map(BigDecimal::intValueExact)
            .toList(),
        "what a, b and non-members have paid");
  }

  private int paidBy(String payers) {
    return table.stream()
        .filter(row -> row.payer.matches(payers) && row.status.equals("booked"))
        .mapToInt(Row::amount)
        .sum();
  }
}
