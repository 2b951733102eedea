package org.crosscut.bank.align;

import java.util.Arrays;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * A whole set of ghosts by the leading bits of their tokens: three or four bytes each, however long
 * the ids are.
 *
 * <pre>
 * TokenList = Envelope("tokens", 1, Symbols(count (gap rest){count}))
 * </pre>
 *
 * <p>A {@code gap} is between two ascending {@linkplain Request#PREFIX_BITS prefixes}, and the
 * {@code rest} is the bits that follow.
 */
final class TokenList {
  static final String FORMAT = "tokens";

  private static final int COUNT = 0;
  private static final int GAP = 1;
  private static final int REST = 2;

  private TokenList() {}

  static byte[] encode(long[] tokens, int bits) {
    long[] keys = Arrays.stream(tokens).map(token -> Unknown.key(token, bits)).sorted().toArray();
    int restBits = bits - Request.PREFIX_BITS;
    SymbolWriter out = new SymbolWriter(2 * keys.length);
    out.put(COUNT, keys.length);
    long previous = 0;
    for (long key : keys) {
      out.put(GAP, (int) ((key >>> restBits) - previous));
      out.put(REST, (int) (key & ((1 << restBits) - 1)));
      previous = key >>> restBits;
    }
    return out.seal(FORMAT, 1);
  }

  /** The tokens' {@linkplain Unknown#key keys}. */
  static long[] decode(byte[] sealed, int bits) {
    SymbolReader in = SymbolReader.open(FORMAT, 1, sealed);
    int restBits = bits - Request.PREFIX_BITS;
    long[] keys = new long[in.getCount(COUNT)];
    long prefix = 0;
    for (int i = 0; i < keys.length; i++) {
      prefix += in.getBelow(GAP, (1L << Request.PREFIX_BITS) - prefix);
      keys[i] = prefix << restBits | in.getBelow(REST, 1L << restBits);
    }
    in.expectEnd();
    return keys;
  }
}
