package org.crosscut.protocol.wire;

import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;
import org.crosscut.protocol.outcome.Lineage;

/**
 * From a bank to the hub: where its accounts were in the last clustering that it has.
 *
 * <pre>
 * Labels  = Envelope("earlier-labels", 2, round:varint {@link Segments})
 * Segment = limit:varint Symbols(Block*)      one for the rows of each {@link EdgePage}
 * Block   = {@link LabelRuns Run}             labels plus one, for each block with rows on the page
 * </pre>
 *
 * <p>A bank with no clustering sends {@link Lineage#NO_ROUND} and nothing more.
 */
public final class EarlierLabels {
  public static final String TOPIC = "earlier-labels";

  private EarlierLabels() {}

  public static byte[] none() {
    return encode(Lineage.NO_ROUND, new int[0], new int[0]);
  }

  /** {@code labels} are by row, and -1 for an account that the round did not have. */
  public static byte[] encode(long round, int[] labels, int[] blockStarts) {
    List<byte[]> pages =
        Parallel.map(EdgePage.count(labels.length), page -> page(labels, page, blockStarts));
    return Envelope.seal(
        TOPIC, 2, Segments.write(new ByteWriter().writeVarLong(round), pages).toArray());
  }

  private static byte[] page(int[] labels, int page, int[] blockStarts) {
    int[] runs = runs(page, labels.length, blockStarts);
    int[] shifted = new int[runs[runs.length - 1]];
    int limit = 1;
    for (int i = 0; i < shifted.length; i++) {
      shifted[i] = labels[page * EdgePage.ROWS + i] + 1;
      limit = Math.max(limit, shifted[i] + 1);
    }
    SymbolWriter out = new SymbolWriter(shifted.length);
    LabelRuns coder = new LabelRuns(limit);
    for (int run = 0; run + 1 < runs.length; run++) {
      coder.put(out, shifted, runs[run], runs[run + 1]);
    }
    return out.writeTo(new ByteWriter().writeVarInt(limit)).toArray();
  }

  public static long round(byte[] bytes) {
    return Envelope.read(TOPIC, 2, bytes).readVarLong();
  }

  /** The segments of a message that names a round, from a bank with this many rows. */
  public static List<byte[]> pages(byte[] bytes, int rows) {
    ByteReader fields = Envelope.read(TOPIC, 2, bytes);
    fields.readVarLong();
    return Segments.read(fields, EdgePage.count(rows));
  }

  /** The labels of one page's rows. {@code blockStarts} need only have those on that page. */
  public static int[] decode(byte[] segment, int page, int rows, int[] blockStarts) {
    ByteReader fields = new ByteReader(segment);
    int limit = fields.readVarInt();
    SymbolReader in = new SymbolReader(fields);
    int[] runs = runs(page, rows, blockStarts);
    int[] labels = new int[runs[runs.length - 1]];
    for (int run = 0; run + 1 < runs.length; run++) {
      LabelRuns.get(in, limit, labels, runs[run], runs[run + 1]);
    }
    in.expectEnd();
    for (int i = 0; i < labels.length; i++) {
      labels[i]--;
    }
    return labels;
  }

  private static int[] runs(int page, int rows, int[] blockStarts) {
    int first = page * EdgePage.ROWS;
    return LabelRuns.starts(blockStarts, first, first + Math.min(EdgePage.ROWS, rows - first));
  }
}
