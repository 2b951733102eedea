package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;
import org.crosscut.protocol.outcome.Lineage;

/**
 * From a bank to the hub: where its accounts were in the last clustering that it has.
 *
 * <pre>
 * Labels = Envelope("earlier-labels", 1, round:varint [limit:varint Symbols(Block*)])
 * Block  = {@link LabelRuns Run}         labels plus one, for each block of the roster
 * </pre>
 *
 * <p>A bank with no clustering sends {@link Lineage#NO_ROUND} and nothing more.
 */
public final class EarlierLabels {
  public static final String TOPIC = "earlier-labels";

  private EarlierLabels() {}

  public static byte[] none() {
    return Envelope.seal(TOPIC, 1, new ByteWriter().writeVarLong(Lineage.NO_ROUND).toArray());
  }

  /** {@code labels} are by row, and -1 for an account that the round did not have. */
  public static byte[] encode(long round, int[] labels, int[] blockStarts) {
    int[] shifted = Arrays.stream(labels).map(label -> label + 1).toArray();
    int limit = Arrays.stream(shifted).max().orElse(0) + 1;
    SymbolWriter out = new SymbolWriter();
    LabelRuns runs = new LabelRuns(limit);
    for (int block = 0; block + 1 < blockStarts.length; block++) {
      runs.put(out, shifted, blockStarts[block], blockStarts[block + 1]);
    }
    ByteWriter fields = new ByteWriter().writeVarLong(round).writeVarInt(limit);
    return Envelope.seal(TOPIC, 1, out.writeTo(fields).toArray());
  }

  public static long round(byte[] bytes) {
    return Envelope.read(TOPIC, 1, bytes).readVarLong();
  }

  /** The labels of a message that names a round. */
  public static int[] decode(byte[] bytes, int[] blockStarts) {
    ByteReader fields = Envelope.read(TOPIC, 1, bytes);
    fields.readVarLong();
    int limit = fields.readVarInt();
    SymbolReader in = new SymbolReader(fields);
    int[] labels = new int[blockStarts[blockStarts.length - 1]];
    for (int block = 0; block + 1 < blockStarts.length; block++) {
      LabelRuns.get(in, limit, labels, blockStarts[block], blockStarts[block + 1]);
    }
    in.expectEnd();
    Arrays.setAll(labels, row -> labels[row] - 1);
    return labels;
  }
}
