package org.crosscut.ledger;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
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
import java.util.stream.Stream;
import org.crosscut.ledger.Shards.Wanted;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nights in which banks join and leave, the level rises, and a window erases, while old rows keep
 * coming again. Each acknowledged payment must be in exactly one pair, mirror or total with
 * non-members, also after a replay of the whole log. {@code -Dseeds=N} runs more.
 */
class RolesModelTest {
  private static final List<String> ALL = List.of("a", "b", "c", "d", "e", "never");
  private static final String DATED = Replica.HEADER.strip() + ",booking_date";
  private static final int NIGHTS = 12;

  enum Habit {
    IDS,
    FILES,
    NAMED_LOADS,
    STREAM
  }

  private record Payment(
      int id, int version, boolean pays, int own, String bank, int other, int amount, int day) {
    String csv() {
      String here = "a,own" + own;
      String there = bank + "," + bank + other;
      return "%s,%d,%s"
          .formatted(
              pays ? here + "," + there : there + "," + here,
              Math.max(1, amount),
              DayCount.text(day));
    }

    String withId() {
      return "%s,T%d,%d,%s".formatted(csv(), id, version, amount == 0 ? "failed" : "booked");
    }

    String account() {
      return "own" + own + (pays ? " paid" : " got");
    }
  }

  private final Replica bank;
  private final Random random = new Random(0);
  private final List<Payment> versions = new ArrayList<>();
  private final Map<Integer, Payment> acknowledged = new HashMap<>();

  /** Those that have been acknowledged while their other bank was a member. */
  private final Set<Integer> withMembers = new HashSet<>();

  private final Set<Integer> left = new HashSet<>();
  private int banks = 3;
  private int window;
  private int rise;
  private int moved;

