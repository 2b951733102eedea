package org.crosscut.protocol.wire;

import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * The accounts that a bank's refinement moved: to the hub for each {@link EdgePage} of rows, and to
 * each peer for each {@link GhostLabels#SEGMENT} of its list of ghosts. Those are the topic's
 * {@linkplain Topics#piece pieces}, and places count from the piece's first. The hub passes on
 * those in lists that go {@linkplain GhostLabels#viaHub by it}. Only the k clusters gain accounts.
 *
 * <pre>
 * Changes = Envelope("label-changes", 2, count:varint Bits((gap:rice label){count}))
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
    BitWriter out = new BitWriter(new ByteWriter().writeVarInt(places.length));
    int low = BitWriter.riceBits(count, places.length);
    for (int i = 0, next = 0; i < places.length; next = places[i++] + 1) {
      out.putRice((long) places[i] - next, low);
      out.put(labels[i], BitWriter.widthBelow(k));
    }
    return Envelope.seal(TOPIC, 2, out.finish().toArray());
  }

  public static LabelChanges decode(byte[] bytes, int k, int count) {
    ByteReader fields = Envelope.read(TOPIC, 2, bytes);
    int changes = fields.readVarInt();
    if (changes > count)
      throw new FormatException(changes + " of " + count + " labels cannot change");
    int[] places = new int[changes];
    int[] labels = new int[changes];
    BitReader in = new BitReader(fields);
    int low = BitWriter.riceBits(count, changes);
    for (int i = 0, next = 0; i < changes; next = places[i++] + 1) {
      places[i] = next + (int) in.getRice(low, (long) count - next);
      labels[i] = in.getBelow(k);
    }
    fields.expectEnd();
    return new LabelChanges(places, labels);
  }
}
