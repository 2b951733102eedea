package org.crosscut.ledger;

import java.util.List;
import org.crosscut.ledger.store.ByteHash;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;

/**
 * The keys of one shard's mirrors, and a cursor over them by paying bank and payee.
 *
 * <pre>
 * Key = 1:1 bank:7 line:23 payer:23        bits; the line is the payee's place in its shard
 * </pre>
 *
 * <p>A reversal offsets only its own pair. The payer is a hash of its id, so that no foreign id
 * need be kept: two who pay one account from one bank are netted as one, once in 8 million times.
 * Releases before 0.4 <em>pooled</em> all payers under {@code Run.key(bank, line)}. A reversal that
 * exceeds its pair's payments offsets that pool, where its original may lie.
 */
final class Mirrors {
  private static final int BITS = 23;
  private static final int MASK = (1 << BITS) - 1;
  private static final int POOLED = -1;
  private static final long BY_PAYER = 1L << 53;
  private static final long FINISHED = Long.MAX_VALUE;

  private final Sums pools;
  private final Sums pairs;

  /** The bank and line that each cursor is at, as a pool's key. */
  private long nextPool;

  private long nextPair;
  private long current;
  private long rows;

  Mirrors(List<byte[]> runs) {
    pools = new Sums(runs);
    pairs = new Sums(runs);
    advancePools();
    do {
      advancePairs();
    } while (nextPair != FINISHED && pairs.key() < BY_PAYER);
  }

  static long key(int bank, int line, int payer) {
    return payer == POOLED
        ? Run.key(bank, line)
        : BY_PAYER | ((long) bank << BITS | line) << BITS | payer;
  }

  /** What a batch holds in place of the payer's id. */
  static byte[] tag(byte[] id, int from, int to) {
    long hash = ByteHash.of(0, id, from, to);
    return new byte[] {(byte) (hash >> 16), (byte) (hash >> 8), (byte) hash};
  }

  /** The payer with this tag, which is empty in an earlier release's batch. */
  static int payer(byte[] tag, int from, int to) {
    return from == to
        ? POOLED
        : (tag[from] << 16 | (tag[from + 1] & 0xff) << 8 | (tag[from + 2] & 0xff)) & MASK;
  }

  static int line(long key) {
    return key < BY_PAYER ? Run.minor(key) : (int) (key >>> BITS) & MASK;
  }

  private static int bank(long key) {
    return key < BY_PAYER ? Run.major(key) : (int) ((key - BY_PAYER) >>> 2 * BITS);
  }

  /** The same bank's and payer's key for another payee. */
  static long withLine(long key, int line) {
    return key < BY_PAYER ? Run.key(bank(key), line) : key(bank(key), line, (int) key & MASK);
  }

  private void advancePools() {
    nextPool = pools.next() && pools.key() < BY_PAYER ? pools.key() : FINISHED;
  }

  private void advancePairs() {
    nextPair = pairs.next() ? Run.key(bank(pairs.key()), line(pairs.key())) : FINISHED;
  }

  /** Moves to the next bank and payee. Call {@link #addAll} or {@link #received} once for each. */
  boolean next() {
    current = Math.min(nextPool, nextPair);
    return current != FINISHED;
  }

  int bank() {
    return Run.major(current);
  }

  int line() {
    return Run.minor(current);
  }

  /** Adds all of the payee's mirrors from the bank to {@code sum}, whoever paid. */
  void addAll(Decimal sum) {
    for (; nextPool == current; advancePools()) sum.add(pools.amount());
    for (; nextPair == current; advancePairs()) sum.add(pairs.amount());
  }

  /** The payments less the reversals that {@link #received} has just read. */
  long rows() {
    return rows;
  }

  /** What the payee received from the bank, netted by pair as the weights are. */
  Ring.Sum received() {
    Ring.Sum pool = Ring.Sum.ZERO;
    rows = 0;
    for (; nextPool == current; advancePools()) {
      pool = Ring.Sum.of(pools);
      rows += pools.count();
    }
    Ring.Sum received = Ring.Sum.ZERO;
    for (; nextPair == current; advancePairs()) {
      rows += pairs.count();
      if (pairs.amount().signum() > 0) {
        received = received.plus(Ring.Sum.of(pairs));
      } else {
        pool = pool.plus(new Ring.Sum(pairs.amount().toBigDecimal(), 0));
      }
    }
    return pool.amount().signum() > 0 ? received.plus(pool) : received;
  }
}
