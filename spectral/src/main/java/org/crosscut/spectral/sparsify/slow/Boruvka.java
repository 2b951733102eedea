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

  private static final double NEARLY_ALL = 0.97;

  private static final int GRAIN = 1 << 14;
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private final Hierarchy hierarchy = new Hierarchy();

  /** By account, its set in the last level. */
  private final int[] set;

  private int sets;

  /** By set, its accounts. At first there is no such array, as each has one. */
  private int[] members = {};

  Boruvka(int accounts) {
    this.set = new int[accounts];
    this.sets = accounts;
    Arrays.setAll(set, v -> v);
  }

  Hierarchy hierarchy() {
    return hierarchy;
  }

  /**
   * Adds at least one level, and goes on while sets join and none has nearly all accounts.
   * Collective.
   */
  void begin(Pairs candidates, Skeleton skeleton) {
    Round round = join(choose(candidates), skeleton.omitted(), skeleton.followers());
    while (round.goesOn) {
      round = join(choose(candidates), round.omitted);
    }
  }

  /** Adds levels until each set is a component, given all pairs between the sets. Collective. */
  void finish(Pairs candidates) {
    while (sets > 1) {
      join(sets == 2 ? new long[sets] : choose(candidates), new char[sets]);
    }
  }

  /** Gives each set the rank of its best leaving pair above the set that it leads to, or zero. */
  private long[] choose(Pairs candidates) {
    long[] choice = new long[sets];
    candidates.pass(tile -> {
      int[] places = new int[Tile.CHUNK];
      while (tile.next()) {
        Hierarchy.lookUp(tile.size(), set, tile.near, tile.near);
        Hierarchy.lookUp(tile.size(), set, tile.far, tile.far);
        for (int i = 0,
                count = listBetter(tile.size(), tile.near, tile.far, tile.weight, choice, places);
            i < count;
            i++) {
          int at = places[i];
          long rank = (long) Candidates.rank(tile.weight[at]) << Integer.SIZE;
          raise(choice, tile.near[at], rank | tile.far[at]);
          raise(choice, tile.far[at], rank | tile.near[at]);
        }
      }
    });
    Slices.maxInPlace(candidates.team(), choice);
    return choice;
  }

  /**
   * Lists the entries that beat the choice at an end, in a flat loop whose cache misses overlap.
   */
  private static int listBetter(
      int size, int[] near, int[] far, float[] weight, long[] choice, int[] places) {
    Hoist.arrays(near, far, weight, choice, places);
    for (int i = 0; i < size; i++) {
      int a = near[i];
      int b = far[i];
      long rank = (long) Candidates.rank(weight[i]) << Integer.SIZE;
      places[i] = (int) (((choice[a] - (rank | b) | choice[b] - (rank | a)) & -(a ^ b)) >>> 63);
    }
    return Flags.listInPlace(size, places);
  }

  /** Looks again rather than test the swap, whose rare failure would discard compiled code. */
  private static void raise(long[] choice, int set, long offer) {
    for (long seen; (seen = choice[set]) < offer; ) {
      long _ = (long) LONGS.compareAndExchange(choice, set, seen, offer);
    }
  }

  private record Round(char[] omitted, boolean goesOn) {}

  /** {@code followers} has sets that join without a choice, each before the one that it joins. */
  private Round join(long[] choice, char[] omitted, int... followers) {
    DisjointSets trees = new DisjointSets(sets);
    for (int i = 0; i < followers.length; i += 2) {
      trees.union(followers[i], followers[i + 1]);
    }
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
    char[] omittedAbove = carryUp(parent, omitted);
    Parallel.forRange(
        set.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            set[v] = parent[set[v]];
          }
        });
    hierarchy.add(parent, sets);
    int largest = Arrays.stream(members, Hierarchy.NONE + 1, sets).max().orElse(0);
    return new Round(
        omittedAbove, hasJoined && largest < NEARLY_ALL * (set.length - members[Hierarchy.NONE]));
  }

  /**
   * Counts the new sets' members, and returns their omitted levels. The heaviest of many omitted
   * pairs most likely lies inside its set, so a level falls as the cube root of the sets joined.
   */
  private char[] carryUp(int[] parent, char[] omitted) {
    char[] above = new char[sets];
    int[] parts = new int[sets];
    int[] accounts = new int[sets];
    for (int s = 0; s < parent.length; s++) {
      above[parent[s]] = (char) Math.max(above[parent[s]], omitted[s]);
      parts[parent[s]]++;
    }
    for (int s = 0; s < members.length; s++) {
      accounts[parent[s]] += members[s];
    }
    members = members.length == 0 ? parts : accounts;
    for (int s = Hierarchy.NONE + 1; s < sets; s++) {
      int fall = (Note.level(parts[s]) - Note.level(1)) / 3;
      above[s] = (char) Math.max(Integer.signum(above[s]), above[s] - fall);
    }
    return above;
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
