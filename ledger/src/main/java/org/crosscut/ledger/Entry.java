package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * One entry of a bank's log, version 1. Its first byte is the length of the format's name, which is
 * below 64 as the ledger's entries must be.
 *
 * <pre>
 * Entry = Envelope(timeMillis:zigzag Batch*)    the time is that of the node that took the batches
 * Reply = Verdict*                              one for each batch
 * </pre>
 */
record Entry(long timeMillis, List<Batch> batches) {
  private static final String FORMAT = "crosscut.transfers";
  private static final int VERSION = 1;

  static byte[] encode(long timeMillis, List<byte[]> encodedBatches) {
    List<byte[]> parts = new ArrayList<>(encodedBatches);
    parts.addFirst(new ByteWriter().writeSignedVarLong(timeMillis).toArray());
    return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
  }

  static Entry decode(byte[] bytes) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    long timeMillis = in.readSignedVarLong();
    List<Batch> batches = new ArrayList<>();
    while (in.remaining() > 0) {
      batches.add(Batch.read(in));
    }
    return new Entry(timeMillis, batches);
  }
}
