package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.wire.BitReader;
import org.crosscut.protocol.wire.BitWriter;

/**
 * A whole slice of ghosts by the leading bits of their tokens: about four bytes each, however long
 * the ids are.
 *
 * <pre>
 * TokenList = Envelope("tokens", 2, count:varint Bits(gap{count}))
 * </pre>
 *
 * <p>A {@code gap} is between two ascending prefixes, in the Rice code that suits their mean.
 */
final class TokenList {
  static final String FORMAT = "tokens";

  private TokenList() {}

  /** The tokens ascend, unsigned. */
  static byte[] encode(long[] tokens, int bits) {
    BitWriter out = new BitWriter(new ByteWriter().writeVarInt(tokens.length));
    int low = BitWriter.riceBits(1L << bits, tokens.length);
    long previous = 0;
    for (long token : tokens) {
      long prefix = token >>> (Long.SIZE - bits);
      out.putRice(prefix - previous, low);
      previous = prefix;
    }
    return Envelope.seal(FORMAT, 2, out.finish().toArray());
  }

  /** The prefixes, ascending. */
  static long[] decode(byte[] sealed, int bits) {
    ByteReader fields = Envelope.read(FORMAT, 2, sealed);
    int count = fields.readVarInt();
    BitReader in = new BitReader(fields);
    int low = BitWriter.riceBits(1L << bits, count);
    LongArrayList prefixes = new LongArrayList();
    for (long prefix = 0; prefixes.size() < count; prefixes.add(prefix)) {
      prefix += in.getRice(low, (1L << bits) - prefix);
    }
    fields.expectEnd();
    return prefixes.toLongArray();
  }
}
