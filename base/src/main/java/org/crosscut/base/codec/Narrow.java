package org.crosscut.base.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.crosscut.base.Hashing;

/**
 * Numbers in no more bits than they need, for messages between ranks. Labels, classes and local ids
 * take a tenth to two thirds of an int, and packing one costs far less than sending the rest.
 *
 * <pre>
 * Ints    = count:u32 base:i32 width:u8 gaps:u8 outliers:u32 word:u32* Outlier*    lowest bits first
 * Outlier = place:u32 value:i32
 * Varints = zigzag:varint*
 * </pre>
 *
 * <p>Each value is written less the base. With {@code gaps}, which suits lists that ascend, it then
 * becomes the base of the next. The few that need more than the width are <em>outliers</em>, and
 * follow whole (Zukowski, Héman, Nes and Boncz, 2006).
 */
public final class Narrow {
  private static final int HEADER_BYTES = 3 * Integer.BYTES + 2;
  private static final int WIDTH_AT = 2 * Integer.BYTES;
  private static final int OUTLIERS_AT = WIDTH_AT + 2;

  /** The width is chosen on this many values, or on all if there are no more. */
  private static final int SAMPLED = 1 << 9;

  private Narrow() {}

  public static byte[] of(int[] values) {
    return of(values, 0, values.length);
  }

  /** Packs {@code values[from..to)}. */
  public static byte[] of(int[] values, int from, int to) {
    int least = from < to ? values[from] : 0;
    for (int i = from + 1; i < to; i++) {
      least = Math.min(least, values[i]);
    }
    int[] plainWidths = new int[Integer.SIZE + 1];
    int[] gapWidths = new int[Integer.SIZE + 1];
    for (int n = 0, count = to - from; n < Math.min(count, SAMPLED); n++) {
      int i =
          from + (count <= SAMPLED ? n : (int) Math.unsignedMultiplyHigh(Hashing.mix(0, n), count));
      plainWidths[Integer.SIZE - Integer.numberOfLeadingZeros(values[i] - least)]++;
      gapWidths[
          Integer.SIZE - Integer.numberOfLeadingZeros(values[i] - values[Math.max(from, i - 1)])]++;
    }
    int plain = bestWidth(plainWidths);
    int gap = bestWidth(gapWidths);
    return bits(gapWidths, gap) < bits(plainWidths, plain)
        ? pack(values, from, to, values[from], gap, true)
        : pack(values, from, to, least, plain, false);
  }

  /** {@code needed} counts values by the bits that they need. */
  private static int bestWidth(int[] needed) {
    int best = Integer.SIZE;
    while (best > 0 && needed[best] == 0) {
      best--;
    }
    long bestBits = bits(needed, best);
    for (int width = best - 1; width >= 0; width--) {
      long bits = bits(needed, width);
      best = bits < bestBits ? width : best;
      bestBits = Math.min(bits, bestBits);
    }
    return best;
  }

  private static long bits(int[] needed, int width) {
    long bits = 0;
    for (int need = 0; need < needed.length; need++) {
      bits += (long) needed[need] * (need <= width ? width : width + Long.SIZE);
    }
    return bits;
  }

  private static byte[] pack(
      int[] values, int from, int to, int firstBase, int width, boolean gaps) {
    byte[] bytes = new byte[length(to - from, width, 0)];
    Packed.view(bytes)
        .putInt(to - from)
        .putInt(firstBase)
        .put((byte) width)
        .put((byte) (gaps ? 1 : 0));
    ByteWriter outliers = new ByteWriter(0);
    long pending = 0;
    int at = HEADER_BYTES;
    for (int i = from, bits = 0, base = firstBase; i < to; i++) {
      long value = Integer.toUnsignedLong(values[i] - base);
      base = gaps ? values[i] : base;
      if (value >>> width != 0) {
        outliers.writeInt(i - from).writeInt(values[i]);
        value = 0;
      }
      // The word is written whether or not it is full, which spares a branch that would be a guess.
      pending |= value << bits;
      bits += width;
      Packed.INTS.set(bytes, at, (int) pending);
      pending >>>= bits & Integer.SIZE;
      at += (bits & Integer.SIZE) / Byte.SIZE;
      bits &= Integer.SIZE - 1;
    }
    Packed.INTS.set(bytes, at, (int) pending);
    Packed.INTS.set(bytes, OUTLIERS_AT, outliers.size() / Long.BYTES);
    return outliers.size() == 0 ? bytes : Packed.join(bytes, outliers.toArray());
  }

  /** The bytes that packed values take at the start of a message. */
  public static int length(byte[] message) {
    ByteBuffer header = Packed.view(message);
    return length(header.getInt(0), message[WIDTH_AT], header.getInt(OUTLIERS_AT));
  }

  /** Spare words follow, so that any value can be read as part of a long. */
  private static int length(int count, int width, int outliers) {
    long words = (long) count * width / Integer.SIZE + 3;
    return Math.toIntExact(HEADER_BYTES + words * Integer.BYTES + (long) outliers * Long.BYTES);
  }

  /** The values of all the messages, end to end. */
  public static int[] ints(byte[]... messages) {
    long count = Arrays.stream(messages).mapToLong(bytes -> Packed.view(bytes).getInt()).sum();
    int[] values = new int[Math.toIntExact(count)];
    int next = 0;
    for (byte[] message : messages) {
      next = unpack(message, values, next);
    }
    return values;
  }

  /** Writes the message's values from {@code into[first]} on, and returns where they end. */
  public static int unpack(byte[] message, int[] into, int first) {
    ByteBuffer in = Packed.view(message);
    int count = in.getInt();
    int base = in.getInt();
    int width = in.get();
    boolean gaps = in.get() != 0;
    int outliers = in.getInt();
    in.position(length(count, width, 0));
    long mask = (1L << width) - 1;
    for (int next = 0; next < count; outliers--) {
      int stop = outliers > 0 ? in.getInt() : count;
      for (long bit = (long) next * width; next < stop; next++, bit += width) {
        long word = (long) Packed.LONGS.get(message, HEADER_BYTES + (int) (bit >>> 3));
        into[first + next] = base + (int) (word >>> (bit & 7) & mask);
        base = gaps ? into[first + next] : base;
      }
      if (outliers > 0) {
        into[first + next] = in.getInt();
        base = gaps ? into[first + next] : base;
        next++;
      }
    }
    return first + count;
  }

  /** Packs {@code values[from..to)}, each in as many bytes as it needs. */
  public static byte[] varints(long[] values, int from, int to) {
    ByteWriter out = new ByteWriter();
    for (int i = from; i < to; i++) {
      out.writeSignedVarLong(values[i]);
    }
    return out.toArray();
  }

  /** Fills {@code into[from..to)} with what {@link #varints} wrote. */
  public static void readVarints(byte[] message, long[] into, int from, int to) {
    ByteReader in = new ByteReader(message);
    for (int i = from; i < to; i++) {
      into[i] = in.readSignedVarLong();
    }
    in.expectEnd();
  }
}
