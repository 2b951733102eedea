package org.crosscut.spectral.sparsify.slow;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Bor&#367;vka's algorithm, whose trees after each round are the levels of a {@link Hierarchy}.
 *
 * <p>It can run on a part of the pairs. A set then waits if a far heavier pair than its best may
 * have been left out, and a later run on all pairs between the sets goes on from there.
 */
final class Boruvka {
  /** A set waits if its best pair is lighter by more levels than an omitted one at a member. */
  private static final int SLACK = 3 * Note.AN_OCTAVE;

  private static final int GRAIN = 1 << 14;
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private final Hierarchy hierarchy = new Hierarchy();

  /** By account, its set in the last level. */
  private final int[] set;

  private int sets;

  Boruvka(int accounts) {
    this.set = new int[accounts];
    this.sets = accounts;
    Arrays.setAll(set, v -> v);
  }

  Hierarchy hierarchy() {
    return hierarchy;
  }

  /**
   * Adds at least one level, and goes on while sets join and many candidates lie between them.
   * Collective.
   *
   * @param omitted by account; see {@link Skeleton#omitted}
   */
  void begin(Pairs candidates, char[] omitted) {
    for (boolean goesOn = true; goesOn; ) {
      long[] choice = new long[sets];
      long between = choose(candidates, choice);
      Round round = join(choice, omitted);
      omitted = round.omitted;
      goesOn = round.hasJoined && between > candidates.count() / 4;
    }
  }

  /** Adds levels until each set is a component, given all pairs between the sets. Collective. */
  void finish(Pairs candidates) {
    while (sets > 1) {
      long[] choice = new long[sets];
      choose(candidates, choice);
      join(choice, new char[sets]);
    }
  }

  /**
   * Gives each set the rank of its best leaving pair above the set that it leads to, or zero.
   * Returns how many pairs leave a set.
   */
  private long choose(Pairs candidates, long[] choice) {
    double[] between =
        candidates.sums(
            1,
            (tile, into) -> {
              long[] offer = new long[Tile.CHUNK];
              int[] to = new int[Tile.CHUNK];
              int[] rank = new int[Tile.CHUNK];
              while (tile.next()) {
                Hierarchy.lookUp(tile.size(), set, tile.near, tile.near);
                Hierarchy.lookUp(tile.size(), set, tile.far, tile.far);
                int count = keepLeavingInPlace(tile.size(), tile.near, tile.far, tile.weight, rank);
                raise(
                    listBetter(count, tile.near, tile.far, rank, choice, to, offer),
                    to,
                    offer,
                    choice);
                raise(
                    listBetter(count, tile.far, tile.near, rank, choice, to, offer),
                    to,
                    offer,
                    choice);
                into[0] += count;
              }
            });
    Slices.maxInPlace(candidates.team(), choice);
    return (long) between[0];
  }

  private static int keepLeavingInPlace(
      int size, int[] near, int[] far, float[] weight, int[] rank) {
    Hoist.arrays(near, far, weight, rank);
    int count = 0;
    for (int i = 0; i < size; i++) {
      int a = near[i];
      int b = far[i];
      near[count] = a;
      far[count] = b;
      rank[count] = Candidates.rank(weight[i]);
      count += -(a ^ b) >>> 31;
    }
    return count;
  }

  /** A flat loop, whose cache misses overlap. */
  private static int listBetter(
      int size, int[] end, int[] other, int[] rank, long[] choice, int[] to, long[] offer) {
    Hoist.arrays(end, other, rank, choice);
    int count = 0;
    for (int i = 0; i < size; i++) {
      long here = (long) rank[i] << Integer.SIZE | other[i];
      to[count] = end[i];
      offer[count] = here;
      count += (int) (choice[end[i]] - here >>> 63);
    }
    return count;
  }

  /** Looks again rather than test the swap, whose rare failure would discard compiled code. */
  private static void raise(int count, int[] to, long[] offer, long[] choice) {
    for (int i = 0; i < count; i++) {
      for (long seen; (seen = choice[to[i]]) < offer[i]; ) {
        long _ = (long) LONGS.compareAndExchange(choice, to[i], seen, offer[i]);
      }
    }
  }

  private record Round(char[] omitted, boolean hasJoined) {}

  private Round join(long[] choice, char[] omitted) {
    DisjointSets trees = new DisjointSets(sets);
    Parallel.forRange(
        sets,
        GRAIN,
        (from, to) -> {
          for (int s = from; s < to; s++) {
            if (choice[s] != 0
                && Candidates.levelOf((int) (choice[s] >>> Integer.SIZE)) + SLACK >= omitted[s]) {
              trees.union(s, (int) choice[s]);
            }
          }
        });
    int[] parent = new int[sets];
    Parallel.forRange(
        sets,
        GRAIN,
        (from, to) -> {
          for (int s = from; s < to; s++) {
            parent[s] = choice[s] == 0 && omitted[s] == 0 ? -1 : trees.find(s);
          }
        });
    boolean hasJoined = numberInPlace(parent);
    char[] omittedAbove = new char[sets];
    for (int s = 0; s < parent.length; s++) {
      omittedAbove[parent[s]] = (char) Math.max(omittedAbove[parent[s]], omitted[s]);
    }
    Parallel.forRange(
        set.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            set[v] = parent[set[v]];
          }
        });
    hierarchy.add(parent, sets);
    return new Round(omittedAbove, hasJoined);
  }

  /** From each set's root, or -1 for a whole component. Returns whether a root has another set. */
  private boolean numberInPlace(int[] root) {
    boolean hasJoined = false;
    int next = Hierarchy.NONE + 1;
    for (int s = 0; s < root.length; s++) {
      if (root[s] < 0) {
        root[s] = Hierarchy.NONE;
      } else if (root[s] == s) {
        root[s] = next++;
      } else {
        root[s] = root[root[s]];
        hasJoined = true;
      }
    }
    sets = next;
    return hasJoined;
  }
}
