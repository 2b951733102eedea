package org.crosscut.protocol.wire;

import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;

/**
 * From the hub to a bank: the clusters of its ghosts at one peer, in the order of that list.
 *
 * <pre>
 * Labels  = Envelope("ghost-labels", 2, {@link Segments})
 * Segment = Symbols({@link LabelRuns Run})         {@link #SEGMENT} ghosts, or the last of them
 * </pre>
 */
public final class GhostLabels {
  /** Each segment repeats a palette of up to k labels, which this many ghosts make up for. */
  public static final int SEGMENT = 1 << 17;

  private static final String NAME = "ghost-labels";

  private GhostLabels() {}

  public static String topic(int peer) {
    return NAME + "/" + peer;
  }

  /** Codes {@code labels[from..to)}. */
  public static byte[] segment(int limit, int[] labels, int from, int to) {
    SymbolWriter out = new SymbolWriter(to - from);
    new LabelRuns(limit).put(out, labels, from, to);
    return out.writeTo(new ByteWriter()).toArray();
  }

  public static byte[] seal(List<byte[]> segments) {
    return Envelope.seal(NAME, 2, Segments.write(new ByteWriter(), segments).toArray());
  }

  /** Fills {@code labels[from..to)}. */
  public static void decode(byte[] bytes, int limit, int[] labels, int from, int to) {
    List<byte[]> segments =
        Segments.read(Envelope.read(NAME, 2, bytes), Math.ceilDiv(to - from, SEGMENT));
    Parallel.forRange(
        to - from,
        SEGMENT,
        (first, end) -> {
          SymbolReader in = new SymbolReader(new ByteReader(segments.get(first / SEGMENT)));
          LabelRuns.get(in, limit, labels, from + first, from + end);
          in.expectEnd();
        });
  }
}
