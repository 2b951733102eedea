package org.crosscut.protocol.wire;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From a bank to a peer: the clusters of the accounts that the peer pays, in the order of its list.
 * Each {@link #SEGMENT} ghosts, or the last of them, are one of the topic's {@linkplain
 * Topics#piece pieces}. Where most pairs cross, a long piece comes as {@link GuessedLabels}
 * instead. Among many banks, the hub sends the short lists, joined, with a run for each.
 *
 * <pre>
 * Labels = Envelope("ghost-labels", 4, false Bits(label*) | true Symbols({@link LabelRuns Run}*))
 * </pre>
 */
public final class GhostLabels {
  /**
   * Every message about a list of ghosts is about this many. Each repeats a palette of up to k
   * labels, which they make up for.
   */
  public static final int SEGMENT = 1 << 17;

  public static final String TOPIC = "ghost-labels";

  /** With fewer, the messages of all pairs of banks are few. */
  private static final int FEWEST_BANKS_VIA_HUB = 17;

  private GhostLabels() {}

  /**
   * Whether the labels of a list, and their changes, come from the hub. A message costs about 80
   * bytes on the wire, which every pair of banks would pay. Joined, a bank's short lists are at
   * most one segment.
   */
  public static boolean viaHub(int banks, int ghosts) {
    return banks >= FEWEST_BANKS_VIA_HUB && ghosts > 0 && ghosts <= SEGMENT / banks;
  }

  /** Where each such list begins among them all, and then their length. */
  public static int[] runsViaHub(int banks, IntUnaryOperator ghostsAtPeer) {
    IntStream lengths =
        IntStream.range(0, banks).map(ghostsAtPeer).filter(ghosts -> viaHub(banks, ghosts));
    int[] bounds = IntStream.concat(lengths, IntStream.of(0)).toArray();
    Counts.toStartsInPlace(bounds);
    return bounds;
  }

  /**
   * Codes the labels from the first of the bounds to the last, with a palette between each two if
   * that is shorter.
   */
  public static byte[] encode(int limit, int[] labels, int... bounds) {
    int from = bounds[0];
    int to = bounds[bounds.length - 1];
    SymbolWriter symbols = new SymbolWriter(to - from);
    LabelRuns runs = new LabelRuns(limit);
    for (int i = 1; i < bounds.length; i++) runs.put(symbols, labels, bounds[i - 1], bounds[i]);
    ByteWriter out = symbols.writeTo(new ByteWriter().writeBoolean(true));
    int width = BitWriter.widthBelow(limit);
    if ((long) (to - from) * width / Byte.SIZE < out.size()) {
      BitWriter plain = new BitWriter(new ByteWriter().writeBoolean(false));
      for (int i = from; i < to; i++) plain.put(labels[i], width);
      out = plain.finish();
    }
    return Envelope.seal(TOPIC, 4, out.toArray());
  }

  /** Fills the labels between the same bounds. */
  public static void decode(byte[] bytes, int limit, int[] labels, int... bounds) {
    ByteReader fields = Envelope.read(TOPIC, 4, bytes);
    if (fields.readBoolean()) {
      SymbolReader in = new SymbolReader(fields);
      for (int i = 1; i < bounds.length; i++)
        LabelRuns.get(in, limit, labels, bounds[i - 1], bounds[i]);
      in.expectEnd();
    } else {
      BitReader in = new BitReader(fields);
      for (int i = bounds[0]; i < bounds[bounds.length - 1]; i++) labels[i] = in.getBelow(limit);
    }
    fields.expectEnd();
  }
}
