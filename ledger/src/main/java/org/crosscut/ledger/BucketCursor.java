package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.crosscut.base.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Looks names up in a {@link LabelTable}. In the table's order, it reads each bucket only once. */
final class BucketCursor {
  private final int buckets;
  private final IntFunction<List<byte[]>> blocksOf;
  private final IntArrayList nameFrom = new IntArrayList();
  private final IntArrayList nameTo = new IntArrayList();
  private final IntArrayList clusters = new IntArrayList();
  private final IntArrayList candidates = new IntArrayList();
  private int bucket = -1;
  private byte[] names = new byte[0];

  /** Where to look first. Two tables mostly list the same names in the same order. */
  private int likely;

  BucketCursor(int buckets, IntFunction<List<byte[]>> blocksOf) {
    this.buckets = buckets;
    this.blocksOf = blocksOf;
  }

  /** The cluster of the account whose name is the given range, with that hash, or -1. */
  int clusterOf(long hash, byte[] bytes, int from, int to) {
    moveTo(Names.rangeOf(hash, buckets));
    for (int tried = 0; tried < clusters.size(); tried++) {
      int entry = likely + tried - (likely + tried < clusters.size() ? 0 : clusters.size());
      if (Arrays.equals(names, nameFrom.getInt(entry), nameTo.getInt(entry), bytes, from, to)) {
        likely = entry + 1;
        return clusters.getInt(entry);
      }
    }
    return -1;
  }

  /** The labels of the hash's bucket, if its {@link NameBlock} is just the given range. */
  @Nullable ByteReader labelsOf(long hash, byte[] bytes, int from, int to) {
    List<byte[]> blocks = blocksOf.apply(Names.rangeOf(hash, buckets));
    byte[] block = blocks.getFirst();
    boolean isSame = blocks.size() == 2 && Arrays.equals(block, 0, block.length, bytes, from, to);
    return isSame ? new ByteReader(blocks.getLast()) : null;
  }

  /** The ring candidate of the account that {@link #clusterOf} found last. */
  int candidate() {
    return candidates.getInt(likely - 1);
  }

  private void moveTo(int wanted) {
    if (wanted == bucket) {
      return;
    }
    bucket = wanted;
    likely = 0;
    nameFrom.clear();
    nameTo.clear();
    clusters.clear();
    candidates.clear();
    Bucket accounts = new Bucket(blocksOf.apply(bucket));
    names = accounts.names();
    while (accounts.next()) {
      nameFrom.add(accounts.nameFrom());
      nameTo.add(accounts.nameTo());
      clusters.add(accounts.cluster());
      candidates.add(accounts.candidate());
    }
  }
}
