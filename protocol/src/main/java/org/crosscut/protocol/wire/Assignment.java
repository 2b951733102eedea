package org.crosscut.protocol.wire;

import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;

/**
 * From the hub to a bank: its accounts' clusters, and what it needs to refine them.
 *
 * <pre>
 * Assignment = Envelope("assignment", 1, limit:varint totals:bytes Symbols(Block*))
 * Block      = labels:{@link LabelRuns Run} hold*        one for each block of the roster
 * </pre>
 *
 * @param limit the number of clusters and islands
 * @param totals the clusters' encoded cuts and volumes in the sparsifier
 * @param labels by row
 * @param holds by row: a class of the weight that other banks pay it from within its cluster
 */
public record Assignment(int limit, byte[] totals, int[] labels, int[] holds) {
  public static final String TOPIC = "assignment";

  public byte[] encode(int[] blockStarts) {
    SymbolWriter out = new SymbolWriter();
    LabelRuns runs = new LabelRuns(limit);
    for (int block = 0; block + 1 < blockStarts.length; block++) {
      runs.put(out, labels, blockStarts[block], blockStarts[block + 1]);
      for (int row = blockStarts[block]; row < blockStarts[block + 1]; row++) {
        out.put(holdContext(holds, row), holds[row]);
      }
    }
    ByteWriter fields = new ByteWriter().writeVarInt(limit).writeBytes(totals);
    return Envelope.seal(TOPIC, 1, out.writeTo(fields).toArray());
  }

  public static Assignment decode(byte[] bytes, int[] blockStarts) {
    ByteReader fields = Envelope.read(TOPIC, 1, bytes);
    int limit = fields.readVarInt();
    byte[] totals = fields.readBytes();
    SymbolReader in = new SymbolReader(fields);
    int[] labels = new int[blockStarts[blockStarts.length - 1]];
    int[] holds = new int[labels.length];
    for (int block = 0; block + 1 < blockStarts.length; block++) {
      LabelRuns.get(in, limit, labels, blockStarts[block], blockStarts[block + 1]);
      for (int row = blockStarts[block]; row < blockStarts[block + 1]; row++) {
        holds[row] = in.get(holdContext(holds, row));
      }
    }
    in.expectEnd();
    return new Assignment(limit, totals, labels, holds);
  }

  /** Holds are common in some blocks and rare in others; the last two rows tell which this is. */
  private static int holdContext(int[] holds, int row) {
    int held = row < 2 ? 0 : Integer.signum(holds[row - 1]) + Integer.signum(holds[row - 2]);
    return LabelRuns.CONTEXTS + held;
  }
}
