package org.crosscut.graph;

import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;

/** Tables of one number for each id, of which each rank holds a range. Collective unless stated. */
public final class Tables {
  private static final int GRAIN = 1 << 16;

  private Tables() {}

  /** The entries for these ids, of a table of which this rank holds the range {@code owned}. */
  public static int[] lookUp(Team team, Partition partition, int[] owned, int[] ids) {
    return team.size() == 1 ? select(owned, ids) : new Remote(team, partition, ids).fetch(owned);
  }

  /** Replaces every id with the table's entry for it. */
  public static void lookUpInPlace(Team team, Partition partition, int[] owned, List<int[]> lists) {
    if (team.size() == 1) {
      Parallel.forEach(lists.size(), i -> selectInto(lists.get(i), owned, lists.get(i)));
      return;
    }
    int[] values = lookUp(team, partition, owned, join(lists));
    int next = 0;
    for (int[] list : lists) {
      System.arraycopy(values, next, list, 0, list.length);
      next += list.length;
    }
  }

  /** The table's entries at the given places. Not collective. */
  public static int[] select(int[] table, int[] places) {
    int[] values = new int[places.length];
    selectInto(values, table, places);
    return values;
  }

  private static void selectInto(int[] values, int[] table, int[] places) {
    Parallel.forRange(
        places.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            values[i] = table[places[i]];
          }
        });
  }

  /** The arrays, end to end. Not collective. */
  public static int[] join(List<int[]> parts) {
    int[] joined = new int[Math.toIntExact(parts.stream().mapToLong(part -> part.length).sum())];
    int next = 0;
    for (int[] part : parts) {
      System.arraycopy(part, 0, joined, next, part.length);
      next += part.length;
    }
    return joined;
  }
}
