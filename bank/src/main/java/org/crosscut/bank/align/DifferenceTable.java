package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * An invertible Bloom table (Eppstein, Goodrich, Uyeda and Varghese, 2011): toggle two sets into
 * it, and their common members cancel, leaving a difference that can be listed if it is small.
 *
 * <p>Unlike the paper's, a cell is one word: the XOR of its entries, with no count. An entry is a
 * token's leading 52 bits and a 12-bit check of them. A cell of several entries that passes for one
 * is toggled back later (Houen, Pagh and Walzer, 2023), and callers verify the result anyway.
 */
record DifferenceTable(long[] cells) {
  /** The table is cut into this many parts, and an entry lies once in each. */
  static final int PARTS = 4;

  /** Peeling needs 1.295 cells an entry in the limit, and small tables need some to spare. */
  private static final double CELLS_PER_ENTRY = 1.35;

  private static final int SPARE_CELLS = 32;
  private static final long CHECK_MASK = (1 << 12) - 1;

  /** The size of a table that can list this many entries. */
  static long cellsFor(double entries) {
    return PARTS * (long) Math.ceil((CELLS_PER_ENTRY * entries + SPARE_CELLS) / PARTS);
  }

  /** What stands for a token in a table. */
  static long entry(long token) {
    long leading = token & ~CHECK_MASK;
    return leading | (Hashing.mix(PARTS, leading) & CHECK_MASK);
  }

  void toggle(long token) {
    long entry = entry(token);
    for (int part = 0; part < PARTS; part++) cells[cell(entry, part)] ^= entry;
  }

  /** Empties the table and returns its entries, or null if there are too many to tell apart. */
  @Nullable LongSet peelInPlace() {
    LongSet entries = new LongOpenHashSet();
    IntArrayList pending = new IntArrayList();
    for (int cell = 0; cell < cells.length; cell++) pending.push(cell);
    for (int peeled = 0; !pending.isEmpty() && peeled < cells.length; ) {
      int cell = pending.popInt();
      long entry = cells[cell];
      if (entry == 0 || entry != entry(entry) || cell(entry, cell / partCells()) != cell) continue;
      peeled++;
      if (!entries.add(entry)) entries.remove(entry);
      for (int part = 0; part < PARTS; part++) {
        cells[cell(entry, part)] ^= entry;
        pending.push(cell(entry, part));
      }
    }
    return Arrays.stream(cells).allMatch(cell -> cell == 0) ? entries : null;
  }

  private int partCells() {
    return cells.length / PARTS;
  }

  private int cell(long entry, int part) {
    return part * partCells()
        + (int) Math.unsignedMultiplyHigh(Hashing.mix(part, entry), partCells());
  }
}
