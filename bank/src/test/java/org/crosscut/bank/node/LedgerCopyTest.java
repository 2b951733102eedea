package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.base.Aborted;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerCopyTest {
  private static final List<String> BANKS = List.of("a", "b");
  private static final int SHARDS = 4;

  /** For lists of segments with no runs. */
  private static final int FEW_BYTES = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LedgerCopy copy = new LedgerCopy(Long.MAX_VALUE);
  private LocalLedger voter;
  private LocalLedger otherVoter;

  @BeforeEach
  void open(@TempDir Path folder) {
    voter = new LocalLedger(folder.resolve("one"), BANKS, 0);
    otherVoter = new LocalLedger(folder.resolve("other"), BANKS, 0);
  }

  @AfterEach
  void close() {
    voter.close();
    otherVoter.close();
  }

  @Test
  void aDayThatWasFollowedCostsItsRoundNoRun() {
    long whole = fetched(1, day(voter), 0);
    assertTrue(whole > 5 * FEW_BYTES, whole + " bytes");
    Snapshot next = day(voter);
    for (int turn = 0; turn < 8; turn++) {
      copy.follow(held -> next.news(held.partition(), held.segments()));
    }
    assertTrue(fetched(2, next, 0) < FEW_BYTES);
  }

  @Test
  void aCopyThatIsBehindOrAheadOrAnotherVotersStillReadsAsTheCut() {
    Snapshot first = day(voter);
    long oneDay = fetched(1, first, 0);
    copy.follow(_ -> {
      throw new Aborted("the voter is down");
    });
    assertEquals(oneDay, fetched(2, day(voter), 0), 0.3 * oneDay);
    assertTrue(fetched(3, first, 0) < FEW_BYTES);
    assertEquals(oneDay, fetched(4, day(otherVoter), 0), 0.3 * oneDay);
  }

  @Test
  void shardsAreLetGoWhenTheRankHasOthersOrNoRoom() {
    Snapshot cut = day(voter);
    long whole = fetched(1, cut, 0);
    fetched(2, cut, SHARDS);
    copy.limit(Long.MAX_VALUE);
    assertTrue(fetched(2, cut, SHARDS) < FEW_BYTES);
    assertEquals(whole, fetched(3, cut, 0));
    copy.limit(whole / 2);
    assertEquals(whole, fetched(3, cut, 0));
    assertEquals(whole, fetched(4, cut, 0));
    assertTrue(fetched(4, cut, 0) < FEW_BYTES);
  }

  private Snapshot day(LocalLedger ledger) {
    for (int row = 0; row < 30_000; row++) {
      String from = BANKS.get(random.nextInt(5) / 4);
      ledger.add(from, "p" + random.nextInt(9000), "a", "p" + random.nextInt(9000), "12.50");
    }
    return ledger.cut();
  }

  /** Reads a few shards and their mirrors, checks them, and returns what the voter sent. */
  private long fetched(long round, Snapshot cut, int first) {
    long[] bytes = {0};
    for (int shard = first; shard < first + SHARDS; shard++) {
      assertArrayEquals(cut.shard(shard), read(round, cut, shard, bytes));
      assertArrayEquals(cut.mirrors(shard), read(round, cut, Snapshot.SHARDS + shard, bytes));
    }
    return bytes[0];
  }

  private byte[] read(long round, Snapshot cut, int partition, long[] bytes) {
    return copy.read(
        round,
        partition,
        held -> {
          byte[] news = cut.news(partition, held.segments());
          bytes[0] += news.length;
          return news;
        });
  }
}
