package org.crosscut.spectral.sparsify.hierarchy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Prefetch;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Bor&#367;vka's algorithm, which gives a spanning forest and a {@link Hierarchy}: its trees after
 * each round.
 *
 * <p>It prefers heavy edges whose ends the slow modes do not tell apart, so a weak set tends to be
 * whole before an edge out of it is taken. Ties go to the higher name, which rules out cycles.
 *
 * <p>A row's best leaving edge can only get worse as sets grow. So a round reads only the rows
 * whose last best could still beat what their set has found, and all rounds together read each
 * about once.
 */
public final class Boruvka {
  /** Makes every key positive. */
  private static final int KEY_BIAS = 1 << Character.SIZE;

  /** The filter leaves an edge about this much weight times variance, over the edges of a row. */
  private static final double NOISE_IN_A_ROW = 0x1p-17;

  /** A variance's octaves below the noise count 32 times less: enough to order equal weights. */
  private static final int BELOW_NOISE_SHIFT = 5;

  private final Graph share;

  /** By entry, how much it is preferred. None is zero. */
  private final char[] key;

  /** That noise in a mean row, as a sum of two briefs. */
  private final int noise;

  private final Pointers pointers;
  private final Forest forest;

  /** By slot, the number of its set in the present round. */
  private final int[] set;

  /** By owned vertex, its row's choice when it was last read, or a bound; see {@link Sets}. */
  private final long[] best;

  /** {@code variance} is that of {@code SlowModes#acrossEdges}. Collective. */
  public Boruvka(Graph share, char[] variance) {
    this.share = share;
    this.key = new char[share.entries()];
    double entries = Collectives.sum(share.team(), (long) share.entries());
    double meanRow = (entries + 1) / (share.partition().total() + 1);
    this.noise = 2 * Magnitudes.brief(1) + Magnitudes.step(NOISE_IN_A_ROW / meanRow);
    this.pointers = new Pointers(share.team(), share.partition());
    this.forest = new Forest(share);
    this.set = new int[share.slots()];
    this.best = new long[share.owned()];
    Sweep.rows(share, (from, to) -> rank(new Strip(share, from, to), variance));
  }

  /** Runs all rounds. Collective. */
  public Hierarchy run() {
    Sets sets = joinVertices();
    int[] firstSet = set.clone();
    List<Sets> rounds = new ArrayList<>();
    List<int[]> parents = new ArrayList<>();
    for (long growing = Long.MAX_VALUE; growing > 0; ) {
      AtomicLongArray choices = new AtomicLongArray(sets.count());
      // The only set that still grew has taken in all that it can reach.
      List<IntArrayList> leaders =
          growing == 1 ? List.of() : Sweep.map(share, (from, to) -> choose(from, to, choices));
      long[] choice = new long[sets.count()];
      Arrays.setAll(choice, choices::get);
      Sets.Joined joined = sets.join(choice, pointers);
      forest.addAll(
          Parallel.map(
              leaders.size(), i -> markTakenEdges(leaders.get(i), choice, joined.taken())));
      growing = joined.growing();
      int[] parent = joined.root();
      rounds.add(sets);
      parents.add(parent);
      sets = Sets.numberInPlace(share, parent);
      Sweep.slots(
          share,
          (from, to) -> {
            for (int slot = from; slot < to; slot++) {
              set[slot] = parent[set[slot]];
            }
          });
    }
    forest.finish();
    return new Hierarchy(firstSet, rounds, parents);
  }

  /** Ties can add to it. */
  public Forest forest() {
    return forest;
  }

