package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;

/** Reads what {@link SymbolWriter} wrote. Any mismatch throws {@link FormatException}. */
public final class SymbolReader {
  private final byte[][] tokenOfSlot = new byte[SymbolCode.CONTEXTS][];
  private final int[][] ranges = new int[SymbolCode.CONTEXTS][];

  /** Both have a tail of zeros, so that the next bits can be read before they are needed. */
  private final byte[] raw;

  private final byte[] coded;
  private long remaining;
  private long rawBitsRead;
  private int codedAt;
  private int state;

  /** Consumes the symbols' bytes from {@code in} at once. */
  public SymbolReader(ByteReader in) {
    for (int contexts = in.readVarInt(); contexts > 0; contexts--) {
      readTable(in);
    }
    raw = padded(in.readBytes());
    coded = padded(in.readBytes());
    state = word(0) << Character.SIZE | word(Character.BYTES);
    codedAt = Integer.BYTES;
  }

  static byte[] padded(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length + Long.BYTES);
  }

  /** Reads what {@link SymbolWriter#seal} wrote. */
  public static SymbolReader open(String name, int version, byte[] sealed) {
    return new SymbolReader(Envelope.read(name, version, sealed));
  }

  private void readTable(ByteReader in) {
    int context = in.readByte();
    int[] counts = SymbolTables.read(in, SymbolCode.ALPHABET);
    remaining += Arrays.stream(counts).asLongStream().sum();
    ranges[context] = SymbolCode.ranges(counts);
    tokenOfSlot[context] = new byte[SymbolCode.FREQUENCY_TOTAL];
    for (int token = 0; token < counts.length; token++) {
      int first = ranges[context][token] & 0xffff;
      int frequency = ranges[context][token] >>> Character.SIZE;
      Arrays.fill(tokenOfSlot[context], first, first + frequency, (byte) token);
    }
  }

  public int get(int context) {
    byte[] tokens = tokenOfSlot[context];
    if (tokens == null || --remaining < 0 || isPastEnd()) {
      throw new FormatException("more symbols were expected than were written");
    }
    int slot = state & (SymbolCode.FREQUENCY_TOTAL - 1);
    int token = tokens[slot];
    int range = ranges[context][token];
    int next = (range >>> 16) * (state >>> SymbolCode.FREQUENCY_BITS) + slot - (range & 0xffff);
    // Whether a word is due is a coin's toss, so masks take the place of a branch.
    int due = ((next >>> Character.SIZE) - 1) >> 31;
    state = next << (due & Character.SIZE) | (word(codedAt) & due);
    codedAt += due & Character.BYTES;
    int count = SymbolCode.rawBits(token);
    long bits = (long) Packed.LONGS.get(raw, (int) (rawBitsRead >>> 3)) >>> (rawBitsRead & 7);
    rawBitsRead += count;
    return (int) SymbolCode.base(token) + ((int) bits & ((1 << count) - 1));
  }

  /** A number that must be below {@code limit}. */
  public int getBelow(int context, long limit) {
    int value = get(context);
    if (value >= limit) {
      throw new FormatException("expected a number below " + limit + ", found " + value);
    }
    return value;
  }

  /** The number of items that follow, each of which has at least one symbol. */
  public int getCount(int context) {
    return getBelow(context, remaining);
  }

  public int getSigned(int context) {
    int zigzag = get(context);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Fills {@code into[from..to)} with what {@link SymbolWriter#putAscending} wrote. */
  public void getAscending(int firstContext, int[] into, int from, int to, int low, int high) {
    int next = low;
    for (int i = from; i < to; i++) {
      into[i] =
          next + getBelow(firstContext + SymbolCode.gapContext(high - next, to - i), high - next);
      next = into[i] + 1;
    }
  }

  public int[] getSet(int firstContext, int high) {
    int[] values = new int[getCount(firstContext)];
    getAscending(firstContext, values, 0, values.length, 0, high);
    return values;
  }

  /** Refuses symbols that are left over, or a coder that did not come back to its first state. */
  public void expectEnd() {
    if (remaining != 0
        || state != SymbolCode.STATE_FLOOR
        || codedAt != coded.length - Long.BYTES
        || isPastEnd()) {
      throw new FormatException("the symbols read are not those that were written");
    }
  }

  private boolean isPastEnd() {
    return codedAt > coded.length - Long.BYTES
        || rawBitsRead > (long) (raw.length - Long.BYTES) * Byte.SIZE;
  }

  private int word(int at) {
    return (char) SymbolCode.WORD.get(coded, at);
  }
}
