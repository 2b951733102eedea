package org.crosscut.graph;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Partition;

/**
 * Edges on their way to the rank that owns where they come from. Numbers are little-endian.
 *
 * <pre>
 * Batch = size:varint isForBothEnds:u8 bytes:varint Edge{size} spare:u64
 * Edge  = lead weight:u8{1 to 4} [from]
 * lead  = to, above the weight's bytes less one in two bits, above a bit that says if from follows
 * </pre>
 *
 * <p>An end that the rank owns is counted from its first vertex. {@code lead} and {@code from} have
 * as many bytes as their largest value needs, and lists mostly go row by row, so {@code from} is
 * rare. A weight that is a whole number of hundredths, as most amounts of money are, goes as that
 * number, mostly in two bytes. Any other goes as its bits, so none is changed.
 *
 * @param at where the edges begin in the message
 */
record EdgeBatch(Shape shape, int size, byte[] message, int at) implements EdgeSource {
  private static final int LEAD_FLAGS = 3;
  private static final int HUNDREDTHS_BITS = 24;

  /** Lower codes are hundredths. The rest are this much above a float's bits. */
  private static final int FIRST_FLOAT = 1 << HUNDREDTHS_BITS;

  private static final float HUNDRED = 100;

  /** What the sender and the receiver both know of a batch. */
  record Shape(boolean isForBothEnds, int firstFrom, int fromBytes, int firstTo, int leadBytes) {
    static Shape of(Partition partition, int rank, boolean isForBothEnds) {
      long targets = isForBothEnds ? partition.count(rank) : partition.total();
      return new Shape(
          isForBothEnds,
          partition.first(rank),
          bytes(partition.count(rank)),
          isForBothEnds ? partition.first(rank) : 0,
          bytes(targets << LEAD_FLAGS));
    }
  }

  /** Appends edges with no branch on their lengths, which vary at random. */
  static final class Writer {
    private static final int ROOM_FOR_AN_EDGE = 3 * Long.BYTES;

    private final Shape shape;
    private byte[] bytes;
    private int end;
    private int size;
    private int lastFrom = -1;

    Writer(Shape shape, int aboutBytes) {
      this.shape = shape;
      this.bytes = new byte[aboutBytes + ROOM_FOR_AN_EDGE];
    }

    /** The weight is a {@link #code}. */
    void add(int from, int to, int weight) {
      if (bytes.length - end < ROOM_FOR_AN_EDGE) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length);
      }
      int isNew = (-(from ^ lastFrom) | (from ^ lastFrom)) >>> 31;
      int more = (31 - Integer.numberOfLeadingZeros(weight | 1)) >>> 3;
      int at = end;
      Packed.LONGS.set(bytes, at, (long) (to - shape.firstTo) << LEAD_FLAGS | more << 1 | isNew);
      at += shape.leadBytes;
      long rest = (long) (from - shape.firstFrom) << Byte.SIZE << Byte.SIZE * more;
      Packed.LONGS.set(bytes, at, rest | Integer.toUnsignedLong(weight));
      end = at + more + 1 + (shape.fromBytes & -isNew);
      lastFrom = from;
      size++;
    }

    /** A batch with no edge takes no bytes. */
    byte[] finish() {
      if (size == 0) {
        return new byte[0];
      }
      ByteWriter head = new ByteWriter().writeVarInt(size).writeBoolean(shape.isForBothEnds);
      byte[] first = head.writeVarInt(end).toArray();
      byte[] batch = Arrays.copyOf(first, first.length + end + Long.BYTES);
      System.arraycopy(bytes, 0, batch, first.length, end);
      return batch;
    }
  }

  /** The next batch of a message to this rank, which {@code in} is reading. */
  static EdgeBatch next(ByteReader in, byte[] message, Partition partition, int rank) {
    int size = in.readVarInt();
    Shape shape = Shape.of(partition, rank, in.readBoolean());
    int length = in.readVarInt();
    EdgeBatch batch = new EdgeBatch(shape, size, message, in.position());
    in.skip(length + Long.BYTES);
    return batch;
  }

  static int code(float weight) {
    int hundredths = (int) (HUNDRED * weight + 0.5f);
    return hundredths >>> HUNDREDTHS_BITS == 0 && hundredths / HUNDRED == weight
        ? hundredths
        : Float.floatToRawIntBits(weight) + FIRST_FLOAT;
  }

  private static float weight(int code) {
    return code >>> HUNDREDTHS_BITS == 0
        ? code / HUNDRED
        : Float.intBitsToFloat(code - FIRST_FLOAT);
  }

  /** For any number below the limit. */
  private static int bytes(long limit) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, limit - 1)), Byte.SIZE);
  }

  @Override
  public boolean isForBothEnds() {
    return shape.isForBothEnds;
  }

  @Override
  public EdgeSlice read(EdgeList buffer) {
    buffer.makeRoom(size);
    int[] from = buffer.from();
    int[] to = buffer.to();
    float[] weight = buffer.weight();
    long leadMask = (1L << Byte.SIZE * shape.leadBytes) - 1;
    int fromMask = (int) ((1L << Byte.SIZE * shape.fromBytes) - 1);
    Hoist.arrays(message, from, to, weight);
    for (int i = 0, next = at, last = 0; i < size; i++) {
      long lead = (long) Packed.LONGS.get(message, next);
      long rest = (long) Packed.LONGS.get(message, next + shape.leadBytes);
      int isNew = -((int) lead & 1);
      int weightBytes = ((int) lead >>> 1 & 3) + 1;
      next += shape.leadBytes + weightBytes + (shape.fromBytes & isNew);
      last ^= (last ^ (int) (rest >>> Byte.SIZE * weightBytes)) & fromMask & isNew;
      from[i] = shape.firstFrom + last;
      to[i] = shape.firstTo + (int) ((lead & leadMask) >>> LEAD_FLAGS);
      weight[i] = weight((int) rest & -1 >>> -Byte.SIZE * weightBytes);
    }
    return new EdgeSlice(buffer, 0, size);
  }
}