  RolesModelTest(@TempDir Path folder) {
    bank = new Replica(folder, 256);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  static Stream<Arguments> stories() {
    return IntStream.concat(
            IntStream.rangeClosed(1, Integer.getInteger("seeds", 3)), IntStream.of(16))
        .boxed()
        .flatMap(seed -> Stream.of(Habit.values()).map(habit -> Arguments.of(habit, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("stories")
  void eachPaymentCountsOnce(Habit habit, int seed) throws IOException {
    random.setSeed(7919L * seed);
    window = 3 * (seed % 3);
    // A stream's rows from before the guards have no names, and GuardsTest has their refusal.
    rise = habit == Habit.STREAM ? 0 : random.nextInt(8);
    for (int night = 0; night < NIGHTS; night++) {
      bank.mayGuard = night >= rise;
      if (night == 2 || night == 7) banks++;
      if (night == 4 || night == 9) left.add(night == 4 ? 2 : 3);
      bank.seat(ALL.subList(0, banks), left);
      for (int row = 0; row < 24; row++) versions.add(draw(habit));
      send(habit, night);
      for (int again = 0; again < 2; again++) send(habit, random.nextInt(night + 1));
      send(habit, Math.max(0, night - 1));
      if (random.nextInt(4) == 0) bank.restart();
      check();
      bank.nowMillis += Window.DAY_MILLIS;
    }
    bank.replay();
    check();
    assertTrue(moved > 0, "too tame");
  }

  private int today() {
    return (int) (bank.nowMillis / Window.DAY_MILLIS);
  }

  private boolean isMember(String name) {
    return ALL.indexOf(name) < banks && !left.contains(ALL.indexOf(name));
  }

  /** Accounts and amounts are few, so many rows are equal. An amount of 0 is no payment. */
  private Payment draw(Habit habit) {
    int at = versions.size();
    if (habit == Habit.IDS && at > 0 && random.nextInt(3) == 0) {
      Payment old = versions.get(Math.max(0, at - 1 - random.nextInt(40)));
      // Before the guards, a non-member's receipt was saved under its payer's account alone.
      boolean isFixed = !old.pays && old.id < 24 * rise;
      int other = isFixed || random.nextBoolean() ? old.other : random.nextInt(3);
      int amount = random.nextBoolean() ? old.amount : random.nextInt(4);
      return new Payment(old.id, at, old.pays, old.own, old.bank, other, amount, old.day);
    }
    String other = ALL.get(random.nextInt(1, ALL.size()));
    return new Payment(
        at, at, random.nextBoolean(), random.nextInt(2), other, 0, random.nextInt(1, 3), today());
  }

  /** Sends a night's rows. Files come from two sources that are disjoint. */
  private void send(Habit habit, int night) {
    int first = 24 * night;
    List<Payment> rows = versions.subList(first, first + 24);
    switch (habit) {
      case IDS -> {
        String csv = csv(",transaction_id,version,status", rows.stream().map(Payment::withId));
        save(
            rows,
            () -> {
              var _ =
                  random.nextBoolean()
                      ? bank.post(csv, headers(rows))
                      : bank.postFile("f" + night, csv, headers(rows));
            });
      }
      case STREAM -> {
        List<Payment> some = versions.subList(Math.max(0, first - random.nextInt(9)), first + 24);
        String place = "s %d %d".formatted(some.getFirst().id, some.getLast().id);
        save(
            some,
            () ->
                bank.post(csv("", some.stream().map(Payment::csv)), headers(some, "Load", place)));
      }
      case FILES, NAMED_LOADS -> {
        sendFile(rows.subList(0, 12), habit == Habit.NAMED_LOADS, "core", "cards");
        sendFile(rows.subList(12, 24), habit == Habit.NAMED_LOADS, "cards", "core");
      }
    }
  }

  private void sendFile(List<Payment> rows, boolean again, String source, String other) {
    Map<String, Integer> copies = new HashMap<>();
    String csv =
        csv(
            ",copy,again",
            rows.stream()
                .map(Payment::csv)
                .map(row ->
                    row + "," + copies.merge(row, 1, Integer::sum) + (again ? ",true" : ",")));
    String[] headers =
        headers(rows, "Source", source, "Profile", "{\"disjoint_from\": [\"" + other + "\"]}");
    // Before the guards no copy has a source, so only one source can be told from the other.
    if (bank.mayGuard || source.equals("core")) {
      save(rows, () -> bank.postFile("f" + rows.getFirst().id, csv, headers));
    }
  }

  private static String csv(String columns, Stream<String> rows) {
    return rows.collect(joining("\n", DATED + columns + "\n", "\n"));
  }

  private String[] headers(List<Payment> rows, String... more) {
    List<String> all = new ArrayList<>(List.of(more));
    all.addAll(List.of("Outsiders", "true"));
    if (!rows.stream().allMatch(this::isInWindow)) all.addAll(List.of("Unchecked", "skip"));
    return all.toArray(String[]::new);
  }

  private boolean isInWindow(Payment payment) {
    return window == 0 || payment.day >= today() - window;
  }

  private void save(List<Payment> rows, Runnable send) {
    try {
      send.run();
    } catch (Refused refused) {
      if (bank.mayGuard || !refused.refusal().cause().equals(Refusal.LEVEL)) throw refused;
      return;
    }
    for (Payment row : rows) {
      Payment known = acknowledged.get(row.id);
      if (known != null
          && known.version > row.version
          && (known.other != row.other || known.amount != row.amount)) continue;
      if (known == null || known.version < row.version) acknowledged.put(row.id, row);
      if (isMember(row.bank) && withMembers.add(row.id) && known != null) moved++;
    }
  }

  private void check() {
    Map<String, Integer> expected = new TreeMap<>();
    for (Payment each : acknowledged.values()) {
      if (each.amount == 0 || !isInWindow(each)) continue;
      add(
          expected,
          each.account(),
          withMembers.contains(each.id) ? each.bank : "never",
          each.amount);
    }
    long round = bank.position;
    assertEquals(expected, found(bank.cut(round, window)));
    bank.publish(round);
  }

  private Map<String, Integer> found(Snapshot cut) {
    Map<String, Integer> found = new TreeMap<>();
    Accounts accounts = cut.accounts();
    for (int shard = 0; shard < Math.min(accounts.size(), Snapshot.SHARDS); shard++) {
      for (Shards.Total pair : Shards.paidBy(cut.shard(shard), Wanted.ALL)) {
        add(
            found,
            Replica.name(accounts, pair.account()) + " paid",
            ALL.get(accounts.bank(pair.other())),
            pair.sum().amount().intValue());
      }
      for (Shards.Received income : Shards.mirroredTo(cut.mirrors(shard), Wanted.ALL)) {
        add(
            found,
            Replica.name(accounts, income.account()) + " got",
            ALL.get(income.bank()),
            income.sum().amount().intValue());
      }
      for (Shards.Outside total : Shards.outside(cut.outside(shard), Wanted.ALL)) {
        String name = Replica.name(accounts, total.account());
        add(found, name + " paid", "never", total.paid().amount().intValue());
        add(found, name + " got", "never", total.received().amount().intValue());
      }
    }
    return found;
  }

  private void add(Map<String, Integer> sums, String account, String other, int amount) {
    if (amount != 0)
      sums.merge(account + " " + (isMember(other) ? other : "outside"), amount, Integer::sum);
  }
}
