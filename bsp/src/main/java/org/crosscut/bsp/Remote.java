package org.crosscut.bsp;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntBinaryOperator;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Packed;

/**
 * A standing plan for reading, or folding into, the values of a fixed list of global ids, wherever
 * they are owned. Making it and each use of it are collective, and cost one superstep.
 *
 * <p>Arrays called {@code owned} are indexed by global id minus this rank's first id.
 */
public final class Remote {
  private static final VarHandle SHORTS = view(short[].class);
  private static final VarHandle FLOATS = view(float[].class);
  private static final VarHandle DOUBLES = view(double[].class);
  private static final int GRAIN = 1 << 14;

  private final Team team;
  private final int count;

  /** For each rank, the places in the id list that it owns. */
  private final int[][] places;

  /** For each rank, the vertices owned here that are on its list, in its order. */
  private final int[][] served;

  /** Moves the rows at {@code indices[from..to)} to or from their places in a message. */
  private interface Move {
    void rows(int[] indices, int from, int to, byte[] message);
  }

  /** The ids may come in any order, repeat, and include this rank's own. */
  public Remote(Team team, Partition partition, int[] globalIds) {
    this.team = team;
    this.count = globalIds.length;
    int[] sizes = new int[team.size()];
    for (int place = 0, rank = 0; place < count; place++) {
      rank = partition.owner(globalIds[place], rank);
      sizes[rank]++;
    }
    places = new int[team.size()][];
    int[][] wanted = new int[team.size()][];
    for (int rank = 0; rank < team.size(); rank++) {
      places[rank] = new int[sizes[rank]];
      wanted[rank] = new int[sizes[rank]];
      sizes[rank] = 0;
    }
    for (int place = 0, rank = 0; place < count; place++) {
      rank = partition.owner(globalIds[place], rank);
      places[rank][sizes[rank]] = place;
      wanted[rank][sizes[rank]++] = globalIds[place] - partition.first(rank);
    }
    served = Collectives.exchange(team, wanted);
  }

  /** The owners' values, in the order of the id list. */
  public int[] fetch(int[] owned) {
    int[] values = new int[count];
    fetch(owned, values, 0);
    return values;
  }

  public void fetch(int[] owned, int[] into, int offset) {
    int[][] arrived = sendInts(served, owned, 0);
    Parallel.forEach(arrived.length, rank -> place(arrived[rank], places[rank], into, offset));
  }

