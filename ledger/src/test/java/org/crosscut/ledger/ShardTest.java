package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.base.Aborted;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.Shards.Wanted;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.DayTotals;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Scratch;
import org.crosscut.ledger.store.Sums;
import org.crosscut.ledger.store.Tally;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard that is too large for one reply, at two voters that have divided it differently. */
class ShardTest {
  private static final int ROWS = 400_000;
  private static final int LINES = 20_000;

  private static final List<PairStore> STORES = new ArrayList<>();
  private static final Map<Long, Long> CENTS = new TreeMap<>();

  private long fetched;
  private int largestReply;
  private int calls;

  @BeforeAll
  static void fill(@TempDir Path folder) throws IOException {
    for (int memtableRows : new int[] {70_000, 150_000}) {
      Path own = Files.createDirectory(folder.resolve("voter" + memtableRows));
      STORES.add(new PairStore(new Scratch(own), memtableRows));
    }
    Random random = new Random(1);
    for (int row = 0; row < ROWS; row++) {
      long key = Shards.key(random.nextInt(LINES) * Snapshot.SHARDS, random.nextInt(30) << 20);
      long cents = random.nextLong(-20_000, 100_000);
      Decimal amount = new Decimal().set(cents, 2);
      int bin = random.nextInt(3);
      STORES.forEach(store -> store.add(0, 0, key, bin, amount, Tally.ofRow(amount)));
      CENTS.merge(key, cents, Long::sum);
    }
    CENTS.values().removeIf(cents -> cents <= 0);
    for (PairStore store : STORES) {
      store.pin(1, BinMap.NONE);
      while (!store.compact()) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  @AfterAll
  static void close() {
    STORES.forEach(PairStore::close);
  }

  private byte[] ask(int voter, byte[] request) {
    byte[] reply =
        new Shard.Stored(voter, BinMap.NONE, STORES.get(voter).runs(1)).answer(0, request);
    fetched += reply.length;
    largestReply = Math.max(largestReply, reply.length);
    calls++;
    return reply;
  }

  private static Map<Long, Long> cents(Shard shard) {
    Map<Long, Long> read = new TreeMap<>();
    new ShardReader()
        .forEachPair(
            shard,
            Weighting.AMOUNT,
            pairs -> {
              for (int i = 0; i < pairs.size(); i++) {
                long key = Shards.key(pairs.from()[i], pairs.to()[i]);
                read.merge(key, Math.round(100.0 * pairs.weight()[i]), Long::sum);
              }
            });
    return read;
  }

  private static List<String> days(Shard shard) {
    List<String> read = new ArrayList<>();
    DayTotals days = new DayTotals();
    Sums sums = shard.sums();
    for (int keys = days.next(sums); keys > 0; keys = days.next(sums)) {
      for (int i = 0; i < days.starts()[keys]; i++) {
        read.add(
            days.keys()[days.keyOf()[i]]
                + " "
                + days.numbers()[i]
                + " "
                + days.amount(i).doubleValue());
      }
    }
    return read;
  }

  @Test
  void comesInPiecesAndAddsUpExactly() {
    ShardSource voter = (_, request) -> ask(0, request);
    assertEquals(CENTS, cents(voter.shard(0)));
    assertTrue(4L * largestReply < fetched, largestReply + " of " + fetched);
  }

  @Test
  void aReaderFindsItsPlaceAtAnotherVoter() {
    ShardSource steady = (_, request) -> ask(0, request);
    List<String> days = days(steady.shard(0));
    for (int before : new int[] {1, 4, calls - 1}) {
      ShardSource changing = (_, request) -> ask(calls < before ? 0 : 1, request);
      calls = 0;
      assertEquals(CENTS, cents(changing.shard(0)));
      calls = 0;
      assertEquals(days, days(changing.shard(0)));
    }
  }

  @Test
  void aSearchGoesOnAtAnotherVoter() {
    int[] serving = {0};
    Shard shard = ((ShardSource) (_, request) -> ask(serving[0], request)).shard(0);
    Wanted payers = Wanted.among(new int[] {shard.account(3), shard.account(LINES / 2)});
    List<Shards.Total> expected = Shards.paidBy(shard, payers);
    serving[0] = 1;
    assertEquals(expected, Shards.paidBy(shard, payers));
  }

  @Test
  void votersThatNeverServeTwiceInARowEndTheReading() {
    ShardSource flapping = (_, request) -> ask(calls % 2, request);
    assertThrows(Aborted.class, () -> cents(flapping.shard(0)));
  }

  @Test
  void aSearchOfAShardThatHasBeenReadFetchesLittle() {
    ShardSource voter = (_, request) -> ask(1, request);
    Shard shard = voter.shard(0);
    List<Shards.Total> all = Shards.paidBy(shard, Wanted.ALL);
    long whole = fetched;
    for (int count : new int[] {1, 3, 100, 2000}) {
      int[] payers =
          new Random(count).ints(count, 0, LINES).map(shard::account).sorted().distinct().toArray();
      List<Shards.Total> expected =
          all.stream().filter(total -> Arrays.binarySearch(payers, total.account()) >= 0).toList();
      assertEquals(expected, Shards.paidBy(voter.shard(0), Wanted.among(payers)));
      fetched = 0;
      calls = 0;
      assertEquals(expected, Shards.paidBy(shard, Wanted.among(payers)));
      assertTrue(fetched < (count > 3 ? 1.1 : 0.35) * whole, fetched + " of " + whole);
      assertTrue(calls <= 1 + fetched / 100_000, calls + " calls for " + fetched + " bytes");
    }
  }
}
