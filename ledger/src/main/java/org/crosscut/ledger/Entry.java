package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.UnsupportedFormat;

/**
 * One entry of a bank's log, version 3. Its first byte is the length of the format's name, which is
 * below 64 as the ledger's entries must be.
 *
 * <pre>
 * Entry = Envelope(Stamp Batch*)    version 1 has only dateMillis:zigzag for a stamp
 * </pre>
 *
 * <p>Its reply is one {@link Verdict} for each batch. An entry is always applied by the rules of
 * the release that logged it: version 2 is from 0.3.
 */
record Entry(Stamp stamp, List<Batch> batches) {
  private static final String FORMAT = "crosscut.transfers";
  static final int VERSION = 3;

  static byte[] encode(Stamp stamp, List<byte[]> encodedBatches) {
    List<byte[]> parts = new ArrayList<>(encodedBatches);
    parts.addFirst(stamp.write(new ByteWriter()).toArray());
    return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
  }

  static boolean begins(byte[] entry) {
    return entry[0] == FORMAT.length();
  }

  /** The log has checked the bytes, so an entry of another kind is from a later release. */
  static void checkFormat(byte[] bytes) {
    if (!begins(bytes) || !new ByteReader(bytes).readString().equals(FORMAT)) {
      throw UnsupportedFormat.newer("it is of a kind that this release does not know");
    }
    UnsupportedFormat.checkVersion(FORMAT, Envelope.version(bytes), 1, VERSION);
  }

  static Entry decode(byte[] bytes) {
    int version = Math.clamp(Envelope.version(bytes), 1, VERSION);
    ByteReader in = Envelope.read(FORMAT, version, bytes);
    Stamp stamp = version == 1 ? Stamp.dateOnly(in.readSignedVarLong()) : Stamp.read(in);
    List<Batch> batches = new ArrayList<>();
    while (in.remaining() > 0) {
      batches.add(Batch.read(in, version));
    }
    return new Entry(stamp, batches);
  }
}
