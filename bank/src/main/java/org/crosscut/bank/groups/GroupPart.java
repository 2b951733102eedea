package org.crosscut.bank.groups;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.BlockFile;

/**
 * The groups of one part of a label table, in that table's order, which gives away nothing about
 * pseudonyms. It is a {@link BlockFile}, of which this is one block.
 *
 * <pre>
 * Block = sizes:varint{64} group:i32le{accounts} glimpse:u8{accounts}     -1 for no group
 * </pre>
 *
 * @param starts each bucket's first place, and then the number of accounts
 */
@SuppressWarnings("ArrayRecordComponent")
record GroupPart(int[] starts, int[] group, byte[] glimpse) {
  static final int BUCKETS_A_BLOCK = 64;

  private static final String FORMAT = "crosscut.groups";

  /** {@code group} is by place, and {@code glimpse} by group. */
  static byte[] encode(int[] bucketSizes, int[] group, byte[] glimpse) {
    ByteWriter out = new ByteWriter();
    int[] ends = new int[Math.ceilDiv(bucketSizes.length, BUCKETS_A_BLOCK)];
    for (int block = 0, from = 0, to = 0; block < ends.length; block++, from = to) {
      for (int bucket = block * BUCKETS_A_BLOCK; bucket < (block + 1) * BUCKETS_A_BLOCK; bucket++) {
        int size = bucket < bucketSizes.length ? bucketSizes[bucket] : 0;
        out.writeVarInt(size);
        to += size;
      }
      out.writeRaw(Packed.of(Arrays.copyOfRange(group, from, to)), 0, Integer.BYTES * (to - from));
      for (int place = from; place < to; place++)
        out.writeByte(group[place] < 0 ? 0 : glimpse[group[place]] & 0xff);
      ends[block] = out.size();
    }
    byte[] blocks = out.toArray();
    return Packed.join(
        blocks, BlockFile.ending(FORMAT, 1, List.of(BlockFile.Index.of(blocks, ends))));
  }

  static BlockFile open(Path file, Arena arena) {
    try {
      return BlockFile.open(FORMAT, 1, file, arena);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static GroupPart read(BlockFile file, int block) {
    ByteReader in = new ByteReader(file.block(block));
    int[] starts = new int[BUCKETS_A_BLOCK + 1];
    for (int bucket = 0; bucket < BUCKETS_A_BLOCK; bucket++)
      starts[bucket + 1] = starts[bucket] + in.readVarInt();
    int accounts = starts[BUCKETS_A_BLOCK];
    return new GroupPart(
        starts, Packed.ints(in.readRaw(Integer.BYTES * accounts)), in.readRaw(accounts));
  }
}
