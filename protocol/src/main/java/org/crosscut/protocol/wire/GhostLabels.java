package org.crosscut.protocol.wire;

/**
 * From the hub to a bank: the clusters of its ghosts at one peer, in the order of that list. Each
 * {@link #SEGMENT} ghosts, or the last of them, are one of the topic's {@linkplain Topics#piece
 * pieces}.
 *
 * <pre>
 * Labels = Envelope("ghost-labels", 3, Symbols({@link LabelRuns Run}))
 * </pre>
 */
public final class GhostLabels {
  /**
   * Every message about a list of ghosts is about this many. Each repeats a palette of up to k
   * labels, which they make up for.
   */
  public static final int SEGMENT = 1 << 17;

  private static final String NAME = "ghost-labels";

  private GhostLabels() {}

  public static String topic(int peer) {
    return NAME + "/" + peer;
  }

  /** Codes {@code labels[from..to)}. */
  public static byte[] encode(int limit, int[] labels, int from, int to) {
    SymbolWriter out = new SymbolWriter(to - from);
    new LabelRuns(limit).put(out, labels, from, to);
    return out.seal(NAME, 3);
  }

  /** Fills {@code labels[from..to)}. */
  public static void decode(byte[] bytes, int limit, int[] labels, int from, int to) {
    SymbolReader in = SymbolReader.open(NAME, 3, bytes);
    LabelRuns.get(in, limit, labels, from, to);
    in.expectEnd();
  }
}
