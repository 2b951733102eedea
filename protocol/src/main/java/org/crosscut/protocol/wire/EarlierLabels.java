package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From a bank to the hub: where its accounts were in the last clustering that it has.
 *
 * <pre>
 * Round = Envelope("earlier-labels", 3, round:varint)
 * Page  = Envelope("earlier-page", 1, limit:varint Symbols(Block*))    for each {@link EdgePage}
 * Block = {@link LabelRuns Run}          labels plus one, for each block with rows on the page
 * </pre>
 *
 * <p>Pages are the topic's {@linkplain Topics#piece pieces}. A bank with no clustering sends {@link
 * Lineage#NO_ROUND} and nothing more.
 */
public final class EarlierLabels {
  public static final String TOPIC = "earlier-labels";

  private static final String PAGE = "earlier-page";

  private EarlierLabels() {}

  public static byte[] encodeRound(long round) {
    return Envelope.seal(TOPIC, 3, new ByteWriter().writeVarLong(round).toArray());
  }

  public static long decodeRound(byte[] bytes) {
    return Envelope.read(TOPIC, 3, bytes).readVarLong();
  }

  /**
   * Codes one page.
   *
   * @param labels of its rows, with -1 for an account that the round did not have
   * @param runs their {@link LabelRuns#starts}
   */
  public static byte[] encodePage(int[] labels, int[] runs) {
    int[] shifted = Arrays.stream(labels).map(label -> label + 1).toArray();
    int limit = Arrays.stream(shifted).max().orElse(0) + 1;
    SymbolWriter out = new SymbolWriter(shifted.length);
    LabelRuns coder = new LabelRuns(limit);
    for (int run = 0; run + 1 < runs.length; run++) {
      coder.put(out, shifted, runs[run], runs[run + 1]);
    }
    return Envelope.seal(PAGE, 1, out.writeTo(new ByteWriter().writeVarInt(limit)).toArray());
  }

  public static int[] decodePage(byte[] bytes, int[] runs) {
    ByteReader fields = Envelope.read(PAGE, 1, bytes);
    int limit = fields.readVarInt();
    SymbolReader in = new SymbolReader(fields);
    int[] labels = new int[runs[runs.length - 1]];
    for (int run = 0; run + 1 < runs.length; run++) {
      LabelRuns.get(in, limit, labels, runs[run], runs[run + 1]);
    }
    in.expectEnd();
    Arrays.setAll(labels, row -> labels[row] - 1);
    return labels;
  }
}
