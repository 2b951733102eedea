package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.files.Spill;
import org.jspecify.annotations.Nullable;

/**
 * Numbered pages of words in a temporary file, where a freed page is used again. The first few stay
 * in the heap, under negative numbers, so that a small graph needs no file.
 */
final class Pages {
  static final int WORDS = 1 << 14;

  private static final int BYTES = WORDS * Long.BYTES;
  private static final int MOST_HEAP_WORDS = 1 << 16;
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BYTES).order(ByteOrder.nativeOrder()));

  private final List<long[]> inHeap = new ArrayList<>();
  private final IntArrayList sizes = new IntArrayList();
  private final IntArrayList free = new IntArrayList();
  private int heapWords;
  private @Nullable Spill file;

  /** Stores the first words of an array, and returns the page. */
  int write(long[] words, int size) {
    int page;
    synchronized (this) {
      if (size < WORDS && heapWords + size <= MOST_HEAP_WORDS) {
        heapWords += size;
        inHeap.add(Arrays.copyOf(words, size));
        return -inHeap.size();
      }
      if (free.isEmpty()) {
        free.add(sizes.size());
        sizes.add(0);
      }
      page = free.popInt();
      sizes.set(page, size);
    }
    ByteBuffer bytes = BUFFER.get().clear().limit(size * Long.BYTES);
    bytes.asLongBuffer().put(words, 0, size);
    file().write((long) page * BYTES, bytes);
    return page;
  }

  /** Reads a full page and frees it. */
  void take(int page, long[] into, int offset) {
    load(page, into, offset);
    synchronized (this) {
      free.add(page);
    }
  }

  private void load(int page, long[] into, int offset) {
    int size;
    synchronized (this) {
      size = sizes.getInt(page);
    }
    ByteBuffer bytes = BUFFER.get().clear().limit(size * Long.BYTES);
    file().read((long) page * BYTES, bytes);
    bytes.flip().asLongBuffer().get(into, offset, size);
  }

  private synchronized Spill file() {
    if (file == null) {
      file = new Spill();
    }
    return file;
  }

  synchronized void close() {
    inHeap.clear();
    if (file != null) {
      file.close();
    }
  }

  /** Holds one thread's present page. */
  final class Reader {
    private long[] words = {};
    private int loaded = -1;

    long[] read(int page) {
      if (page < 0) {
        synchronized (Pages.this) {
          return inHeap.get(-page - 1);
        }
      }
      if (page != loaded) {
        words = words.length == 0 ? new long[WORDS] : words;
        load(page, words, 0);
        loaded = page;
      }
      return words;
    }
  }
}
