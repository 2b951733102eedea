package org.crosscut.protocol.wire;

/**
 * From the hub to a bank: the clusters of its ghosts at one peer, in the order of that list.
 *
 * <pre>
 * Labels = Envelope("ghost-labels", 1, Symbols({@link LabelRuns Run}))
 * </pre>
 */
public final class GhostLabels {
  private static final String NAME = "ghost-labels";

  private GhostLabels() {}

  public static String topic(int peer) {
    return NAME + "/" + peer;
  }

  public static byte[] encode(int[] labels, int limit) {
    SymbolWriter out = new SymbolWriter();
    new LabelRuns(limit).put(out, labels, 0, labels.length);
    return out.seal(NAME, 1);
  }

  /** Fills {@code labels[from..to)}. */
  public static void decode(byte[] bytes, int limit, int[] labels, int from, int to) {
    SymbolReader in = SymbolReader.open(NAME, 1, bytes);
    LabelRuns.get(in, limit, labels, from, to);
    in.expectEnd();
  }
}
