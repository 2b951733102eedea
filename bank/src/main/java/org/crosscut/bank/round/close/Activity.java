package org.crosscut.bank.round.close;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Which seats' edges have changed since the last clustering, by checksums that its label table
 * keeps: 16 bits for each bucket of accounts. One that shares a bucket with a changed one counts as
 * changed too.
 *
 * <p>An account's pairs, and its payments with {@link NonMembers}, are in the bucket of its id in
 * the ledger. A bank that stops paying a row has no seat for it any more, so the banks that pay a
 * row are summed too: in the bucket of its name, since the ledger may lack it.
 */
final class Activity {
  private static final int BUCKETS_A_SEAT = 32;
  private static final int FEWEST_BUCKETS = 1 << 10;

  /** A bank is quiet if at most half of its buckets in use have changed, or only so many. */
  private static final int FEW_CHANGES = 256;

  private final Team team;
  private final RowMap map;
  private final int[] keyOfRow;
  private final short[] sums;

  /** By bucket, of the fewer that either round had. */
  private final boolean[] changed;

  private final boolean isQuiet;

  /**
   * Collective.
   *
   * @param keyOfRow a lasting hash of its name at one range, and zero at the others
   * @param earlier empty if there is nothing to compare with
   */
  Activity(Post post, int[] keyOfRow, Residue residue, NonMembers nonMembers, byte[] earlier) {
    this.team = post.team();
    this.map = post.map();
    this.keyOfRow = keyOfRow;
    long wanted = Long.highestOneBit((long) BUCKETS_A_SEAT * map.seats());
    long[] own = new long[Math.clamp(wanted, FEWEST_BUCKETS, Residue.BUCKETS)];
    for (int bucket = 0; bucket < Residue.BUCKETS; bucket++) {
      own[bucket & own.length - 1] +=
          (char) (residue.checksum(bucket) + nonMembers.checksum(bucket));
    }
    for (int[] ofPeer : Parallel.map(post.spec().hub(), peer -> paid(post, peer, own.length))) {
      for (int bucket = 0; bucket < own.length; bucket++) own[bucket] += (char) ofPeer[bucket];
    }
    long[] all = Collectives.sum(team, own);
    this.sums = new short[all.length];
    for (int bucket = 0; bucket < all.length; bucket++) {
      sums[bucket] = (short) all[bucket];
    }
    short[] before = new short[earlier.length / Short.BYTES];
    ByteBuffer.wrap(earlier).asShortBuffer().get(before);
    this.changed = new boolean[Math.min(sums.length, before.length)];
    this.isQuiet = before.length > 0 && compare(folded(before), folded(sums));
  }

  /** By bucket, this range's part of the checksums of the rows that a peer pays. */
  private int[] paid(Post post, int peer, int buckets) {
    int[] parts = new int[buckets];
    int number = post.spec().numberOf(peer);
    for (int key : Tables.select(keyOfRow, map.paid(peer))) {
      parts[key & buckets - 1] += (int) Hashing.mix(number, key) & (key | -key) >> 31;
    }
    return parts;
  }

  private short[] folded(short[] table) {
    short[] fewer = new short[changed.length];
    for (int bucket = 0; bucket < table.length; bucket++) {
      fewer[bucket & fewer.length - 1] += table[bucket];
    }
    return fewer;
  }

  /** Marks the changes, and returns whether they are few. */
  private boolean compare(short[] before, short[] now) {
    int inUse = 0;
    int changes = 0;
    for (int bucket = 0; bucket < now.length; bucket++) {
      changed[bucket] = before[bucket] != now[bucket];
      changes += changed[bucket] ? 1 : 0;
      inUse += now[bucket] == 0 ? 0 : 1;
    }
    return changes <= Math.max(FEW_CHANGES, inUse / 2);
  }

  /** Whether most seats are known to be as they were. The same at every rank. */
  boolean isQuiet() {
    return isQuiet;
  }

  /** Of a quiet bank, the tallies that have a changed seat, ascending. Collective. */
  int[] touchedIn(Watchlist list) {
    int[] ids = map.idsOf(list.seats());
    int[] here =
        IntStream.range(0, ids.length)
            .filter(i -> isTouched(list.seats()[i], ids[i]))
            .map(i -> list.tally()[i])
            .toArray();
    return IntStream.of(Collectives.allGather(team, here)).sorted().distinct().toArray();
  }

  private boolean isTouched(int seat, int id) {
    return (id >= 0 && changed[Residue.keyOf(id) & changed.length - 1])
        || (seat < map.rows()
            && keyOfRow[seat] != 0
            && changed[keyOfRow[seat] & changed.length - 1]);
  }

  /** For the next round. */
  byte[] checksums() {
    ByteBuffer bytes = ByteBuffer.allocate(Short.BYTES * sums.length);
    bytes.asShortBuffer().put(sums);
    return bytes.array();
  }
}
