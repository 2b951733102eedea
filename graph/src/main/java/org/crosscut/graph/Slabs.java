package org.crosscut.graph;

import java.lang.foreign.MemorySegment;

/**
 * Keeps many pieces that die together in a few large arrays, which the collector never moves. Left
 * to themselves they would each be copied twice. Any threads may use it.
 */
public final class Slabs {
  /** With its header, one fills a region of an engine's heap. */
  private static final int SLAB_BYTES = (8 << 20) - 64;

  private MemorySegment rest = MemorySegment.NULL;
  private long kept;

  /** A copy of the column. */
  public Column keep(Column column) {
    return column.at(keep(column.bytes()));
  }

  /** A copy of the bytes. */
  public MemorySegment keep(MemorySegment bytes) {
    return take(bytes.byteSize()).copyFrom(bytes);
  }

  private synchronized MemorySegment take(long bytes) {
    kept += bytes;
    if (kept < SLAB_BYTES || bytes > SLAB_BYTES / 8) {
      return MemorySegment.ofArray(new byte[Math.toIntExact(bytes)]);
    }
    if (rest.byteSize() <= bytes) rest = MemorySegment.ofArray(new byte[SLAB_BYTES]);
    MemorySegment taken = rest.asSlice(0, bytes);
    rest = rest.asSlice(bytes);
    return taken;
  }
}
