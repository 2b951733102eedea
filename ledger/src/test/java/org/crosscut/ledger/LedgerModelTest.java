package org.crosscut.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosscut.base.Weighting;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories, with cuts, merges and restarts, against plain lists of BigDecimal. */
class LedgerModelTest {
  private static final int STEPS = 60;

  private record Row(String fromBank, String from, String toBank, String to, BigDecimal amount) {
    String csv() {
      return String.join(",", fromBank, from, toBank, to, amount.toString());
    }

    boolean owned() {
      return fromBank.equals("a");
    }

    Row reversed() {
      return new Row(fromBank, from, toBank, to, amount.negate());
    }
  }

  @TempDir Path folder;
  private final List<Row> history = new ArrayList<>();
  private final Map<Long, List<Row>> held = new HashMap<>();

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void everyHeldCutEqualsTheModel(int seed) throws IOException {
    Random random = new Random(seed);
    int accounts = seed % 2 == 0 ? 6 : 700;
    try (Replica replica = new Replica(folder, 1 << (5 + seed % 6))) {
      for (long step = 0; step < STEPS; step++) {
        replica.add(randomBatch(random, accounts).stream().map(Row::csv).toArray(String[]::new));
        replica.nowMillis += random.nextLong(Window.DAY_MILLIS / 2);
        switch (random.nextInt(10)) {
          case 0, 1 -> {
            replica.cut(step, 0);
            held.put(step, List.copyOf(history));
          }
          case 2 -> replica.restart();
          case 3 -> held.keySet().stream().findAny().ifPresent(round -> release(replica, round));
          default -> {}
        }
      }
      replica.cut(STEPS, 0);
      held.put((long) STEPS, history);
      replica.compactedBytes();
      assertEquals(held.keySet(), Set.copyOf(replica.ledger.heldRounds()));
      held.forEach((round, rows) -> check(rows, replica.ledger.snapshot(round)));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void votersThatMergeAtOtherMomentsAgreeOnEveryNumber(int seed) throws IOException {
    Random random = new Random(seed);
    try (Replica leader = new Replica(folder.resolve("leader"), 1 << 20);
        Replica follower = new Replica(folder.resolve("follower"), 64)) {
      for (int step = 0; step < STEPS; step++) {
        leader.add(randomBatch(random, 40).stream().map(Row::csv).toArray(String[]::new));
        follower.ledger.apply(++follower.position, leader.entries.getLast());
        if (random.nextInt(20) == 0) {
          follower.restart();
        }
      }
      Snapshot first = leader.cut(1, 0);
      Snapshot second = follower.cut(1, 0);
      assertEquals(first.totals(), second.totals());
      assertEquals(first.accounts().size(), second.accounts().size());
      for (int id = 0; id < first.accounts().size(); id++) {
        Accounts names = first.accounts();
        assertEquals(id, second.accounts().find(names.bank(id), names.name(id)));
      }
      for (Weighting weighting : Weighting.values()) {
        assertEquals(Replica.edges(first, weighting), Replica.edges(second, weighting));
      }
    }
  }

  private void release(Replica replica, long round) {
    check(requireNonNull(held.remove(round)), replica.ledger.snapshot(round));
    replica.ledger.release(round);
  }

  private List<Row> randomBatch(Random random, int accounts) {
    int before = history.size();
    for (int left = random.nextInt(120); left > 0; left--) {
      if (!history.isEmpty() && random.nextInt(3) == 0) {
        history.add(history.get(random.nextInt(history.size())).reversed());
      } else {
        String other = Replica.BANKS.get(random.nextInt(3));
        boolean pays = random.nextInt(4) > 0;
        history.add(
            new Row(
                pays ? "a" : other,
                "0" + random.nextInt(accounts),
                pays ? other : "a",
                "0" + random.nextInt(accounts),
                randomAmount(random)));
      }
    }
    return history.subList(before, history.size());
  }

  private static BigDecimal randomAmount(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> new BigDecimal(new BigInteger(90, random), random.nextInt(35));
      case 1 -> BigDecimal.valueOf(Long.MAX_VALUE - random.nextInt(3));
      case 2 -> BigDecimal.valueOf(random.nextInt(10), random.nextInt(-29, 35));
      default -> BigDecimal.valueOf(random.nextInt(100_000), 2);
    };
  }

  private static void check(List<Row> rows, Snapshot snapshot) {
    List<Row> owned = rows.stream().filter(Row::owned).toList();
    assertEquals(owned.size(), snapshot.transfers());
    assertEquals(0, sum(owned).compareTo(snapshot.amount()));
    for (Weighting weighting : Weighting.values()) {
      assertEquals(weights(owned, weighting), Replica.edges(snapshot, weighting));
    }
    for (PeerTotals peer : snapshot.totals()) {
      String bank = Replica.BANKS.get(peer.bank());
      List<Row> toward = owned.stream().filter(row -> row.toBank.equals(bank)).toList();
      List<Row> from =
          rows.stream().filter(row -> !row.owned() && row.fromBank.equals(bank)).toList();
      assertEquals(toward.size(), peer.ownedRows());
      assertEquals(0, sum(toward).compareTo(peer.ownedAmount()));
      assertEquals(from.size(), peer.mirroredRows());
      assertEquals(0, sum(from).compareTo(peer.mirroredAmount()));

      Set<String> paid =
          from.stream().collect(groupingBy(row -> List.of(row.from, row.to))).values().stream()
              .filter(mirrors -> sum(mirrors).signum() > 0)
              .map(mirrors -> mirrors.getFirst().to)
              .collect(Collectors.toSet());

      Set<String> mirrored = new HashSet<>();
      for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
        new ShardReader()
            .forEachMirrored(
                snapshot.mirrors(shard),
                (payer, payee) -> {
                  if (payer == peer.bank()) mirrored.add(Replica.name(snapshot.accounts(), payee));
                });
      }
      assertEquals(paid, mirrored);
    }
  }

  private static Map<String, Float> weights(List<Row> owned, Weighting weighting) {
    Map<String, Float> weights = new TreeMap<>();
    owned.stream()
        .filter(row -> !(row.toBank.equals("a") && row.from.equals(row.to)))
        .collect(groupingBy(row -> Replica.pair(row.from, row.toBank, row.to)))
        .forEach((pair, rows) -> {
          double sum = sum(rows).doubleValue();
          double weight =
              switch (weighting) {
                case AMOUNT -> sum;
                case COUNT -> Math.max(1, rows.stream().mapToInt(row -> row.amount.signum()).sum());
                case LOG -> StrictMath.log1p(sum);
              };
          if (sum > 0) {
            weights.put(pair, (float) weight);
          }
        });
    return weights;
  }

  private static BigDecimal sum(List<Row> rows) {
    return rows.stream().map(Row::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
