package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.crosscut.base.files.Spill;
import org.jspecify.annotations.Nullable;

/**
 * Numbered {@link Column}s, which any threads first put and then read. Unless they are few, they
 * lie in a mapped file, whose space comes back when the shelf is closed or collected.
 */
public final class Shelf {
  /** With no more numbers than this, a file would cost more than it saves. */
  private static final long MOST_ON_HEAP = 1 << 20;

  private final Column[] columns;
  private final long[] offset;
  private final long[] length;
  private final @Nullable Spill spill;
  private Cleaner.@Nullable Cleanable mapping;
  private @Nullable Shelf base;
  private @Nullable Arena arena;

  /** Those that have been put in the file, from this offset on, but cannot be read yet. */
  private final IntArrayList unmapped = new IntArrayList();

  private long mappedBytes;

  private static final class Unmapping {
    static final Cleaner CLEANER = Cleaner.create();
  }

  /** For so many columns, with about so many numbers in all. */
  public Shelf(int count, long numbers) {
    this.columns = new Column[count];
    this.offset = new long[count];
    this.length = new long[count];
    this.spill = numbers > MOST_ON_HEAP ? new Spill() : null;
  }

  /** One that takes over another's columns, but for those that are put. */
  Shelf(Shelf base, long numbers) {
    this(base.columns.length, numbers);
    this.base = base;
    System.arraycopy(base.columns, 0, columns, 0, columns.length);
  }

  /** Puts a plain column of so many values. */
  void putPlain(int index, Column.Coder coder, int[] values, int size) {
    put(
        index,
        spill == null ? coder.writePlain(values, 0, size) : coder.lendPlain(values, 0, size));
  }

  public void put(int index, Column column) {
    length[index] = column.bytes().byteSize();
    if (spill == null) {
      columns[index] = column;
    } else {
      offset[index] = spill.append(column.bytes().asByteBuffer());
      columns[index] = column.at(MemorySegment.NULL);
      synchronized (this) {
        unmapped.add(index);
      }
    }
  }

  /** Lets those be read that have been put so far. None may be put meanwhile. */
  @SuppressWarnings("MustBeClosedChecker") // The cleaner closes it.
  synchronized void publish() {
    if (spill == null || unmapped.isEmpty()) return;
    if (arena == null) {
      arena = Arena.ofShared();
      mapping = Unmapping.CLEANER.register(this, arena::close);
    }
    MemorySegment added = spill.map(mappedBytes, spill.size() - mappedBytes, arena);
    for (int i : unmapped) {
      columns[i] = columns[i].at(added.asSlice(offset[i] - mappedBytes, length[i]));
    }
    unmapped.clear();
    mappedBytes = spill.size();
  }

  /** Once all have been put. */
  public Shelf seal() {
    try (Spill _ = spill) {
      publish();
    }
    return this;
  }

  /** {@link Column.Coder#read} from one of them. */
  public void read(int index, Column.Coder coder, int from, int to, int[] into, int at) {
    coder.read(columns[index], from, to, into, at);
    Reference.reachabilityFence(this);
  }

  public void close() {
    if (mapping != null) {
      mapping.clean();
    }
    if (base != null) {
      base.close();
    }
  }
}
