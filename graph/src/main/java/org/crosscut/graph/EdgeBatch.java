package org.crosscut.graph;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;

/**
 * Edges on their way to a rank, as four columns of {@link Narrow} numbers.
 *
 * <pre>
 * Batch = size:varint isForBothEnds:u8 heads:bytes lengths:bytes targets:bytes weights:bytes
 * </pre>
 *
 * <p>Lists mostly go row by row, so each run of edges from one vertex has one head and one length.
 * Neighbours on one rank mostly have near ids, so their targets are zigzag spans from the head. A
 * weight that is a whole number of hundredths, as most amounts of money are, goes as that number in
 * little more than half of a float's bits. Any other goes as its bits, so none is changed.
 */
record EdgeBatch(
    int size, boolean isForBothEnds, byte[] heads, byte[] lengths, byte[] targets, byte[] weights)
    implements EdgeSource {
  private static final int HUNDREDTHS_BITS = 24;

  /** Lower codes are hundredths. The rest are this much above a float's bits. */
  private static final int FIRST_FLOAT = 1 << HUNDREDTHS_BITS;

  private static final double HUNDREDTH = 0.01;

  /** The columns of some edges, with {@link #code}s for weights. */
  record Columns(int[] from, int[] to, int[] weight) {
    /** Writes those from {@code first} to before {@code end} as a batch, and uses them up. */
    void write(int first, int end, boolean isForBothEnds, ByteWriter out) {
      for (int i = first; isForBothEnds && i < end; i++) {
        int span = to[i] - from[i];
        to[i] = (span << 1) ^ (span >> 31);
      }
      byte[] targets = Narrow.of(to, first, end);
      int runsEnd = toRunsInPlace(first, end);
      out.writeVarInt(end - first).writeBoolean(isForBothEnds);
      out.writeBytes(Narrow.of(from, first, runsEnd)).writeBytes(Narrow.of(to, first, runsEnd));
      out.writeBytes(targets).writeBytes(Narrow.of(weight, first, end));
    }

    /** Leaves the runs' heads in {@code from} and their lengths in {@code to}, with no branch. */
    private int toRunsInPlace(int first, int end) {
      int run = first - 1;
      for (int i = first, last = -1; i < end; i++) {
        int head = from[i];
        run += (-(head ^ last) | (head ^ last)) >>> 31;
        from[run] = head;
        to[run] = i + 1;
        last = head;
      }
      for (int i = run; i >= first; i--) {
        to[i] -= i == first ? first : to[i - 1];
      }
      return run + 1;
    }
  }

  static EdgeBatch decode(ByteReader in) {
    return new EdgeBatch(
        in.readVarInt(),
        in.readBoolean(),
        in.readBytes(),
        in.readBytes(),
        in.readBytes(),
        in.readBytes());
  }

  static int code(float weight) {
    int hundredths = (int) (100.0 * weight + 0.5);
    return hundredths >>> HUNDREDTHS_BITS == 0 && (float) (hundredths * HUNDREDTH) == weight
        ? hundredths
        : Float.floatToRawIntBits(weight) + FIRST_FLOAT;
  }

  private static float weight(int code) {
    return code >>> HUNDREDTHS_BITS == 0
        ? (float) (code * HUNDREDTH)
        : Float.intBitsToFloat(code - FIRST_FLOAT);
  }

  @Override
  public EdgeSlice read(EdgeList buffer) {
    buffer.makeRoom(size);
    int[] from = buffer.from();
    int[] to = buffer.to();
    float[] weight = buffer.weight();
    Narrow.unpack(weights, to, 0);
    for (int i = 0; i < size; i++) {
      weight[i] = weight(to[i]);
    }
    readHeads(from, to);
    Narrow.unpack(targets, to, 0);
    for (int i = 0; isForBothEnds && i < size; i++) {
      to[i] = from[i] + ((to[i] >>> 1) ^ -(to[i] & 1));
    }
    return new EdgeSlice(buffer, 0, size);
  }

  /** Marks where each run begins with its step from the last, and adds those up. */
  private void readHeads(int[] from, int[] scratch) {
    int[] length = Narrow.ints(lengths);
    Narrow.unpack(heads, scratch, 0);
    Arrays.fill(from, 0, size, 0);
    for (int run = 0, at = 0, last = 0; run < length.length; at += length[run++]) {
      from[at] = scratch[run] - last;
      last = scratch[run];
    }
    for (int i = 0, head = 0; i < size; i++) {
      head += from[i];
      from[i] = head;
    }
  }
}
