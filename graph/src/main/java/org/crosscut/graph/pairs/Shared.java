package org.crosscut.graph.pairs;

import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;

/** An array by vertex, or by own account, of which each rank writes its own tiles' parts. */
public record Shared(MemorySegment array, long bytesAVertex, IntPredicate isWritten) {
  public Shared(MemorySegment array, long bytesAVertex) {
    this(array, bytesAVertex, _ -> true);
  }

  public static Shared of(byte[] values) {
    return new Shared(MemorySegment.ofArray(values), Byte.BYTES);
  }

  public static Shared of(char[] values) {
    return new Shared(MemorySegment.ofArray(values), Character.BYTES);
  }

  public static Shared of(int[] values) {
    return new Shared(MemorySegment.ofArray(values), Integer.BYTES);
  }

  public static Shared of(float[] values) {
    return new Shared(MemorySegment.ofArray(values), Float.BYTES);
  }

  /** Only some tiles' parts are sent. Their ranks say which, once each tile is done. */
  public Shared where(IntPredicate wasWritten) {
    return new Shared(array, bytesAVertex, wasWritten);
  }

  /** Of an array by own account, a tile of ghosts has none. */
  MemorySegment part(Tiles tiles, int tile) {
    long from = Math.min(tiles.from(tile) * bytesAVertex, array.byteSize());
    return array.asSlice(from, Math.min(tiles.to(tile) * bytesAVertex, array.byteSize()) - from);
  }
}
