package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.Sums;

/**
 * One partition of a cut, on its way from a voter to whoever adds its runs up. Version 2:
 *
 * <pre>
 * Shard = Envelope(number:varint BinMap run:bytes*)
 * </pre>
 *
 * @param bins those that the cut sees, by {@linkplain Bins#dayOf day}
 */
record Shard(int number, BinMap bins, List<byte[]> runs) {
  private static final String FORMAT = "crosscut.shard";
  private static final int VERSION = 2;

  static Shard decode(byte[] bytes) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    return new Shard(in.readVarInt(), BinMap.read(in), Segments.read(in));
  }

  byte[] encode() {
    List<byte[]> parts = new ArrayList<>();
    parts.add(bins.write(new ByteWriter().writeVarInt(number)).toArray());
    for (byte[] run : runs) {
      parts.add(new ByteWriter().writeVarInt(run.length).toArray());
      parts.add(run);
    }
    return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
  }

  Sums sums() {
    return new Sums(runs, bins);
  }

  /** The account at a place in this shard. */
  int account(int line) {
    return line * Snapshot.SHARDS + number;
  }
}
