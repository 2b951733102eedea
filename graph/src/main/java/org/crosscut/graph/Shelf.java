package org.crosscut.graph;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Arrays;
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
    Arrays.fill(offset, -1);
  }

  public void put(int index, Column column) {
    length[index] = column.bytes().byteSize();
    if (spill == null) {
      columns[index] = column;
    } else {
      offset[index] = spill.append(column.bytes().asByteBuffer());
      columns[index] = column.at(MemorySegment.NULL);
    }
  }

  /** Once all have been put. */
  @SuppressWarnings("MustBeClosedChecker") // The cleaner closes it.
  public Shelf seal() {
    if (spill != null) {
      try (Spill written = spill) {
        Arena arena = Arena.ofShared();
        mapping = Unmapping.CLEANER.register(this, arena::close);
        MemorySegment all = written.map(0, written.size(), arena);
        for (int i = 0; i < columns.length; i++) {
          if (offset[i] >= 0) columns[i] = columns[i].at(all.asSlice(offset[i], length[i]));
        }
      }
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
