package org.crosscut.bank.round.build;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Raises each payee's number to its payer's, in a table by id that several threads share. Each has
 * a raiser of its own.
 */
final class Raiser {
  private static final VarHandle TABLE = MethodHandles.arrayElementVarHandle(int[].class);

  /** So many are read first, since an atomic step would wait for each cache miss in turn. */
  private static final int STRETCH = 1 << 10;

  private final int[] table;
  private final int[] found = new int[STRETCH];
  private final int[] wanted = new int[STRETCH];
  private final int[] due = new int[STRETCH];

  /** No number is negative. */
  Raiser(int[] table) {
    this.table = table;
  }

  void raise(RowBatch rows, int[] byRow) {
    for (int first = 0, row = 0; first < rows.pairs(); first += STRETCH) {
      int size = Math.min(STRETCH, rows.pairs() - first);
      for (int done = 0; done < size; ) {
        int end = Math.min(size, rows.start[row + 1] - first);
        Arrays.fill(wanted, done, end, byRow[row]);
        done = end;
        if (first + end == rows.start[row + 1]) row++;
      }
      read(rows.target, first, size, table, found);
      for (int i = 0, count = choose(size, found, wanted, due); i < count; i++) {
        raise(rows.target[first + due[i]], found[due[i]], wanted[due[i]]);
      }
    }
  }

  private static void read(int[] ids, int first, int size, int[] table, int[] into) {
    Hoist.arrays(ids, table, into);
    for (int i = 0; i < size; i++) into[i] = table[ids[first + i]];
  }

  private static int choose(int size, int[] found, int[] wanted, int[] due) {
    Hoist.arrays(found, wanted, due);
    int count = 0;
    for (int i = 0; i < size; i++) {
      due[count] = i;
      count += found[i] - wanted[i] >>> 31;
    }
    return count;
  }

  private void raise(int id, int seen, int least) {
    while (seen < least && !TABLE.compareAndSet(table, id, seen, least)) {
      seen = (int) TABLE.getVolatile(table, id);
    }
  }
}
