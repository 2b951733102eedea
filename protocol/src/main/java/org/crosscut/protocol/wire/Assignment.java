package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Segments;

/**
 * From the hub to a bank: its accounts' clusters, and what it needs to refine them.
 *
 * <pre>
 * Assignment = Envelope("assignment", 2, limit:varint Totals {@link Segments})
 * Totals     = Symbols(length (high low)*)               the halves of each byte
 * Segment    = rows:varint Symbols(Block*)               segments follow each other by row
 * Block      = labels:{@link LabelRuns Run} hold*        for each block with rows in the segment
 * </pre>
 *
 * @param limit the number of clusters and islands
 * @param totals the clusters' encoded cuts and volumes in the sparsifier
 * @param labels by row
 * @param holds by row: a class of the weight that other banks pay it from within its cluster
 */
public record Assignment(int limit, byte[] totals, int[] labels, byte[] holds) {
  public static final String TOPIC = "assignment";

  /** Totals take this many bytes a cluster, and the halves in one place are much alike. */
  private static final int TOTALS_PERIOD = 6;

  /**
   * Codes consecutive rows, whose labels and holds begin at {@code offset}.
   *
   * @param runs the rows' {@link LabelRuns#starts}
   */
  public static byte[] segment(int limit, int[] runs, int[] labels, byte[] holds, int offset) {
    int rows = runs[runs.length - 1];
    SymbolWriter out = new SymbolWriter(2 * rows);
    LabelRuns coder = new LabelRuns(limit);
    for (int run = 0, history = 0; run + 1 < runs.length; run++) {
      coder.put(out, labels, offset + runs[run], offset + runs[run + 1]);
      for (int i = offset + runs[run]; i < offset + runs[run + 1]; i++) {
        out.put(holdContext(history), holds[i]);
        history = remember(history, holds[i]);
      }
    }
    return out.writeTo(new ByteWriter().writeVarInt(rows)).toArray();
  }

  public static byte[] seal(int limit, byte[] totals, List<byte[]> segments) {
    ByteWriter fields = writeTotals(totals, new ByteWriter().writeVarInt(limit));
    return Envelope.seal(TOPIC, 2, Segments.write(fields, segments).toArray());
  }

  /** The arrays get {@code length} entries, of which those past the rows are zero. */
  public static Assignment decode(byte[] bytes, int[] blockStarts, int length) {
    ByteReader fields = Envelope.read(TOPIC, 2, bytes);
    Assignment read =
        new Assignment(fields.readVarInt(), readTotals(fields), new int[length], new byte[length]);
    List<ByteReader> segments = Segments.read(fields).stream().map(ByteReader::new).toList();
    long[] starts = new long[segments.size() + 1];
    Arrays.setAll(starts, i -> i == 0 ? 0 : starts[i - 1] + segments.get(i - 1).readVarInt());
    int rows = blockStarts[blockStarts.length - 1];
    if (starts[segments.size()] != rows) {
      throw new FormatException(
          "expected labels for " + rows + " rows, found " + starts[segments.size()]);
    }
    Parallel.forEach(
        segments.size(),
        i -> read.fill(segments.get(i), blockStarts, (int) starts[i], (int) starts[i + 1]));
    return read;
  }

  private static ByteWriter writeTotals(byte[] totals, ByteWriter fields) {
    SymbolWriter out = new SymbolWriter(2 * totals.length);
    out.put(2 * TOTALS_PERIOD, totals.length);
    for (int i = 0; i < totals.length; i++) {
      out.put(2 * (i % TOTALS_PERIOD), totals[i] >> 4 & 0xf);
      out.put(2 * (i % TOTALS_PERIOD) + 1, totals[i] & 0xf);
    }
    return out.writeTo(fields);
  }

  private static byte[] readTotals(ByteReader fields) {
    SymbolReader in = new SymbolReader(fields);
    byte[] totals = new byte[in.getCount(2 * TOTALS_PERIOD)];
    for (int i = 0; i < totals.length; i++) {
      int high = in.get(2 * (i % TOTALS_PERIOD));
      totals[i] = (byte) (high << 4 | in.get(2 * (i % TOTALS_PERIOD) + 1));
    }
    in.expectEnd();
    return totals;
  }

  private void fill(ByteReader segment, int[] blockStarts, int from, int to) {
    SymbolReader in = new SymbolReader(segment);
    int[] runs = LabelRuns.starts(blockStarts, from, to);
    for (int run = 0, history = 0; run + 1 < runs.length; run++) {
      LabelRuns.get(in, limit, labels, from + runs[run], from + runs[run + 1]);
      for (int row = from + runs[run]; row < from + runs[run + 1]; row++) {
        holds[row] = (byte) in.get(holdContext(history));
        history = remember(history, holds[row]);
      }
    }
    in.expectEnd();
  }

  /** Holds are common in some blocks and rare in others; the last two rows tell which this is. */
  private static int holdContext(int history) {
    return LabelRuns.CONTEXTS + Integer.bitCount(history);
  }

  private static int remember(int history, int hold) {
    return (history & 1) << 1 | Integer.signum(hold);
  }
}
