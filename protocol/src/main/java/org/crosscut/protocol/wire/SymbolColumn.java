package org.crosscut.protocol.wire;

import static org.crosscut.protocol.wire.SymbolCode.FREQUENCY_BITS;
import static org.crosscut.protocol.wire.SymbolCode.FREQUENCY_TOTAL;
import static org.crosscut.protocol.wire.SymbolCode.STATE_FLOOR;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;

/**
 * Entropy-codes many numbers that share one distribution. It is the code of {@link SymbolWriter},
 * but with no context to wait for, so its loops are flat, and two coders take turns in them. An
 * instance is one thread's means to read, and holds the numbers last read.
 *
 * <pre>
 * Column = count:varint [{@link SymbolTables Counts} raw:bytes coded:bytes]      unless it is empty
 * coded  = state:u32{2} word:u16*        the first coder has the numbers at even places
 * </pre>
 */
final class SymbolColumn {
  // A slot of the table is its place in its token's range, its frequency less one, and the token.
  private static final int FREQUENCY_SHIFT = Byte.SIZE;
  private static final int PLACE_SHIFT = FREQUENCY_SHIFT + FREQUENCY_BITS;
  private static final int SLOT_MASK = FREQUENCY_TOTAL - 1;

  private final int[] slots = new int[FREQUENCY_TOTAL];
  private byte[] tokens = new byte[0];

  /** They have room for one more. */
  long[] values = new long[1];

  /** Appends so many numbers, which are from 0 to {@link SymbolCode#MOST_WIDE}. */
  static void write(long[] values, int count, ByteWriter out) {
    out.writeVarInt(count);
    if (count == 0) return;
    byte[] tokens = new byte[count];
    int[] counts = new int[SymbolCode.WIDE_ALPHABET];
    Hoist.arrays(values, tokens);
    for (int i = 0; i < count; i++) {
      int token = SymbolCode.of(values[i]);
      tokens[i] = (byte) token;
      counts[token]++;
    }
    SymbolTables.TIGHT.write(counts, out);
    writeRaw(values, tokens, rawBytes(counts), out);
    writeCoded(tokens, SymbolCode.ranges(counts), out);
  }

  private static int rawBytes(int[] counts) {
    long bits = 0;
    for (int token = 0; token < counts.length; token++) {
      bits += (long) counts[token] * SymbolCode.rawBits(token);
    }
    return Math.toIntExact(Math.ceilDiv(bits, Byte.SIZE));
  }

  private static void writeRaw(long[] values, byte[] tokens, int length, ByteWriter out) {
    byte[] raw = new byte[length + Long.BYTES];
    Hoist.arrays(values, tokens);
    long pending = 0;
    for (int i = 0, at = 0, held = 0; i < tokens.length; i++) {
      int token = tokens[i] & 0xff;
      pending |= (values[i] - SymbolCode.base(token)) << held;
      held += SymbolCode.rawBits(token);
      Packed.LONGS.set(raw, at, pending);
      at += held >>> 3;
      pending >>>= held & ~7;
      held &= 7;
    }
    out.writeVarInt(length).writeRaw(raw, 0, length);
  }

  private static void writeCoded(byte[] tokens, int[] ranges, ByteWriter out) {
    byte[] coded = new byte[Math.toIntExact((long) tokens.length * FREQUENCY_BITS / 8 + 32)];
    Hoist.arrays(tokens, ranges);
    int at = coded.length;
    int state = STATE_FLOOR;
    int other = STATE_FLOOR;
    for (int i = tokens.length - 1; i >= 0; i--) {
      int range = ranges[tokens[i] & 0xff];
      int due = SymbolCode.isFull(state, range);
      SymbolCode.WORD.set(coded, at - Character.BYTES, (char) state);
      at -= due & Character.BYTES;
      int next = SymbolCode.push(state >>> (due & Character.SIZE), range);
      state = other;
      other = next;
    }
    out.writeVarInt(coded.length - at + 2 * Integer.BYTES).writeInt(other).writeInt(state);
    out.writeRaw(coded, at, coded.length);
  }

  /** Reads a column of at most so many numbers into {@link #values}, and returns their count. */
  int read(ByteReader in, long most) {
    int count = in.readVarInt();
    if (count == 0) return 0;
    int[] counts = SymbolTables.read(in, SymbolCode.WIDE_ALPHABET);
    if (count > Math.min(most, Integer.MAX_VALUE / 2)
        || Arrays.stream(counts).asLongStream().sum() != count) {
      throw new FormatException("a column cannot have the " + count + " numbers that it claims");
    }
    fillSlots(SymbolCode.ranges(counts));
    tokens = ByteArrays.grow(tokens, count, 0);
    values = LongArrays.grow(values, count + 1, 0);
    byte[] raw = SymbolReader.padded(in.readBytes());
    try {
      readCoded(SymbolReader.padded(in.readBytes()), count);
      readRaw(raw, count);
    } catch (IndexOutOfBoundsException _) {
      throw misread();
    }
    return count;
  }

  private void fillSlots(int[] ranges) {
    for (int token = 0; token < ranges.length; token++) {
      int frequency = ranges[token] >>> Character.SIZE;
      for (int place = 0, first = ranges[token] & 0xffff; place < frequency; place++) {
        slots[first + place] = place << PLACE_SHIFT | (frequency - 1) << FREQUENCY_SHIFT | token;
      }
    }
  }

  private void readCoded(byte[] coded, int count) {
    int[] table = slots;
    byte[] into = tokens;
    ByteReader states = new ByteReader(coded);
    int state = states.readInt();
    int other = states.readInt();
    int at = states.position();
    Hoist.arrays(table, into, coded);
    for (int i = 0; i < count; i++) {
      int slot = table[state & SLOT_MASK];
      into[i] = (byte) slot;
      int frequency = (slot >>> FREQUENCY_SHIFT & SLOT_MASK) + 1;
      int next = frequency * (state >>> FREQUENCY_BITS) + (slot >>> PLACE_SHIFT);
      int due = ((next >>> Character.SIZE) - 1) >> 31;
      state = other;
      other = next << (due & Character.SIZE) | ((char) SymbolCode.WORD.get(coded, at) & due);
      at += due & Character.BYTES;
    }
    if (state != STATE_FLOOR || other != STATE_FLOOR || at != coded.length - Long.BYTES) {
      throw misread();
    }
  }

  private void readRaw(byte[] raw, int count) {
    byte[] read = tokens;
    long[] into = values;
    Hoist.arrays(read, into, raw);
    long at = 0;
    for (int i = 0; i < count; i++) {
      int token = read[i] & 0xff;
      int width = SymbolCode.rawBits(token);
      long bits = (long) Packed.LONGS.get(raw, (int) (at >>> 3)) >>> (at & 7);
      into[i] = SymbolCode.base(token) + (bits & ((1L << width) - 1));
      at += width;
    }
    if (Math.ceilDiv(at, Byte.SIZE) != raw.length - Long.BYTES) throw misread();
  }

  private static FormatException misread() {
    return new FormatException("the symbols read are not those that were written");
  }
}
