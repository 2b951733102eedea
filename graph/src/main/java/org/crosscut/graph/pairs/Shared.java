package org.crosscut.graph.pairs;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An array by vertex, or by own account, of which each rank writes its own tiles' parts.
 *
 * <pre>
 * Part = length:i32 byte{length} | -1:i32 halo:u64* value*
 * </pre>
 */
public final class Shared {
  private static final int SPARSE = -1;

  /** Picking a larger part of a tile's values costs more than sending the rest. */
  private static final double MOST_PICKED = 0.75;

  private final MemorySegment array;
  private final int bytesAVertex;
  private final IntPredicate isWritten;
  private final boolean isForHalos;

  private Shared(MemorySegment array, int bytesAVertex, IntPredicate isWritten, boolean forHalos) {
    this.array = array;
    this.bytesAVertex = bytesAVertex;
    this.isWritten = isWritten;
    this.isForHalos = forHalos;
  }

  public static Shared of(byte[] values) {
    return new Shared(MemorySegment.ofArray(values), Byte.BYTES, _ -> true, false);
  }

  public static Shared of(char[] values) {
    return new Shared(MemorySegment.ofArray(values), Character.BYTES, _ -> true, false);
  }

  public static Shared of(int[] values) {
    return new Shared(MemorySegment.ofArray(values), Integer.BYTES, _ -> true, false);
  }

  /** Only some tiles' parts are sent. Their ranks say which, once each tile is done. */
  public Shared where(IntPredicate wasWritten) {
    return new Shared(array, bytesAVertex, wasWritten, isForHalos);
  }

  /** A rank is sure to get only the values at the far ends of its own tiles: see {@link Halo}. */
  public Shared atFarEnds() {
    return new Shared(array, bytesAVertex, isWritten, true);
  }

  /** Of an array by own account, a tile of ghosts has none. */
  private MemorySegment part(Tiles tiles, int tile) {
    long from = Math.min((long) tiles.from(tile) * bytesAVertex, array.byteSize());
    long to = Math.min((long) tiles.to(tile) * bytesAVertex, array.byteSize());
    return array.asSlice(from, to - from);
  }

  /** The most that {@link #write} writes. */
  int bytes(Tiles tiles, int tile) {
    return Integer.BYTES + (isWritten.test(tile) ? (int) part(tiles, tile).byteSize() : 0);
  }

  void write(Tiles tiles, int tile, int rank, ByteBuffer out) {
    MemorySegment part = isWritten.test(tile) ? part(tiles, tile) : MemorySegment.NULL;
    long[] halo = picked(tiles.halo(tile), rank, part.byteSize());
    if (halo == null) {
      take(out.putInt((int) part.byteSize()), part.byteSize()).copyFrom(part);
      return;
    }
    take(out.putInt(SPARSE), (long) Long.BYTES * halo.length).copyFrom(MemorySegment.ofArray(halo));
    int[] vertices = vertices(halo, tiles.from(tile));
    switch (array.heapBase().orElseThrow()) {
      case byte[] values -> {
        for (int v : vertices) out.put(values[v]);
      }
      case char[] values -> {
        for (int v : vertices) out.putChar(values[v]);
      }
      case Object ints -> {
        for (int v : vertices) out.putInt(((int[]) ints)[v]);
      }
    }
  }

  private long @Nullable [] picked(@Nullable Halo halo, int rank, long wholeBytes) {
    if (halo == null || !isForHalos) return null;
    long[] bits = halo.at(rank);
    long bytes = (long) count(bits) * bytesAVertex + (long) Long.BYTES * bits.length;
    return bytes < MOST_PICKED * wholeBytes ? bits : null;
  }

  void read(Tiles tiles, int tile, ByteBuffer in) {
    int length = in.getInt();
    if (length != SPARSE) {
      part(tiles, tile).copyFrom(take(in, length));
      return;
    }
    long[] halo = new long[Math.ceilDiv(tiles.to(tile) - tiles.from(tile), Long.SIZE)];
    MemorySegment.ofArray(halo).copyFrom(take(in, (long) Long.BYTES * halo.length));
    int[] vertices = vertices(halo, tiles.from(tile));
    switch (array.heapBase().orElseThrow()) {
      case byte[] values -> {
        for (int v : vertices) values[v] = in.get();
      }
      case char[] values -> {
        for (int v : vertices) values[v] = in.getChar();
      }
      case Object ints -> {
        for (int v : vertices) ((int[]) ints)[v] = in.getInt();
      }
    }
  }

  private static int count(long[] bits) {
    int count = 0;
    for (long word : bits) count += Long.bitCount(word);
    return count;
  }

  private static int[] vertices(long[] bits, int from) {
    int[] vertices = new int[count(bits)];
    for (int word = 0, next = 0; word < bits.length; word++) {
      for (long left = bits[word]; left != 0; left &= left - 1) {
        vertices[next++] = from + Long.SIZE * word + Long.numberOfTrailingZeros(left);
      }
    }
    return vertices;
  }

  private static MemorySegment take(ByteBuffer buffer, long bytes) {
    MemorySegment next = MemorySegment.ofBuffer(buffer).asSlice(0, bytes);
    buffer.position(buffer.position() + (int) bytes);
    return next;
  }
}
