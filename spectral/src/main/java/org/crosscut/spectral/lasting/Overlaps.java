package org.crosscut.spectral.lasting;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;

/**
 * The contingency table of two clusterings: cell i has {@code accounts[i]} accounts, labelled
 * {@code now[i]} and formerly {@code before[i]}. Larger cells come first, and empty ones not at
 * all. Only rank 0's copy has any cells.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Overlaps(int[] now, int[] before, int[] accounts) {
  /** The earlier label of an account that the earlier clustering did not have. */
  public static final int NEW = -1;

  /** The earlier label of an account whose bank cannot say. */
  public static final int UNKNOWN = -2;

  private static final int GRAIN = 1 << 16;
  private static final int RUN = 1 << 12;

  /** The arrays are by owned vertex. Collective. */
  public static Overlaps count(Graph graph, int[] label, int[] earlier) {
    return count(graph, label, earlier, RUN);
  }

  /** Of about so many accounts, evenly spread, or of all in a smaller graph. */
  static Overlaps sample(Graph graph, int[] label, int[] earlier, int accounts) {
    long taken = Math.ceilDiv((long) RUN * accounts, graph.partition().total());
    return count(graph, label, earlier, (int) Math.min(RUN, taken));
  }

  /** Counts the first so many of each run. */
  private static Overlaps count(Graph graph, int[] label, int[] earlier, int taken) {
    Team team = graph.team();
    Long2IntOpenHashMap mine = new Long2IntOpenHashMap();
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          Long2IntOpenHashMap chunk = new Long2IntOpenHashMap();
          for (int first = from; first < to; first += RUN) {
            add(label, earlier, first, Math.min(to, first + taken), chunk);
          }
          synchronized (mine) {
            chunk
                .long2IntEntrySet()
                .fastForEach(cell -> mine.addTo(cell.getLongKey(), cell.getIntValue()));
          }
        });
    if (team.size() == 1) {
      return of(mine);
    }
    // Sorted, since the map's order depends on threads, and a message must not.
    int[] triples =
        mine.keySet()
            .longStream()
            .sorted()
            .boxed()
            .flatMapToInt(
                key -> IntStream.of((int) (key >> 32), key.intValue(), mine.get(key.longValue())))
            .toArray();
    return of(Collectives.gather(team, triples));
  }

  /** The sum of cells that are given as triples of now, before and accounts. */
  private static Overlaps of(int[] all) {
    Long2IntOpenHashMap cells = new Long2IntOpenHashMap();
    for (int i = 0; i < all.length; i += 3) {
      cells.addTo(key(all[i], all[i + 1]), all[i + 2]);
    }
    return of(cells);
  }

  private static Overlaps of(Long2IntOpenHashMap cells) {
    long[] keys = cells.keySet().toLongArray();
    Arrays.parallelSort(keys);
    long[] order = new long[keys.length];
    Arrays.setAll(order, i -> (long) -cells.get(keys[i]) << 32 | i);
    Arrays.parallelSort(order);
    Overlaps table = new Overlaps(new int[keys.length], new int[keys.length], new int[keys.length]);
    for (int cell = 0; cell < keys.length; cell++) {
      long key = keys[(int) order[cell]];
      table.now[cell] = (int) (key >> 32);
      table.before[cell] = (int) key;
      table.accounts[cell] = (int) -(order[cell] >> 32);
    }
    return table;
  }

  private static void add(int[] label, int[] earlier, int from, int to, Long2IntOpenHashMap cells) {
    // Both labels come in runs.
    for (int v = from, end; v < to; v = end) {
      end = v + 1;
      while (end < to && label[end] == label[v] && earlier[end] == earlier[v]) {
        end++;
      }
      cells.addTo(key(label[v], earlier[v]), end - v);
    }
  }

  private static long key(int now, int before) {
    return (long) now << 32 | Integer.toUnsignedLong(before);
  }

  /** The same table, with the new clusters under these ids, which are by label. */
  public Overlaps renamed(int[] ids) {
    return new Overlaps(Arrays.stream(now).map(label -> ids[label]).toArray(), before, accounts);
  }

  public int size() {
    return accounts.length;
  }
}
