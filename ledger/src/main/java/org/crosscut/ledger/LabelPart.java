package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.HashOrder;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.BlockFile;

/**
 * Writes one part of a {@link LabelTable}: the accounts in one range of the hash that picks a
 * bucket. Arrays are by <em>place</em> in the table, which does not depend on the order in which
 * the names were given.
 */
public final class LabelPart {
  /** A look-up copies, checks and scans one bucket. */
  private static final int ACCOUNTS_A_BUCKET = 32;

  /** The buckets' number seldom changes, so most have the same names from night to night. */
  private static final int STEPS_A_DOUBLING = 8;

  private static final int ACCOUNTS_A_PART = 1 << 17;

  /** The log names every part's two files, for each clustering that is kept. */
  private static final int MOST_PARTS = 128;

  /** Gives {@link LabelTable#excerpt}s of one table. */
  public interface Excerpts {
    byte[] get(int part, int ofParts);
  }

  // By place.
  private final Names names;
  private final long[] hashes;

  private final int[] order;
  private final int[] ends;

  /** The buckets' {@link NameBlock}s, end to end. */
  private final byte[] blocks;

  private final int[] blockEnds;

  /** {@code accounts} is the size of the whole table. */
  public LabelPart(int accounts, Names names) {
    this.hashes = new long[names.size()];
    long[] asGiven = new long[hashes.length];
    int parts = count(accounts);
    this.ends = new int[buckets(accounts) / parts];
    for (int i = 0; i < hashes.length; i++) {
      asGiven[i] = LabelTable.hash(names.bytes(), names.from()[i], names.to()[i]);
      hashes[i] = asGiven[i] * parts;
      ends[Names.rangeOf(hashes[i], ends.length)]++;
    }
    this.order = HashOrder.sort(hashes, names::compare);
    this.names = names.copy(order);
    for (int place = 0; place < order.length; place++) hashes[place] = asGiven[order[place]];

    Arrays.setAll(ends, bucket -> ends[bucket] + (bucket == 0 ? 0 : ends[bucket - 1]));
    ByteWriter out = new ByteWriter(Long.BYTES * order.length);
    this.blockEnds = new int[ends.length];
    for (int bucket = 0, from = 0; bucket < ends.length; from = ends[bucket++]) {
      NameBlock.write(this.names, from, ends[bucket], out);
      blockEnds[bucket] = out.size();
    }
    this.blocks = out.toArray();
  }

  /** How many parts a table of this size has. They are equal ranges of {@link LabelTable#hash}. */
  public static int count(int accounts) {
    return Math.clamp(Math.ceilDiv(accounts, ACCOUNTS_A_PART), 1, MOST_PARTS);
  }

  static int buckets(int accounts) {
    int aPart = accounts / count(accounts) / ACCOUNTS_A_BUCKET + 1;
    int step = Math.max(1, Integer.highestOneBit(aPart) / STEPS_A_DOUBLING);
    return count(accounts) * Math.ceilDiv(aPart, step) * step;
  }

  /** By place, which of the given names stands there. */
  public int[] order() {
    return order;
  }

  /** The {@link LabelTable#hash} of the name there. */
  public long hash(int place) {
    return hashes[place];
  }

  /** The place at which each bucket ends. */
  public int[] bucketEnds() {
    return ends;
  }

  /** Most of the part's bytes, and known long before the labels. */
  public byte[] namesFile() {
    return file(LabelTable.NAMES_FORMAT, LabelTable.VERSION, blocks, blockEnds);
  }

  /** {@code candidate} has each ring candidate, or {@link LabelTable#NO_CANDIDATE}. */
  public static byte[] packedLabelsFile(int[] bucketEnds, int[] label, int[] candidate) {
    ByteWriter out = new ByteWriter(2 * label.length);
    int[] blockEnds = new int[bucketEnds.length];
    for (int bucket = 0, from = 0; bucket < bucketEnds.length; from = bucketEnds[bucket++]) {
      LabelBlock.write(label, candidate, from, bucketEnds[bucket], out);
      blockEnds[bucket] = out.size();
    }
    return file(
        LabelTable.LABELS_FORMAT, LabelTable.PACKED_LABELS_VERSION, out.toArray(), blockEnds);
  }

  /** The same below level 4. */
  public static byte[] labelsFile(int[] bucketEnds, int[] cluster, int[] candidate) {
    ByteWriter out = new ByteWriter(3 * cluster.length);
    int[] blockEnds = new int[bucketEnds.length];
    for (int bucket = 0, place = 0; bucket < bucketEnds.length; bucket++) {
      for (; place < bucketEnds[bucket]; place++)
        Bucket.writeLabel(cluster[place], candidate[place], out);
      blockEnds[bucket] = out.size();
    }
    return file(LabelTable.LABELS_FORMAT, LabelTable.VERSION, out.toArray(), blockEnds);
  }

  private static byte[] file(String format, int version, byte[] blocks, int[] blockEnds) {
    List<BlockFile.Index> index = List.of(BlockFile.Index.of(blocks, blockEnds));
    return Packed.join(blocks, BlockFile.ending(format, version, index));
  }

  /**
   * Each place's cluster, or -1, in another table. The places that had a ring candidate there are
   * put in {@code candidates}.
   */
  public int[] clustersIn(Excerpts table, Int2IntMap candidates) {
    BucketCursor cursor = Excerpt.cursor(table);
    int[] clusters = new int[order.length];
    for (int bucket = 0; bucket < ends.length; bucket++) {
      lookUp(bucket, cursor, clusters, candidates);
    }
    return clusters;
  }

  private void lookUp(int bucket, BucketCursor cursor, int[] clusters, Int2IntMap candidates) {
    int first = bucket == 0 ? 0 : ends[bucket - 1];
    if (first == ends[bucket]) return;
    ByteReader same =
        cursor.labelsOf(
            hashes[first], blocks, bucket == 0 ? 0 : blockEnds[bucket - 1], blockEnds[bucket]);
    for (int place = first; place < ends[bucket]; place++) {
      int candidate;
      if (same != null) {
        clusters[place] = Bucket.readCluster(same);
        candidate = Bucket.readCandidate(same);
      } else {
        clusters[place] =
            cursor.clusterOf(hashes[place], names.bytes(), names.from()[place], names.to()[place]);
        candidate = clusters[place] < 0 ? LabelTable.NO_CANDIDATE : cursor.candidate();
      }
      if (candidate != LabelTable.NO_CANDIDATE) candidates.put(place, candidate);
    }
  }
}
