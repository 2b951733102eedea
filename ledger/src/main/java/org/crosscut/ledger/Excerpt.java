package org.crosscut.ledger;

import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;

/**
 * Consecutive buckets of a {@link LabelTable}, as stored, on their way from a voter to a worker.
 *
 * <pre>
 * Excerpt = Envelope("crosscut.excerpt", 1, buckets:varint first:varint width:varint block:bytes*)
 * </pre>
 *
 * @param buckets of the whole table
 * @param width the blocks that make a bucket
 */
record Excerpt(int buckets, int first, int width, List<byte[]> blocks) {
  private static final String FORMAT = "crosscut.excerpt";

  /** A megabyte with the longest ids. A voter copies it several times. */
  private static final int FEWEST_BUCKETS = 256;

  /** Where the first bucket's ids are short, so many more save calls. */
  private static final int MOST_BUCKETS = 1024;

  private static final int USUAL_BYTES = 1 << 18;

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarInt(buckets).writeVarInt(first).writeVarInt(width);
    return Envelope.seal(FORMAT, 1, Segments.write(out, blocks).toArray());
  }

  static Excerpt decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 1, sealed);
    return new Excerpt(in.readVarInt(), in.readVarInt(), in.readVarInt(), Segments.read(in));
  }

  /** Holds one excerpt at a time. The first has one bucket, and tells how many there are. */
  static BucketCursor cursor(LabelPart.Excerpts table) {
    Excerpt[] held = {decode(table.get(0, Integer.MAX_VALUE))};
    int buckets = held[0].buckets;
    int fitting = USUAL_BYTES / (held[0].blocks.getFirst().length + 1);
    int parts = Math.ceilDiv(buckets, Math.clamp(fitting, FEWEST_BUCKETS, MOST_BUCKETS));
    return new BucketCursor(
        buckets,
        bucket -> {
          if (!held[0].has(bucket)) {
            held[0] = decode(table.get((int) ((long) bucket * parts / buckets), parts));
          }
          return held[0].bucket(bucket);
        });
  }

  private boolean has(int bucket) {
    return bucket >= first && bucket < first + blocks.size() / width;
  }

  private List<byte[]> bucket(int bucket) {
    return blocks.subList((bucket - first) * width, (bucket - first + 1) * width);
  }
}
