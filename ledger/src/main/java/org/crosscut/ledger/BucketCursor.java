package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.crosscut.graph.codec.ByteReader;

/** Looks names up in a {@link LabelTable}. In the table's order, it reads each bucket only once. */
final class BucketCursor {
  private final int buckets;
  private final IntFunction<byte[]> blockOfBucket;
  private final LongArrayList hashes = new LongArrayList();
  private final IntArrayList offsets = new IntArrayList();
  private int bucket = -1;
  private byte[] block = new byte[0];

  /** Where to look first. Two tables mostly list the same names in the same order. */
  private int likely;

  BucketCursor(int buckets, IntFunction<byte[]> blockOfBucket) {
    this.buckets = buckets;
    this.blockOfBucket = blockOfBucket;
  }

  /** The cluster of the account whose name is the given range, or -1. */
  int clusterOf(byte[] bytes, int from, int to) {
    long hash = Buckets.hash(bytes, from, to);
    moveTo(Buckets.bucketOf(hash, buckets));
    for (int tried = 0; tried < hashes.size(); tried++) {
      int entry = likely + tried - (likely + tried < hashes.size() ? 0 : hashes.size());
      if (hashes.getLong(entry) == hash) {
        ByteReader in = new ByteReader(block, offsets.getInt(entry), block.length);
        int length = in.readVarInt();
        in.skip(length);
        if (Arrays.equals(block, in.position() - length, in.position(), bytes, from, to)) {
          likely = entry + 1;
          return in.readVarInt();
        }
      }
    }
    return -1;
  }

  private void moveTo(int wanted) {
    if (wanted == bucket) {
      return;
    }
    bucket = wanted;
    block = blockOfBucket.apply(bucket);
    likely = 0;
    hashes.clear();
    offsets.clear();
    for (ByteReader in = new ByteReader(block); in.remaining() > 0; ) {
      offsets.add(in.position());
      int length = in.readVarInt();
      in.skip(length);
      hashes.add(Buckets.hash(block, in.position() - length, in.position()));
      in.readVarInt();
      in.readVarInt();
    }
  }
}
