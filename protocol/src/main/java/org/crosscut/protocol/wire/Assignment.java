package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From the hub to a bank: its accounts' clusters, and what it needs to refine them. The rows of
 * each {@link EdgePage} are one of the topic's {@linkplain Topics#piece pieces}.
 *
 * <pre>
 * Assignment = Envelope("assignment", 5, limit:varint)
 * Totals     = Envelope("assignment-totals", 1, Symbols(length (high low)*))
 * Labels     = Envelope("assignment-page", 2, Symbols({@link LabelRuns Run}*))    one for each block
 * Holds      = Envelope("assignment-holds", 1, Symbols(hold*))
 * </pre>
 *
 * <p>A row's <em>hold</em> is a class of the weight that other banks pay it from within its
 * cluster.
 *
 * @param limit the number of clusters and islands
 */
public record Assignment(int limit) {
  public static final String TOPIC = "assignment";

  public static final String TOTALS_TOPIC = "assignment-totals";

  /** These take the hub a pass, during which the banks swap their ghosts' labels. */
  public static final String HOLDS_TOPIC = "assignment-holds";

  private static final String PAGE = "assignment-page";

  /** Totals take this many bytes a cluster, and the halves in one place are much alike. */
  private static final int TOTALS_PERIOD = 6;

  public byte[] encode() {
    return Envelope.seal(TOPIC, 5, new ByteWriter().writeVarInt(limit).toArray());
  }

  public static Assignment decode(byte[] bytes) {
    ByteReader in = Envelope.read(TOPIC, 5, bytes);
    Assignment assignment = new Assignment(in.readVarInt());
    in.expectEnd();
    return assignment;
  }

  /** Takes the clusters' encoded cuts and volumes in the sparsifier. Each byte goes as halves. */
  public static byte[] encodeTotals(byte[] totals) {
    SymbolWriter out = new SymbolWriter(2 * totals.length);
    out.put(2 * TOTALS_PERIOD, totals.length);
    for (int i = 0; i < totals.length; i++) {
      out.put(2 * (i % TOTALS_PERIOD), totals[i] >> 4 & 0xf);
      out.put(2 * (i % TOTALS_PERIOD) + 1, totals[i] & 0xf);
    }
    return out.seal(TOTALS_TOPIC, 1);
  }

  public static byte[] decodeTotals(byte[] bytes) {
    SymbolReader in = SymbolReader.open(TOTALS_TOPIC, 1, bytes);
    byte[] totals = new byte[in.getCount(2 * TOTALS_PERIOD)];
    for (int i = 0; i < totals.length; i++) {
      int high = in.get(2 * (i % TOTALS_PERIOD));
      totals[i] = (byte) (high << 4 | in.get(2 * (i % TOTALS_PERIOD) + 1));
    }
    in.expectEnd();
    return totals;
  }

  /**
   * Codes one page.
   *
   * @param runs its rows' {@link LabelRuns#starts}
   */
  public static byte[] encodePage(int limit, int[] runs, int[] labels) {
    SymbolWriter out = new SymbolWriter(runs[runs.length - 1]);
    LabelRuns coder = new LabelRuns(limit);
    for (int run = 0; run + 1 < runs.length; run++) {
      coder.put(out, labels, runs[run], runs[run + 1]);
    }
    return out.seal(PAGE, 2);
  }

  /** Fills the labels from {@code offset} on. */
  public void decodePage(byte[] bytes, int[] runs, int[] labels, int offset) {
    SymbolReader in = SymbolReader.open(PAGE, 2, bytes);
    for (int run = 0; run + 1 < runs.length; run++) {
      LabelRuns.get(in, limit, labels, offset + runs[run], offset + runs[run + 1]);
    }
    in.expectEnd();
  }

  /** Codes a page's stretch of the holds. */
  public static byte[] encodeHolds(byte[] holds, int from, int to) {
    SymbolWriter out = new SymbolWriter(to - from);
    for (int i = from, history = 0; i < to; history = remember(history, holds[i++])) {
      out.put(holdContext(history), holds[i]);
    }
    return out.seal(HOLDS_TOPIC, 1);
  }

  public static void decodeHolds(byte[] bytes, byte[] holds, int from, int to) {
    SymbolReader in = SymbolReader.open(HOLDS_TOPIC, 1, bytes);
    for (int i = from, history = 0; i < to; history = remember(history, holds[i++])) {
      holds[i] = (byte) in.get(holdContext(history));
    }
    in.expectEnd();
  }

  /** Holds are common in some blocks and rare in others; the last two rows tell which this is. */
  private static int holdContext(int history) {
    return Integer.bitCount(history);
  }

  private static int remember(int history, int hold) {
    return (history & 1) << 1 | Integer.signum(hold);
  }
}
