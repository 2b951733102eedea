package org.crosscut.ledger;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * The labels of one bucket of a {@link LabelTable}, as the hub first numbered them. The index gives
 * each its cluster's id, so they can be stored before the ids are known.
 *
 * <pre>
 * Block  = count:varint width:u8 label:u{width}{count} Member*    lowest bit first; whole bytes
 * Member = place:varint candidate:varint
 * </pre>
 */
final class LabelBlock {
  private LabelBlock() {}

  static void write(int[] label, int[] candidate, int from, int to, ByteWriter out) {
    int union = 0;
    for (int i = from; i < to; i++) union |= label[i];
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(union);
    out.writeVarInt(to - from).writeByte(width);
    long pending = 0;
    int bits = 0;
    for (int i = from; i < to; i++) {
      pending |= (long) label[i] << bits;
      for (bits += width; bits >= Byte.SIZE; bits -= Byte.SIZE, pending >>>= Byte.SIZE) {
        out.writeByte((int) pending & 0xff);
      }
    }
    if (bits > 0) out.writeByte((int) pending);
    for (int i = from; i < to; i++) {
      if (candidate[i] != LabelTable.NO_CANDIDATE) {
        out.writeVarInt(i - from).writeVarInt(candidate[i]);
      }
    }
  }

  /** Reads a block up to its members. */
  static int[] clusters(ByteReader in, int[] ids) {
    int[] cluster = new int[in.readVarInt()];
    int width = in.readByte();
    long pending = 0;
    for (int i = 0, bits = 0; i < cluster.length; i++, bits -= width, pending >>>= width) {
      for (; bits < width; bits += Byte.SIZE) pending |= (long) in.readByte() << bits;
      long label = pending & (1L << width) - 1;
      if (label >= ids.length) {
        throw new FormatException("expected a label below " + ids.length + ", found " + label);
      }
      cluster[i] = ids[(int) label];
    }
    return cluster;
  }

  /** The block as a {@link Bucket} reads it. */
  static byte[] plain(byte[] block, int[] ids) {
    ByteReader in = new ByteReader(block);
    int[] cluster = clusters(in, ids);
    int[] candidate = new int[cluster.length];
    Arrays.fill(candidate, LabelTable.NO_CANDIDATE);
    while (in.remaining() > 0) candidate[in.readVarInt()] = in.readVarInt();
    ByteWriter out = new ByteWriter(3 * cluster.length + Long.BYTES);
    for (int i = 0; i < cluster.length; i++) Bucket.writeLabel(cluster[i], candidate[i], out);
    return out.toArray();
  }
}