  private static void place(int[] values, int[] places, int[] into, int offset) {
    Parallel.forRange(
        places.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            into[offset + places[i]] = values[i];
          }
        });
  }

  /**
   * A message has the changed ids' {@link Narrow} values, and then a varint for each one's gap from
   * the last.
   */
  public void fetchChanged(int[] owned, BitSet changed, int[] into, int offset) {
    long[] marks = Arrays.copyOf(changed.toLongArray(), Math.ceilDiv(owned.length, Long.SIZE));
    byte[][] messages = new byte[served.length][];
    Parallel.forEach(
        served.length, rank -> messages[rank] = packChanged(served[rank], owned, marks));
    byte[][] arrived = team.exchange(messages);
    Parallel.forEach(
        arrived.length, rank -> unpackChanged(places[rank], arrived[rank], into, offset));
  }

  private static byte[] packChanged(int[] ids, int[] owned, long[] marks) {
    ByteWriter gaps = new ByteWriter();
    IntArrayList values = new IntArrayList();
    for (int i = 0, last = 0; i < ids.length; i++) {
      if ((marks[ids[i] >>> 6] & 1L << ids[i]) != 0) {
        gaps.writeVarInt(i - last);
        values.add(owned[ids[i]]);
        last = i;
      }
    }
    return Packed.join(Narrow.of(values.elements(), 0, values.size()), gaps.toArray());
  }

  private static void unpackChanged(int[] places, byte[] message, int[] into, int offset) {
    ByteReader gaps = new ByteReader(message, Narrow.length(message), message.length);
    int i = 0;
    for (int value : Narrow.ints(message)) {
      i += gaps.readVarInt();
      into[offset + places[i]] = value;
    }
  }

  public void fetch(double[] owned, int width, double[] into, int offset) {
    unpack(
        send(served, width * Double.BYTES, packDoubles(owned, width)),
        (indices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            int row = (offset + indices[i]) * width;
            for (int j = 0; j < width; j++) {
              into[row + j] = (double) DOUBLES.get(message, (i * width + j) * Double.BYTES);
            }
          }
        });
  }

  public void fetch(float[] owned, int width, float[] into, int offset) {
    unpack(
        send(served, width * Float.BYTES, packFloats(owned, width)),
        (indices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            int row = (offset + indices[i]) * width;
            for (int j = 0; j < width; j++) {
              into[row + j] = (float) FLOATS.get(message, (i * width + j) * Float.BYTES);
            }
          }
        });
  }

  /** Sends the lowest {@code bytes} bytes of each number, which has no others. */
  public void fetch(long[] owned, int bytes, long[] into, int offset) {
    Move pack =
        (indices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            for (int j = 0; j < bytes; j++) {
              message[i * bytes + j] = (byte) (owned[indices[i]] >>> Byte.SIZE * j);
            }
          }
        };
    unpack(
        send(served, bytes, pack),
        (indices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            long number = 0;
            for (int j = 0; j < bytes; j++) {
              number |= (message[i * bytes + j] & 0xffL) << Byte.SIZE * j;
            }
            into[offset + indices[i]] = number;
          }
        });
  }

  /** Sends the upper half of each number's bits. */
  public void fetchUpperHalves(float[] owned, int width, float[] into, int offset) {
    Move pack =
        (indices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            int row = indices[i] * width;
            for (int j = 0; j < width; j++) {
              short half = (short) (Float.floatToRawIntBits(owned[row + j]) >> Short.SIZE);
              SHORTS.set(message, (i * width + j) * Short.BYTES, half);
            }
          }
        };
    unpack(
        send(served, width * Short.BYTES, pack),
        (indices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            int row = (offset + indices[i]) * width;
            for (int j = 0; j < width; j++) {
              short half = (short) SHORTS.get(message, (i * width + j) * Short.BYTES);
              into[row + j] = Float.intBitsToFloat(half << Short.SIZE);
            }
          }
        });
  }

  /** Folds one value for each listed id into its owner's entry, in a fixed order. */
  public void combineInto(int[] owned, int[] values, IntBinaryOperator combine) {
    combineInto(owned, values, 0, combine);
  }

  public void combineInto(int[] owned, int[] values, int offset, IntBinaryOperator combine) {
    int[][] arrived = sendInts(places, values, offset);
    for (int rank = 0; rank < arrived.length; rank++) {
      for (int i = 0; i < served[rank].length; i++) {
        owned[served[rank][i]] = combine.applyAsInt(owned[served[rank][i]], arrived[rank][i]);
      }
    }
  }

  private int[][] sendInts(int[][] indices, int[] values, int offset) {
    int[][] picked = new int[indices.length][];
    Parallel.forEach(indices.length, rank -> picked[rank] = pick(values, offset, indices[rank]));
    return Collectives.exchange(team, picked);
  }

  private static int[] pick(int[] values, int offset, int[] indices) {
    int[] picked = new int[indices.length];
    Parallel.forRange(
        indices.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            picked[i] = values[offset + indices[i]];
          }
        });
    return picked;
  }

  private static Move packDoubles(double[] rows, int width) {
    return (indices, from, to, message) -> {
      for (int i = from; i < to; i++) {
        int row = indices[i] * width;
        for (int j = 0; j < width; j++) {
          DOUBLES.set(message, (i * width + j) * Double.BYTES, rows[row + j]);
        }
      }
    };
  }

  private static Move packFloats(float[] rows, int width) {
    return (indices, from, to, message) -> {
      for (int i = from; i < to; i++) {
        int row = indices[i] * width;
        for (int j = 0; j < width; j++) {
          FLOATS.set(message, (i * width + j) * Float.BYTES, rows[row + j]);
        }
      }
    };
  }

  private byte[][] send(int[][] indices, int rowBytes, Move pack) {
    byte[][] messages = new byte[indices.length][];
    Parallel.forEach(
        indices.length,
        rank -> {
          messages[rank] = new byte[Math.multiplyExact(indices[rank].length, rowBytes)];
          move(indices[rank], messages[rank], pack);
        });
    return team.exchange(messages);
  }

  private void unpack(byte[][] messages, Move unpack) {
    Parallel.forEach(messages.length, rank -> move(places[rank], messages[rank], unpack));
  }

  private static void move(int[] indices, byte[] message, Move move) {
    Parallel.forRange(indices.length, GRAIN, (from, to) -> move.rows(indices, from, to, message));
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
