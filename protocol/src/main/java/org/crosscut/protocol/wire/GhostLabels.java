package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From a bank to a peer: the clusters of the accounts that the peer pays, in the order of its list.
 * Each {@link #SEGMENT} ghosts, or the last of them, are one of the topic's {@linkplain
 * Topics#piece pieces}. Where most pairs cross, a long piece comes as {@link GuessedLabels}
 * instead.
 *
 * <pre>
 * Labels = Envelope("ghost-labels", 4, false Bits(label*) | true Symbols({@link LabelRuns Run}))
 * </pre>
 */
public final class GhostLabels {
  /**
   * Every message about a list of ghosts is about this many. Each repeats a palette of up to k
   * labels, which they make up for.
   */
  public static final int SEGMENT = 1 << 17;

  public static final String TOPIC = "ghost-labels";

  private GhostLabels() {}

  /** Codes {@code labels[from..to)}, with a palette if that is shorter. */
  public static byte[] encode(int limit, int[] labels, int from, int to) {
    SymbolWriter symbols = new SymbolWriter(to - from);
    new LabelRuns(limit).put(symbols, labels, from, to);
    ByteWriter out = symbols.writeTo(new ByteWriter().writeBoolean(true));
    int width = BitWriter.widthBelow(limit);
    if ((long) (to - from) * width / Byte.SIZE < out.size()) {
      BitWriter plain = new BitWriter(new ByteWriter().writeBoolean(false));
      for (int i = from; i < to; i++) plain.put(labels[i], width);
      out = plain.finish();
    }
    return Envelope.seal(TOPIC, 4, out.toArray());
  }

  /** Fills {@code labels[from..to)}. */
  public static void decode(byte[] bytes, int limit, int[] labels, int from, int to) {
    ByteReader fields = Envelope.read(TOPIC, 4, bytes);
    if (fields.readBoolean()) {
      SymbolReader in = new SymbolReader(fields);
      LabelRuns.get(in, limit, labels, from, to);
      in.expectEnd();
    } else {
      BitReader in = new BitReader(fields);
      for (int i = from; i < to; i++) labels[i] = in.getBelow(limit);
    }
    fields.expectEnd();
  }
}
