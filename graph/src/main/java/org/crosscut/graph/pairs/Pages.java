package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.files.MemorySpill;
import org.jspecify.annotations.Nullable;

/**
 * Numbered pages of words in a temporary file, where a freed page is used again. The first few stay
 * in the heap, under negative numbers, so that a small graph needs no file.
 */
final class Pages {
  private static final int BYTES = 1 << 17;

  static final int INTS = BYTES / Integer.BYTES;
  static final int LONGS = BYTES / Long.BYTES;

  private static final int FREED = -1;
  private static final int MOST_HEAP_INTS = 1 << 17;

  private final List<int[]> inHeap = new ArrayList<>();
  // By page: its bytes, and its place in the file.
  private final IntArrayList sizes = new IntArrayList();
  private final IntArrayList slots = new IntArrayList();

  private final BitSet taken = new BitSet();
  private int heapInts;
  private @Nullable MemorySpill file;

  /** Stores the first ints of an array, and returns the page. */
  int write(int[] words, int size) {
    synchronized (this) {
      if (heapInts + size <= MOST_HEAP_INTS) {
        heapInts += size;
        inHeap.add(Arrays.copyOf(words, size));
        return -inHeap.size();
      }
    }
    return store(MemorySegment.ofArray(words).asSlice(0, (long) size * Integer.BYTES));
  }

  /** Stores a full page until it is taken. */
  int put(long[] words) {
    return store(MemorySegment.ofArray(words));
  }

  /** Reads a full page and frees it. */
  void take(int page, long[] into) {
    load(page, MemorySegment.ofArray(into));
    free(page);
  }

  /** Lets another page have its place in the file, if it has one. */
  synchronized void free(int page) {
    if (page >= 0 && slots.getInt(page) != FREED) {
      taken.clear(slots.set(page, FREED));
    }
  }

  private int store(MemorySegment bytes) {
    int page;
    int slot;
    synchronized (this) {
      page = slots.size();
      slot = takeSlot();
      slots.add(slot);
      sizes.add((int) bytes.byteSize());
    }
    file().write((long) slot * BYTES, bytes);
    return page;
  }

  private int takeSlot() {
    int slot = taken.nextClearBit(0);
    taken.set(slot);
    return slot;
  }

  /** Returns the part of the room that it has filled. */
  private MemorySegment load(int page, MemorySegment room) {
    MemorySegment bytes;
    int slot;
    synchronized (this) {
      bytes = room.asSlice(0, sizes.getInt(page));
      slot = slots.getInt(page);
    }
    file().read((long) slot * BYTES, bytes);
    return bytes;
  }

  /**
   * Moves the last pages into the gaps, and gives the rest of the file back. Nobody may be reading.
   */
  synchronized void shrink() {
    int needed = taken.cardinality();
    MemorySegment room = MemorySegment.ofArray(new long[taken.length() > needed ? LONGS : 0]);
    for (int page = 0; page < slots.size(); page++) {
      if (slots.getInt(page) >= needed) {
        int slot = takeSlot();
        file().write((long) slot * BYTES, load(page, room));
        taken.clear(slots.set(page, slot));
      }
    }
    if (file != null) {
      file.truncate((long) needed * BYTES);
    }
  }

  private synchronized MemorySpill file() {
    if (file == null) {
      file = new MemorySpill();
    }
    return file;
  }

  synchronized void fetch() {
    if (file != null) {
      file.fetch();
    }
  }

  synchronized void close() {
    inHeap.clear();
    if (file != null) {
      file.close();
    }
  }

  /** Holds one thread's present page. */
  final class Reader {
    private int[] words = {};
    private int loaded = -1;

    int[] read(int page) {
      if (page < 0) {
        synchronized (Pages.this) {
          return inHeap.get(-page - 1);
        }
      }
      if (page != loaded) {
        words = words.length == 0 ? new int[INTS] : words;
        load(page, MemorySegment.ofArray(words));
        loaded = page;
      }
      return words;
    }
  }
}