  /** The first round, in which each vertex is a set and needs nobody else's word to choose. */
  private Sets joinVertices() {
    int[] members = new int[share.owned()];
    int[] partners = new int[share.owned()];
    int[] chosen = new int[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            members[v] = share.globalId(v);
            chosen[v] = chooseFirst(v);
            partners[v] = chosen[v] < 0 ? members[v] : share.globalId(share.target()[chosen[v]]);
          }
        });

    System.arraycopy(
        pointers.roots(members, partners, share.partition().total()), 0, set, 0, share.owned());
    forest.addAll(Sweep.map(share, (from, to) -> markFirstEdges(from, to, chosen)));
    share.refresh(set);
    return Sets.numberInPlace(share, set);
  }

  private IntArrayList markFirstEdges(int from, int to, int[] chosen) {
    IntArrayList others = new IntArrayList();
    for (int v = from; v < to; v++) {
      if (set[v] != share.globalId(v)) {
        forest.mark(v, chosen[v], others);
      }
    }
    return others;
  }

  /**
   * The best entry, or -1. Rows are in global order, so the last entry has the highest name. That
   * edge will lie inside the row's set, so the runner-up's key bounds the row's next choice.
   */
  private int chooseFirst(int v) {
    int top = 0;
    int second = 0;
    int entry = -1;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int here = key[e];
      entry += (e - entry) & (top - 1 - here) >> 31;
      second = Math.max(second, Math.min(top, here));
      top = Math.max(top, here);
    }
    best[v] = (long) second << Integer.SIZE;
    return entry;
  }

  /**
   * Returns the rows that were at least level with their sets' choices. Which rows are read depends
   * on the other threads, but one that ends up level with the best always is.
   */
  private IntArrayList choose(int from, int to, AtomicLongArray choices) {
    IntArrayList leaders = new IntArrayList();
    int[] rivals = new int[to - from];
    int count = 0;
    for (int v = from; v < to; v++) {
      rivals[count] = v;
      count += mayLead(v, choices.getOpaque(set[v]));
    }
    for (int i = 0, fetched = 0; i < count; i++) {
      fetched = i < fetched ? fetched : prefetch(rivals, i, count, choices);
      int v = rivals[i];
      long toBeat = choices.get(set[v]);
      if (mayLead(v, toBeat) > 0) {
        best[v] = bestLeaving(v);
        if (best[v] >= Math.max(1, toBeat)) {
          // Looks again rather than test the swap, whose rare failure would discard compiled code.
          for (; toBeat < best[v]; toBeat = choices.get(set[v])) {
            choices.compareAndExchange(set[v], toBeat, best[v]);
          }
          leaders.add(v);
        }
      }
    }
    return leaders;
  }

  /** One if the row's last best is at least level with a choice, and else zero. */
  private int mayLead(int v, long toBeat) {
    return (int) (~((best[v] >>> Integer.SIZE) - Math.max(1, toBeat >>> Integer.SIZE)) >>> 63);
  }

  /** Fetches the sets beside the next few rows that may still lead, and returns where they end. */
  private int prefetch(int[] rows, int from, int to, AtomicLongArray choices) {
    int end = Math.min(to, from + Prefetch.ROWS / 4);
    for (int i = from; i < end; i++) {
      int v = rows[i];
      if (mayLead(v, choices.getOpaque(set[v])) > 0) {
        Prefetch.rows(set, 1, share.target(), share.start()[v], share.start()[v + 1]);
      }
    }
    return end;
  }

  private long bestLeaving(int v) {
    int[] target = share.target();
    int near = set[v];
    long top = Sets.NO_CHOICE;
    Hoist.arrays(set, target);
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int far = set[target[e]];
      top = larger(top, choice(e, far) & (-(far ^ near) >> 31));
    }
    return top;
  }

  private long choice(int e, int tieBreak) {
    return (long) key[e] << Integer.SIZE | tieBreak;
  }

  private void rank(Strip strip, char[] variance) {
    float[] weight = strip.newFloats();
    int[] bits = strip.newInts();
    int[] brief = strip.newInts();
    while (strip.next()) {
      strip.read(share.weight(), weight);
      strip.asBits(weight, bits);
      strip.read(variance, brief);
      rankInPlace(strip.size(), brief, bits);
      strip.write(bits, key);
    }
  }

  /**
   * Ranks by weight over variance, through their logarithms so as not to overflow. The ends of a
   * light edge between heavy vertices hardly vary, whatever cut lies between them. So a variance
   * below the noise earns little, or that edge would be taken before far heavier ones.
   */
  private void rankInPlace(int size, int[] variance, int[] weightBits) {
    Hoist.arrays(weightBits, variance);
    for (int i = 0; i < size; i++) {
      int level = Magnitudes.levelOfBits(weightBits[i]);
      int belowNoise = Math.max(0, noise - level - variance[i]);
      int credited = variance[i] + belowNoise - (belowNoise >> BELOW_NOISE_SHIFT);
      weightBits[i] = (KEY_BIAS + level - credited) >> 1;
    }
  }

  /** Without a branch, which the first few entries of every row would mispredict. */
  private static long larger(long a, long b) {
    long shortfall = a - b;
    return a - (shortfall & shortfall >> (Long.SIZE - 1));
  }

  private IntArrayList markTakenEdges(IntArrayList rows, long[] choice, boolean[] taken) {
    IntArrayList others = new IntArrayList();
    for (int i = 0; i < rows.size(); i++) {
      int v = rows.getInt(i);
      if (best[v] == choice[set[v]] && taken[set[v]]) {
        int e = share.start()[v];
        while (key[e] != best[v] >>> Integer.SIZE || set[share.target()[e]] != (int) best[v]) {
          e++;
        }
        forest.mark(v, e, others);
      }
    }
    return others;
  }
}
