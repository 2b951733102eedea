package org.crosscut.protocol.wire;

import java.util.stream.IntStream;

/**
 * The accounts that a bank's refinement moved: to the hub for each {@link EdgePage} of rows, and to
 * each peer for each {@link GhostLabels#SEGMENT} of its list of ghosts. Those are the topic's
 * {@linkplain Topics#piece pieces}, and places count from the piece's first. Only the k clusters
 * gain accounts.
 *
 * <pre>
 * Changes = Envelope("label-changes", 1, Symbols(places:set labels:{@link LabelRuns Run}))
 * </pre>
 *
 * @param places ascending
 * @param labels the new label at each of the places
 */
public record LabelChanges(int[] places, int[] labels) {
  public static final String TOPIC = "label-changes";

  /** The places below {@code count} at which the two arrays differ. */
  public static LabelChanges between(int[] before, int[] after, int count) {
    IntStream.Builder places = IntStream.builder();
    for (int i = 0; i < count; i++) {
      if (before[i] != after[i]) {
        places.add(i);
      }
    }
    int[] found = places.build().toArray();
    return new LabelChanges(found, IntStream.of(found).map(i -> after[i]).toArray());
  }

  /** All places are below {@code count}. */
  public byte[] encode(int k, int count) {
    SymbolWriter out = new SymbolWriter();
    out.putSet(LabelRuns.CONTEXTS, places, count);
    new LabelRuns(k).put(out, labels, 0, labels.length);
    return out.seal(TOPIC, 1);
  }

  public static LabelChanges decode(byte[] bytes, int k, int count) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    int[] places = in.getSet(LabelRuns.CONTEXTS, count);
    int[] labels = new int[places.length];
    LabelRuns.get(in, k, labels, 0, labels.length);
    in.expectEnd();
    return new LabelChanges(places, labels);
  }
}
