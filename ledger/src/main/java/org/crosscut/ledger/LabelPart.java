package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.BlockFile;

/**
 * Writes one part of a {@link LabelTable}: the accounts in one range of the hash that picks a
 * bucket. Arrays are by account, as the names were given; the bytes do not depend on that order.
 */
public final class LabelPart {
  /** A look-up copies, checks and scans one bucket. */
  private static final int ACCOUNTS_A_BUCKET = 32;

  private static final int ACCOUNTS_A_PART = 1 << 17;

  /** The log names every part's two files, for each clustering that is kept. */
  private static final int MOST_PARTS = 128;

  private final Names names;
  private final int[] order;

  /** Where in {@link #order} each bucket ends. */
  private final int[] ends;

  /** {@code accounts} is the size of the whole table. */
  public LabelPart(int accounts, Names names) {
    long[] hashes = names.hashes(LabelTable::hash);
    int buckets = buckets(accounts);
    this.names = names;
    this.order = names.order(hashes, count(accounts));
    this.ends = new int[buckets / count(accounts)];
    for (long hash : hashes) {
      ends[Names.rangeOf(hash, buckets) % ends.length]++;
    }
    Arrays.setAll(ends, bucket -> ends[bucket] + (bucket == 0 ? 0 : ends[bucket - 1]));
  }

  /** How many parts a table of this size has. */
  public static int count(int accounts) {
    return Math.clamp(Math.ceilDiv(accounts, ACCOUNTS_A_PART), 1, MOST_PARTS);
  }

  /** The part that has each account. */
  public static int[] of(Names names, int parts) {
    int[] part = new int[names.size()];
    Arrays.setAll(part, account -> Names.rangeOf(names.hash(account, LabelTable::hash), parts));
    return part;
  }

  static int buckets(int accounts) {
    return count(accounts) * (accounts / count(accounts) / ACCOUNTS_A_BUCKET + 1);
  }

  public Names names() {
    return names;
  }

  /** Most of the part's bytes, and known long before the labels. */
  public byte[] namesFile() {
    return file(
        LabelTable.NAMES_FORMAT, names.bytes().length, (out, account) -> names.write(account, out));
  }

  /** {@code candidate} gives an account's ring candidate, or {@link LabelTable#NO_CANDIDATE}. */
  public byte[] labelsFile(int[] cluster, IntUnaryOperator candidate) {
    return file(
        LabelTable.LABELS_FORMAT,
        3 * cluster.length,
        (out, account) -> Bucket.writeLabel(cluster[account], candidate.applyAsInt(account), out));
  }

  private byte[] file(String format, int aboutBytes, ObjIntConsumer<ByteWriter> entry) {
    ByteWriter out = new ByteWriter(aboutBytes);
    int[] blockEnds = new int[ends.length];
    for (int bucket = 0, next = 0; bucket < ends.length; bucket++) {
      while (next < ends[bucket]) {
        entry.accept(out, order[next++]);
      }
      blockEnds[bucket] = out.size();
    }
    byte[] blocks = out.toArray();
    List<BlockFile.Index> index = List.of(BlockFile.Index.of(blocks, blockEnds));
    return Packed.join(blocks, BlockFile.ending(format, LabelTable.VERSION, index));
  }

  /**
   * Each account's cluster, or -1, in another table's {@link LabelTable#excerpt} for this part. The
   * accounts that had a ring candidate there are put in {@code candidates}.
   */
  public int[] clustersIn(byte[] excerpt, Int2IntMap candidates) {
    BucketCursor cursor = Excerpt.decode(excerpt).cursor();
    int[] clusters = new int[order.length];
    for (int account : order) {
      clusters[account] =
          cursor.clusterOf(names.bytes(), names.from()[account], names.to()[account]);
      if (clusters[account] >= 0 && cursor.candidate() != LabelTable.NO_CANDIDATE) {
        candidates.put(account, cursor.candidate());
      }
    }
    return clusters;
  }
}
