package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;

/**
 * Entropy-codes a sequence of numbers, each under one of 256 <em>contexts</em>. Numbers that share
 * a context share a distribution, which is counted here and sent along. The reader must ask for the
 * same contexts in the same order. The coder is static rANS (Duda, 2013).
 *
 * <pre>
 * Symbols = contexts:varint Table{contexts} raw:bytes coded:bytes
 * Table   = context:u8 {@link SymbolTables Counts}
 * raw     = the bits that tokens leave out, lowest first
 * coded   = state:u32 word:u16*      big-endian, in the order read; 12-bit frequencies
 * </pre>
 *
 * <p>{@link SymbolCode} turns numbers into tokens, and counts into frequencies.
 */
public final class SymbolWriter {
  /** How many contexts, from the one given, {@link #putAscending} uses. */
  public static final int ASCENDING_CONTEXTS = 32;

  private final int[][] counts = new int[SymbolCode.CONTEXTS][];
  private char[] symbols;
  private int size;
  private byte[] raw;
  private int rawBytes;
  private long pendingBits;
  private int pendingCount;

  public SymbolWriter() {
    this(0);
  }

  /** Makes room for a few more numbers than expected. Any amount may be appended. */
  public SymbolWriter(int expected) {
    symbols = new char[expected + expected / 8 + 256];
    raw = new byte[symbols.length];
  }

  /** Appends a number that is not negative. */
  public void put(int context, int value) {
    if (value < 0) {
      throw new IllegalArgumentException("expected a number >= 0, got " + value);
    }
    int token = SymbolCode.of(value);
    if (counts[context] == null) {
      counts[context] = new int[SymbolCode.ALPHABET];
    }
    counts[context][token]++;
    if (size == symbols.length || rawBytes + Long.BYTES > raw.length) {
      grow();
    }
    symbols[size++] = (char) (context << Byte.SIZE | token);
    long bits = pendingBits | (value - SymbolCode.base(token)) << pendingCount;
    int count = pendingCount + SymbolCode.rawBits(token);
    Packed.LONGS.set(raw, rawBytes, bits);
    rawBytes += count >>> 3;
    pendingBits = bits >>> (count & ~7);
    pendingCount = count & 7;
  }

  private void grow() {
    if (size == symbols.length) {
      symbols = Arrays.copyOf(symbols, Math.addExact(size, size / 2));
    }
    if (rawBytes + Long.BYTES > raw.length) {
      raw = Arrays.copyOf(raw, Math.addExact(raw.length, raw.length / 2));
    }
  }

  /** Appends a number of either sign and below 2^30 in size. */
  public void putSigned(int context, int value) {
    put(context, (value << 1) ^ (value >> 31));
  }

  /**
   * Appends {@code values[from..to)}, which strictly ascend within {@code [low, high)}, as gaps.
   * Their number is not written. A random subset costs close to its entropy at any density.
   */
  public void putAscending(int firstContext, int[] values, int from, int to, int low, int high) {
    int next = low;
    for (int i = from; i < to; i++) {
      if (values[i] < next || values[i] >= high) {
        throw new IllegalArgumentException(
            "expected a number in [%d, %d), got %d".formatted(next, high, values[i]));
      }
      put(firstContext + SymbolCode.gapContext(high - next, to - i), values[i] - next);
      next = values[i] + 1;
    }
  }

  /** Appends the size of a set of numbers below {@code high}, and then its ascending members. */
  public void putSet(int firstContext, int[] values, int high) {
    put(firstContext, values.length);
    putAscending(firstContext, values, 0, values.length, 0, high);
  }

  /** Codes all that was appended. The writer must not be used afterwards. */
  public ByteWriter writeTo(ByteWriter out) {
    return writeTo(out, SymbolTables.PLAIN);
  }

  ByteWriter writeTo(ByteWriter out, SymbolTables tables) {
    int[][] ranges = new int[SymbolCode.CONTEXTS][];
    out.writeVarInt((int) Arrays.stream(counts).filter(table -> table != null).count());
    for (int context = 0; context < counts.length; context++) {
      if (counts[context] != null) {
        tables.write(counts[context], out.writeByte(context));
        ranges[context] = SymbolCode.ranges(counts[context]);
      }
    }
    int rawLength = rawBytes + Integer.signum(pendingCount);
    out.writeVarInt(rawLength).writeRaw(raw, 0, rawLength);
    return writeCoded(ranges, out);
  }

  /** The symbols as the whole payload of an {@link Envelope}. */
  public byte[] seal(String name, int version) {
    return Envelope.seal(name, version, writeTo(new ByteWriter()).toArray());
  }

  /** rANS is a stack: coding the last symbol first lets the reader go forward. */
  private ByteWriter writeCoded(int[][] ranges, ByteWriter out) {
    byte[] coded = new byte[Math.toIntExact((long) size * SymbolCode.FREQUENCY_BITS / 8 + 16)];
    int at = coded.length;
    int state = SymbolCode.STATE_FLOOR;
    for (int i = size - 1; i >= 0; i--) {
      int range = ranges[symbols[i] >>> Byte.SIZE][symbols[i] & 0xff];
      // The word is always written and seldom kept, since a branch here would be a guess.
      int due = SymbolCode.isFull(state, range);
      SymbolCode.WORD.set(coded, at - Character.BYTES, (char) state);
      at -= due & Character.BYTES;
      state = SymbolCode.push(state >>> (due & Character.SIZE), range);
    }
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      coded[--at] = (byte) (state >>> shift);
    }
    return out.writeVarInt(coded.length - at).writeRaw(coded, at, coded.length);
  }
}
