package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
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

  /** Gives {@link LabelTable#excerpt}s of one table. */
  public interface Excerpts {
    byte[] get(int part, int ofParts);
  }

  /** In the table's order, and so its blocks of names. */
  private final Names sorted;

  /** The accounts in that order, and each one's place in it. */
  private final int[] order;

  private final int[] place;

  /** Where in {@link #order} each bucket ends. */
  private final int[] ends;

  /** {@code accounts} is the size of the whole table. */
  public LabelPart(int accounts, Names names) {
    long[] hashes = names.hashes(LabelTable::hash);
    int parts = count(accounts);
    this.order = names.order(hashes, parts);
    this.sorted = names.copy(order);
    this.place = new int[order.length];
    this.ends = new int[buckets(accounts) / parts];
    for (int i = 0; i < order.length; i++) {
      place[order[i]] = i;
      ends[Names.rangeOf(hashes[i] * parts, ends.length)]++;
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

  public byte[] name(int account) {
    return sorted.get(place[account]);
  }

  /** Most of the part's bytes, and known long before the labels. */
  public byte[] namesFile() {
    int[] blockEnds = Arrays.stream(ends).map(end -> end == 0 ? 0 : sorted.to()[end - 1]).toArray();
    return file(LabelTable.NAMES_FORMAT, sorted.bytes(), blockEnds);
  }

  /** {@code candidate} gives an account's ring candidate, or {@link LabelTable#NO_CANDIDATE}. */
  public byte[] labelsFile(int[] cluster, IntUnaryOperator candidate) {
    ByteWriter out = new ByteWriter(3 * cluster.length);
    int[] blockEnds = new int[ends.length];
    for (int bucket = 0, next = 0; bucket < ends.length; bucket++) {
      for (; next < ends[bucket]; next++) {
        Bucket.writeLabel(cluster[order[next]], candidate.applyAsInt(order[next]), out);
      }
      blockEnds[bucket] = out.size();
    }
    return file(LabelTable.LABELS_FORMAT, out.toArray(), blockEnds);
  }

  private static byte[] file(String format, byte[] blocks, int[] blockEnds) {
    List<BlockFile.Index> index = List.of(BlockFile.Index.of(blocks, blockEnds));
    return Packed.join(blocks, BlockFile.ending(format, LabelTable.VERSION, index));
  }

  /**
   * Each account's cluster, or -1, in another table. The accounts that had a ring candidate there
   * are put in {@code candidates}.
   */
  public int[] clustersIn(Excerpts table, Int2IntMap candidates) {
    BucketCursor cursor = Excerpt.cursor(table);
    int[] clusters = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      int account = order[i];
      clusters[account] = cursor.clusterOf(sorted.bytes(), sorted.from()[i], sorted.to()[i]);
      if (clusters[account] >= 0 && cursor.candidate() != LabelTable.NO_CANDIDATE) {
        candidates.put(account, cursor.candidate());
      }
    }
    return clusters;
  }
}
