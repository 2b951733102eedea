package org.crosscut.graph;

import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;

/**
 * Codes the values of vertices that follow each other. Communities stand together, so most have the
 * <em>usual</em> value: the last one that came twice running. Only the others are then sent.
 *
 * <pre>
 * Values = zeros:u8 isSparse:bool values:Narrow [places:Narrow]     less the zeros that all end in
 * </pre>
 */
final class Repeats {
  private Repeats() {}

  /** Uses up the values. {@code places} is scratch space, and as long. */
  static void write(int[] values, int count, int[] places, ByteWriter out) {
    Hoist.arrays(values, places);
    int unusual = 0;
    int any = 0;
    for (int i = 0, usual = 0, last = 0; i < count; i++) {
      int value = values[i];
      places[unusual] = i;
      unusual -= differ(value, usual);
      usual ^= (usual ^ value) & ~differ(value, last);
      last = value;
      any |= value;
    }
    int zeros = Integer.numberOfTrailingZeros(any) % Integer.SIZE;
    // A place costs more than a few flags.
    boolean isSparse = unusual < count / (any >>> zeros >>> 2 == 0 ? 16 : 2);
    int sent = isSparse ? unusual : count;
    for (int i = 0; i < sent; i++) {
      values[i] = values[isSparse ? places[i] : i] >> zeros;
    }
    out.writeByte(zeros).writeBoolean(isSparse).writeBytes(Narrow.of(values, 0, sent));
    if (isSparse) {
      out.writeBytes(Narrow.of(places, 0, sent));
    }
  }

  /** -1 or 0, as a branch would be a guess. */
  private static int differ(int a, int b) {
    return ((a ^ b) | -(a ^ b)) >> 31;
  }

  static void read(ByteReader in, int[] values, int count) {
    int zeros = in.readByte();
    if (in.readBoolean()) {
      fill(Narrow.ints(in.readBytes()), Narrow.ints(in.readBytes()), values, count);
    } else {
      Narrow.unpack(in.readBytes(), values, 0);
    }
    for (int i = zeros == 0 ? count : 0; i < count; i++) {
      values[i] <<= zeros;
    }
  }

  private static void fill(int[] unusual, int[] places, int[] values, int count) {
    int next = 0;
    int usual = 0;
    for (int i = 0; i < places.length; i++) {
      while (next < places[i]) {
        values[next++] = usual;
      }
      usual = next > 0 && values[next - 1] == unusual[i] ? unusual[i] : usual;
      values[next++] = unusual[i];
    }
    while (next < count) {
      values[next++] = usual;
    }
  }
}
