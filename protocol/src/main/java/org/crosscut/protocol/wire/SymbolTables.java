package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * The two forms of a table of tokens' counts. A tight one has less than half the bytes, but no
 * release before 0.5 reads it.
 *
 * <pre>
 * Counts = Plain | 0:varint Tight
 * Plain  = tokens:varint count:varint{tokens}
 * Tight  = tokens:varint Bits((change:rice low)*)
 * change = the count's number of bits less that of the last, zigzagged
 * low    = the count without its leading bit
 * </pre>
 */
enum SymbolTables {
  PLAIN,
  TIGHT;

  /** At least one count is positive. */
  void write(int[] counts, ByteWriter out) {
    int tokens = counts.length;
    while (counts[tokens - 1] == 0) {
      tokens--;
    }
    if (this == PLAIN) {
      out.writeVarInt(tokens);
      Arrays.stream(counts, 0, tokens).forEach(out::writeVarInt);
      return;
    }
    BitWriter bits = new BitWriter(out.writeVarInt(0).writeVarInt(tokens));
    for (int token = 0, width = 0; token < tokens; token++) {
      int change = Integer.SIZE - Integer.numberOfLeadingZeros(counts[token]) - width;
      width += change;
      bits.putRice(change << 1 ^ change >> 31, 0);
      bits.put(counts[token] - Integer.highestOneBit(counts[token]), Math.max(0, width - 1));
    }
    bits.finish();
  }

  /** Reads either form. */
  static int[] read(ByteReader in, int alphabet) {
    int plainTokens = in.readVarInt();
    int tokens = plainTokens == 0 ? in.readVarInt() : plainTokens;
    if (tokens < 1 || tokens > alphabet) {
      throw new FormatException("a table of symbols has " + tokens + " entries");
    }
    int[] counts = new int[tokens];
    if (plainTokens > 0) {
      Arrays.setAll(counts, _ -> in.readVarInt());
      return counts;
    }
    BitReader bits = new BitReader(in);
    for (int token = 0, width = 0; token < tokens; token++) {
      int zigzag = (int) bits.getRice(0, 2 * Integer.SIZE);
      width += zigzag >>> 1 ^ -(zigzag & 1);
      if (width < 0 || width >= Integer.SIZE) {
        throw new FormatException("a count of symbols has " + width + " bits");
      }
      counts[token] = width == 0 ? 0 : 1 << width - 1 | (int) bits.get(width - 1);
    }
    return counts;
  }
}
