package org.crosscut.protocol.wire;

/**
 * To a bank, from the hub or from the peer: the clusters of its ghosts at a peer, in the order of
 * that list. Each {@link #SEGMENT} ghosts, or the last of them, are one of the topic's {@linkplain
 * Topics#piece pieces}.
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

  /** As a peer sends them. */
  public static final String TOPIC = "ghost-labels";

  private GhostLabels() {}

  /** As the hub sends them. */
  public static String topic(int peer) {
    return TOPIC + "/" + peer;
  }

  /** Codes {@code labels[from..to)}. */
  public static byte[] encode(int limit, int[] labels, int from, int to) {
    SymbolWriter out = new SymbolWriter(to - from);
    new LabelRuns(limit).put(out, labels, from, to);
    return out.seal(TOPIC, 3);
  }

  /** Fills {@code labels[from..to)}. */
  public static void decode(byte[] bytes, int limit, int[] labels, int from, int to) {
    SymbolReader in = SymbolReader.open(TOPIC, 3, bytes);
    LabelRuns.get(in, limit, labels, from, to);
    in.expectEnd();
  }
}
