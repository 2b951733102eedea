package org.crosscut.spectral.pass;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.jspecify.annotations.Nullable;

/**
 * Indices sorted by their labels, and ascending within each.
 *
 * @param start label c has the places from {@code start[c]} to {@code start[c + 1]}
 * @param index by place
 */
@SuppressWarnings("ArrayRecordComponent")
public record Members(int[] start, int[] index) {
  private static final int MOST_STRIPES = 12;
  private static final int FEWEST_IN_STRIPE = 1 << 19;

  /** Sorts the first n labels, and leaves out those not from 0 to {@code count - 1}. */
  public static Members of(int[] label, int n, int count) {
    return of(label, null, 0, n, count);
  }

  /** The same for the marked indices of a range, which starts a word; for all, given no marks. */
  public static Members of(int[] label, long @Nullable [] marks, int from, int to, int count) {
    int wanted = Math.min(Parallel.threads(), (to - from) / Math.max(FEWEST_IN_STRIPE, count));
    Partition stripes =
        Partition.even(Math.ceilDiv(to - from, Long.SIZE), Math.clamp(wanted, 1, MOST_STRIPES));
    int[][] next = new int[stripes.ranks()][count];
    List<int[]> listed =
        Parallel.map(
            next.length,
            stripe -> {
              int first = from + stripes.first(stripe) * Long.SIZE;
              int[] list =
                  list(
                      label,
                      marks,
                      first,
                      first + Math.min(to - first, stripes.count(stripe) * Long.SIZE),
                      count);
              for (int i : list) {
                next[stripe][label[i]]++;
              }
              return list;
            });
    int[] start = new int[count + 1];
    for (int c = 0; c < count; c++) {
      start[c + 1] = Counts.toStartsInPlace(next, c, start[c]);
    }
    int[] index = new int[start[count]];
    Parallel.forEach(
        next.length,
        stripe -> {
          for (int i : listed.get(stripe)) {
            index[next[stripe][label[i]]++] = i;
          }
        });
    return new Members(start, index);
  }

  private static int[] list(int[] label, long @Nullable [] marks, int from, int to, int count) {
    IntArrayList list = new IntArrayList(marks == null ? to - from : 0);
    for (int first = from; first < to; first += Long.SIZE) {
      long bits =
          (marks == null ? -1L : marks[first >>> 6]) & (-1L >>> -Math.min(Long.SIZE, to - first));
      for (; bits != 0; bits &= bits - 1) {
        int i = first + Long.numberOfTrailingZeros(bits);
        if (label[i] >= 0 && label[i] < count) {
          list.add(i);
        }
      }
    }
    return list.toIntArray();
  }

  public int size(int label) {
    return start[label + 1] - start[label];
  }
}
