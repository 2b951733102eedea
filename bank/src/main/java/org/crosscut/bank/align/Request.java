package org.crosscut.bank.align;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * All that a payee's bank says about a set: two sizes, or some of the payer's own tokens.
 *
 * <pre>
 * Request = Envelope("request", 1, Done | ForSketch | ForNames | ForAllNames | ForList)
 * Done        = 0:u8
 * ForSketch   = 1:u8 filterBits:u8 cells:varint     answered by a Sketch
 * ForNames    = 2:u8 Symbols(set of prefixes)       answered by a NameList
 * ForAllNames = 3:u8                                answered by a NameList
 * ForList     = 4:u8 bits:u8                        answered by a TokenList, or a NameList
 * </pre>
 */
sealed interface Request {
  /** Two sketches, a list, the names that are lacking, all names as a last resort, and done. */
  int MAX_STEPS = 6;

  /** The longest prefix of a token that is ever sent as a number. */
  int PREFIX_BITS = 30;

  /** The guess matches. */
  record Done() implements Request {}

  /** Asks for the leading bits of every token, and a table. With 0 bits the filter passes all. */
  record ForSketch(int filterBits, int cells) implements Request {}

  /** Asks for the names whose tokens have these prefixes, which ascend. */
  record ForNames(int[] prefixes) implements Request {}

  /** Asks for the whole set, by so many bits of each token or by name. */
  record ForList(int bits) implements Request {
    public ForList {
      if (bits < PREFIX_BITS || bits > Unknown.MOST_BITS) {
        throw new FormatException("a list cannot have " + bits + " bits of each token");
      }
    }
  }

  /** Asks for the whole set by name. */
  record ForAllNames() implements Request {}

  static String topic(int step) {
    return "align/request" + step;
  }

  static String replyTopic(int step) {
    return "align/reply" + step;
  }

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Done _ -> out.writeByte(0);
      case ForSketch sketch ->
          out.writeByte(1).writeByte(sketch.filterBits()).writeVarInt(sketch.cells());
      case ForNames names -> {
        SymbolWriter symbols = new SymbolWriter();
        symbols.putSet(0, names.prefixes(), 1 << PREFIX_BITS);
        symbols.writeTo(out.writeByte(2));
      }
      case ForAllNames _ -> out.writeByte(3);
      case ForList list -> out.writeByte(4).writeByte(list.bits());
    }
    return Envelope.seal("request", 1, out.toArray());
  }

  static Request decode(byte[] sealed) {
    ByteReader in = Envelope.read("request", 1, sealed);
    int kind = in.readByte();
    Request request =
        switch (kind) {
          case 0 -> new Done();
          case 1 -> new ForSketch(in.readByte(), in.readVarInt());
          case 2 -> new ForNames(new SymbolReader(in).getSet(0, 1 << PREFIX_BITS));
          case 3 -> new ForAllNames();
          case 4 -> new ForList(in.readByte());
          default -> throw new FormatException("expected a request kind below 5, found " + kind);
        };
    in.expectEnd();
    return request;
  }
}
