package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;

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

  private final Hierarchy hierarchy = new Hierarchy();

  /** By account, its set in the last level. */
  private final int[] set;

  private int sets;

  /** By set, its accounts. At first there is no such array, as each has one. */
  private int[] members = {};

  /** Some nodes whose sets wait for as long as any other joins. */
  private final int[] patient;

  /**
   * @param cores nodes that are large from the start. If they joined each other at once, none would
   *     ever be a set with all its loose accounts, whose pairs would then hide its cut.
   */
  Boruvka(int accounts, int[] cores) {
    this.patient = cores;
    this.set = new int[accounts];
    this.sets = accounts;
    Arrays.setAll(set, v -> v);
  }

  Hierarchy hierarchy() {
    return hierarchy;
  }

  /** Adds at least one level, and goes on while sets join and none has nearly all accounts. */
  void begin(Pairs candidates, Skeleton skeleton) {
    Round round = join(choose(candidates), skeleton.omitted(), skeleton.followers());
    while (round.goesOn) {
      round = join(choose(candidates), round.omitted);
    }
  }

  /** Adds levels until each set is a component, given all pairs between the sets. */
  void finish(Pairs candidates) {
    while (sets > 1) {
      join(sets == 2 ? new long[sets] : choose(candidates), new char[sets]);
    }
  }

  private long[] choose(Pairs candidates) {
    return Choices.among(candidates, hierarchy.levels() == 0 ? null : set, sets);
  }

  private record Round(char[] omitted, boolean goesOn) {}

  /** {@code followers} has sets that join without a choice, each before the one that it joins. */
  private Round join(long[] choice, char[] omitted, int... followers) {
    int[] target = new int[sets];
    Parallel.forRange(sets, GRAIN, (from, to) -> aim(from, to, choice, omitted, target));
    for (int i = 0; i < followers.length; i += 2) {
      target[followers[i]] = followers[i + 1];
    }
    holdBackInPlace(target);
    int[] parent = roots(target);
    boolean hasJoined = number(parent, choice, omitted, target);
    Parallel.forRange(parent.length, GRAIN, (from, to) -> followInPlace(from, to, target, parent));
    char[] omittedAbove = carryUp(parent, omitted);
    Parallel.forRange(set.length, GRAIN, (from, to) -> followInPlace(from, to, parent, set));
    hierarchy.add(parent, sets);
    int largest = Arrays.stream(members, Hierarchy.NONE + 1, sets).max().orElse(0);
    return new Round(
        omittedAbove, hasJoined && largest < NEARLY_ALL * (set.length - members[Hierarchy.NONE]));
  }

  private void holdBackInPlace(int[] target) {
    int[] wish = IntStream.of(patient).map(node -> target[set[node]]).toArray();
    for (int node : patient) {
      target[set[node]] = set[node];
    }
    if (IntStream.range(0, sets).allMatch(s -> target[s] == s)) {
      for (int i = 0; i < wish.length; i++) {
        target[set[patient[i]]] = wish[i];
      }
    }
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

  /** Gives each set the one that it joins, or itself. */
  private static void aim(int from, int to, long[] choice, char[] omitted, int[] target) {
    Hoist.arrays(choice, omitted, target);
    for (int s = from; s < to; s++) {
      int level = Candidates.levelOf((int) (choice[s] >>> Integer.SIZE));
      target[s] = choice[s] != 0 && level + SLACK >= omitted[s] ? (int) choice[s] : s;
    }
  }

  /**
   * By pointer jumping. All sets prefer pairs in one order, and break ties by the other end, so the
   * only cycles are two sets that chose each other. A race only replaces one ancestor by another.
   */
  private static int[] roots(int[] target) {
    int[] root = target.clone();
    Parallel.forRange(
        root.length,
        GRAIN,
        (from, to) -> {
          followInPlace(from, to, target, root);
          for (int s = from; s < to; s++) {
            root[s] += Math.min(0, target[s] - s) & (root[s] ^ s) - 1 >> 31;
          }
        });
    Parallel.forRange(
        root.length,
        GRAIN,
        (from, to) -> {
          boolean moved = true;
          while (moved) {
            moved = followInPlace(from, to, root, root);
          }
        });
    return root;
  }

  /** Replaces some keys by what a table has for them, and returns whether any changed. */
  private static boolean followInPlace(int from, int to, int[] table, int[] keys) {
    Hoist.arrays(table, keys);
    int changed = 0;
    for (int i = from; i < to; i++) {
      int value = table[keys[i]];
      changed |= value ^ keys[i];
      keys[i] = value;
    }
    return changed != 0;
  }

  /** Numbers the roots, but for whole components. Returns whether any set is not a root. */
  private boolean number(int[] root, long[] choice, char[] omitted, int[] into) {
    int joined = 0;
    int next = Hierarchy.NONE + 1;
    for (int s = 0; s < root.length; s++) {
      boolean isWhole = choice[s] == 0 && omitted[s] == 0;
      into[s] = isWhole ? Hierarchy.NONE : next;
      next += isWhole ? 0 : (root[s] ^ s) - 1 >>> 31;
      joined |= root[s] ^ s;
    }
    sets = next;
    return joined != 0;
  }
}
