package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.function.Supplier;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.Snapshot;

/**
 * What one thread has yet to add to the {@link Habits}. It is held by shard, and added under that
 * shard's lock. So threads seldom wait for each other, and each look-up stays within a megabyte or
 * two.
 */
final class Additions {
  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(Snapshot.SHARDS);

  /** An addition at a payee leaves these bits free, which then hold its line. */
  private static final long LINE = (1 << 24) - 1;

  private static final int AT_ONCE = 1 << 10;

  private final Directory directory;
  private final Habits habits;

  /**
   * By shard, a bit for each line that has been made active. Threads share it with no lock, since a
   * lost bit only lets a needless addition through.
   */
  private final int[][] isPaid;

  /** By line of the shard that is being read. */
  private final long[] inShard;

  /** Each shard has so many places in {@link #atPayees}. All threads' take two bytes an id. */
  private final int room;

  private final long[] atPayees;
  private final int[] counts = new int[Snapshot.SHARDS];
  private final int[] accounts = new int[AT_ONCE];
  private final long[] additions = new long[AT_ONCE];

  /** Makes them for all threads. */
  static Supplier<Additions> to(Habits habits, Directory directory) {
    int[][] isPaid = new int[Snapshot.SHARDS][directory.lines() / Integer.SIZE + 1];
    return () -> new Additions(directory, habits, isPaid);
  }

  private Additions(Directory directory, Habits habits, int[][] isPaid) {
    this.isPaid = isPaid;
    this.directory = directory;
    this.habits = habits;
    this.inShard = new long[directory.lines()];
    // An odd number of cache lines, so that the shards' ends do not contend for the same ones.
    this.room = (directory.lines() / (4 * Parallel.threads()) / Long.BYTES | 1) * Long.BYTES;
    this.atPayees = new long[room * Snapshot.SHARDS];
  }

  void addInShard(int size, int[] lines, long[] some) {
    Habits.add(size, lines, some, inShard);
  }

  /** Of owned pairs, by their keys and what they add at their payers. */
  void addAtPayees(int size, long[] keys, long[] atPayers) {
    for (int done = deal(0, size, keys, atPayers);
        done < size;
        done = deal(done, size, keys, atPayers)) {
      empty(DaySums.payeeOf(keys[done]) % Snapshot.SHARDS);
    }
  }

  /** Returns the first that has no room. */
  private int deal(int from, int to, long[] keys, long[] atPayers) {
    long[] all = atPayees;
    int[] count = counts;
    int most = room;
    Hoist.arrays(all, count, keys, atPayers);
    for (int i = from; i < to; i++) {
      int payee = DaySums.payeeOf(keys[i]);
      int shard = payee & Snapshot.SHARDS - 1;
      int place = count[shard];
      if (place == most) return i;
      all[shard * most + place] = Habits.atPayee(atPayers[i]) | payee >>> SHARD_BITS;
      count[shard] = place + (int) ((atPayers[i] | -atPayers[i]) >>> 63);
    }
    return to;
  }

  private void empty(int shard) {
    for (int from = shard * room, end = from + counts[shard]; from < end; from += AT_ONCE) {
      add(shard, takeNews(from, Math.min(end, from + AT_ONCE), isPaid[shard]));
    }
    counts[shard] = 0;
  }

  /**
   * Leaves out those that would only make an active account active, and returns how many are left.
   */
  private int takeNews(int from, int to, int[] isActive) {
    long[] all = atPayees;
    int[] lines = accounts;
    long[] some = additions;
    Hoist.arrays(all, lines, some, isActive);
    int kept = 0;
    for (int i = from; i < to; i++) {
      int line = (int) (all[i] & LINE);
      long addition = all[i] & ~LINE;
      lines[kept] = line;
      some[kept] = addition;
      kept += (Habits.oneIfPast(addition) | ~(isActive[line >>> 5] >>> line)) & 1;
    }
    for (int i = 0; i < kept; i++) isActive[lines[i] >>> 5] |= (int) (some[i] >>> 63) << lines[i];
    return kept;
  }

  /** Once it has been read. */
  void finish(int shard) {
    for (int from = 0; from < inShard.length; from += AT_ONCE) {
      int size = Math.min(AT_ONCE, inShard.length - from);
      for (int i = 0; i < size; i++) accounts[i] = from + i;
      System.arraycopy(inShard, from, additions, 0, size);
      add(shard, size);
    }
    Arrays.fill(inShard, 0);
  }

  /** Once all have been. */
  void finish() {
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) empty(shard);
  }

  private void add(int shard, int size) {
    habits.add(
        shard, directory.keepOwnInPlace(shard, size, accounts, additions), accounts, additions);
  }
}
