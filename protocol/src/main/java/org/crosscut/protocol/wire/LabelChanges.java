package org.crosscut.protocol.wire;

import java.util.stream.IntStream;

/**
 * The accounts that a bank's refinement moved: by row to the hub, and to each peer by place in its
 * list of ghosts. Only the k clusters gain accounts.
 *
 * <pre>
 * Changes = Envelope("label-changes", 1, Symbols(places:set labels:{@link LabelRuns Run}))
 * </pre>
 */
public final class LabelChanges {
  public static final String TOPIC = "label-changes";

  private LabelChanges() {}

  public static byte[] encode(int[] before, int[] after, int k) {
    int[] places = IntStream.range(0, after.length).filter(i -> before[i] != after[i]).toArray();
    SymbolWriter out = new SymbolWriter();
    out.putSet(LabelRuns.CONTEXTS, places, after.length);
    new LabelRuns(k).put(out, IntStream.of(places).map(i -> after[i]).toArray(), 0, places.length);
    return out.seal(TOPIC, 1);
  }

  /** Changes {@code labels[from..to)}, which hold what the sender called {@code before}. */
  public static void applyInPlace(byte[] bytes, int k, int[] labels, int from, int to) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    int[] places = in.getSet(LabelRuns.CONTEXTS, to - from);
    int[] changed = new int[places.length];
    LabelRuns.get(in, k, changed, 0, changed.length);
    in.expectEnd();
    for (int i = 0; i < places.length; i++) {
      labels[from + places[i]] = changed[i];
    }
  }
}
