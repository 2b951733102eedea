package org.crosscut.bank.align;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * A set of tokens in brief: a filter that lets the receiver guess it, and a table that mends the
 * guess. The pairing is Graphene's (Ozisik and others, 2019), with gap-coded prefixes in place of a
 * Bloom filter.
 *
 * <pre>
 * Sketch = Envelope("sketch", 1, Symbols(set of prefixes) cells:longs)
 * </pre>
 */
record Sketch(int[] prefixes, DifferenceTable table) {
  private static final String FORMAT = "sketch";

  static Sketch of(long[] tokens, Request.ForSketch shape) {
    int ghosts = tokens.length;
    if (shape.filterBits() > Request.PREFIX_BITS
        || shape.cells() == 0
        || shape.cells() % DifferenceTable.PARTS != 0
        || shape.cells() > DifferenceTable.cellsFor(ghosts) + Remedies.TOKEN_BONUS_BYTES) {
      throw new FormatException(shape + " does not suit " + ghosts + " ghosts");
    }
    DifferenceTable table = new DifferenceTable(new long[shape.cells()]);
    Arrays.stream(tokens).forEach(table::toggle);
    return new Sketch(
        Arrays.stream(tokens)
            .mapToInt(token -> Slice.prefix(token, shape.filterBits()))
            .sorted()
            .distinct()
            .toArray(),
        table);
  }

  byte[] encode(Request.ForSketch shape) {
    SymbolWriter symbols = new SymbolWriter();
    symbols.putSet(0, prefixes, 1 << shape.filterBits());
    return Envelope.seal(
        FORMAT, 1, symbols.writeTo(new ByteWriter()).writeLongs(table.cells()).toArray());
  }

  static Sketch decode(byte[] sealed, Request.ForSketch shape) {
    ByteReader in = Envelope.read(FORMAT, 1, sealed);
    int[] prefixes = new SymbolReader(in).getSet(0, 1 << shape.filterBits());
    long[] cells = in.readLongs();
    in.expectEnd();
    if (cells.length != shape.cells()) {
      throw new FormatException("expected " + shape.cells() + " cells, found " + cells.length);
    }
    return new Sketch(prefixes, new DifferenceTable(cells));
  }
}
