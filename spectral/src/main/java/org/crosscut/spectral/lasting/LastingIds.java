package org.crosscut.spectral.lasting;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.Standing;

/**
 * Turns a fresh solution into one that differs from the last round's only where it must. {@code
 * earlier} is by owned vertex: a label, {@link Overlaps#NEW} or {@link Overlaps#UNKNOWN}. All
 * methods are collective.
 */
public final class LastingIds {
  /** A fresh solution that moves no more than this share of the accounts is taken as it is. */
  private static final double QUIET_SHARE = 0.03;

  /** So many tell that share well enough. Stray labels give a whole graph millions of cells. */
  private static final int SAMPLED_ACCOUNTS = 1 << 22;

  /** The old partition's mean conductance may be this factor of the fresh one's, plus a slack. */
  private static final double MEAN_FACTOR = 1.05;

  private static final double MEAN_SLACK = 0.001;

  /** The same for each rank. The promise's factor of 2 must cover the fresh solution's gap too. */
  private static final double RANK_FACTOR = 1.5;

  private static final double RANK_SLACK = 0.002;
  private static final int CLUSTERS_A_SPARE_RANK = 100;

  /** The share of the fresh solution's grain that the old partition must have. */
  private static final double KEPT_GRAIN = 0.97;

  /** Equally good partitions differ by less than this at the same accounts. */
  private static final double TIGHT_FACTOR = 2;

  /** A cluster with under this share of the mean accounts is cheap to take, and may be a ring. */
  private static final double SMALL_SHARE = 0.25;

  /** Both partitions are fitted to this sample of the edges by so many, before they are judged. */
  private static final int SWEEPS = 1;

  private LastingIds() {}

  /**
   * Whether so few accounts have left their clusters' heirs that {@link #steady} would change
   * nothing. It needs no array, so the labels of a usual night can leave as they are.
   */
  public static boolean isQuiet(Graph graph, Solution fresh, int[] earlier, int k) {
    Overlaps overlaps = Overlaps.sample(graph, fresh.label(), earlier, SAMPLED_ACCOUNTS);
    int[] id =
        graph.team().rank() == 0 ? Matching.ids(overlaps, k, k + fresh.islands()) : new int[0];
    long[] movedAndAll = new long[2];
    for (int cell = 0; cell < overlaps.size(); cell++) {
      int before = overlaps.before()[cell];
      if (overlaps.now()[cell] < k && before >= 0 && before < k) {
        movedAndAll[0] += id[overlaps.now()[cell]] == before ? 0 : overlaps.accounts()[cell];
        movedAndAll[1] += overlaps.accounts()[cell];
      }
    }
    return areFew(Collectives.sum(graph.team(), movedAndAll));
  }

  private static boolean areFew(long[] movedAndAll) {
    return movedAndAll[0] <= QUIET_SHARE * movedAndAll[1];
  }

  /** The same partition, with each cluster and island named after its forerunner. */
  public static Solution match(Graph graph, Solution fresh, int[] earlier, int k) {
    Overlaps overlaps = Overlaps.count(graph, fresh.label(), earlier);
    int[] id = ids(graph.team(), overlaps, k, k + fresh.islands());
    int[] label = new int[graph.slots()];
    Vertices.relabel(fresh.label(), id, label);
    return fresh.relabelled(label);
  }

  /** By label below {@code limit}, its id according to rank 0's overlaps. */
  public static int[] ids(Team team, Overlaps overlaps, int k, int limit) {
    return Collectives.broadcast(
        team, team.rank() == 0 ? Matching.ids(overlaps, k, limit) : new int[0]);
  }

  /**
   * A graph without crisp clusters has many partitions that are about as good, and each round would
   * pick another. So if the matched solution moves many accounts, this gives the earlier partition,
   * refined on today's graph, provided that its cuts and grain are nearly as good. Islands are
   * always today's, and so is every cluster that is far tighter than those in which its accounts
   * were.
   */
  public static Solution steady(Graph graph, Solution matched, int[] earlier, int k, long seed) {
    int[] fresh = matched.label();
    IntPredicate inBoth = v -> fresh[v] < k && earlier[v] >= 0 && earlier[v] < k;
    long[] moved = Marks.where(graph.owned(), v -> earlier[v] != fresh[v] && inBoth.test(v));
    long[] counts = {Marks.count(moved), Marks.count(Marks.where(graph.owned(), inBoth))};
    if (areFew(Collectives.sum(graph.team(), counts))) {
      return matched;
    }
    int[] old = fresh.clone();
    Vertices.setAll(old, graph.owned(), v -> Marks.has(moved, v) ? earlier[v] : fresh[v]);
    graph.refreshChanged(old, moved);
    int[] fitted = fresh.clone();
    Refinement.refineInPlace(graph, fitted, k, SWEEPS, 0, seed);
    Standing today = Standing.measure(graph, fitted, k);
    boolean[] tight = newlyTight(graph, fresh, today.conductance(), old);
    // The earlier holders of a tight cluster's id make way by taking today's labels too.
    Arrays.parallelSetAll(
        old, v -> fresh[v] < k && (tight[fresh[v]] || tight[old[v]]) ? fresh[v] : old[v]);
    Refinement.refineInPlace(graph, old, k, SWEEPS, 0, seed);
    Standing kept = Standing.measure(graph, old, k);
    boolean passes =
        isNearlyAsGood(kept.ranks(), today.ranks()) && kept.grain() >= KEPT_GRAIN * today.grain();
    return passes ? matched.relabelled(old) : matched;
  }

  /** By fresh cluster, whether its mean account's earlier cluster has a far higher conductance. */
  private static boolean[] newlyTight(Graph graph, int[] fresh, double[] today, int[] old) {
    int k = today.length;
    double[] before = Standing.measure(graph, old, k).conductance();
    double[] sums =
        Vertices.sums(
            graph,
            2 * k,
            (from, to, own) -> {
              for (int v = from; v < to; v++) {
                if (fresh[v] < k) {
                  own[fresh[v]]++;
                  own[k + fresh[v]] += before[old[v]];
                }
              }
            });
    double small = SMALL_SHARE * Arrays.stream(sums, 0, k).sum() / k;
    boolean[] tight = new boolean[k];
    for (int c = 0; c < k; c++) {
      double factor = sums[c] < small ? RANK_FACTOR : TIGHT_FACTOR;
      tight[c] = sums[k + c] > sums[c] * (factor * today[c] + RANK_SLACK);
    }
    return tight;
  }

  /** The ranks catch what a mean would hide, such as one cluster that has dissolved. */
  private static boolean isNearlyAsGood(double[] old, double[] fresh) {
    int k = fresh.length;
    int spare = k / CLUSTERS_A_SPARE_RANK;
    return Arrays.stream(old).sum() <= MEAN_FACTOR * Arrays.stream(fresh).sum() + MEAN_SLACK * k
        && IntStream.range(0, k)
            .allMatch(i -> old[i] <= RANK_FACTOR * fresh[Math.min(k - 1, i + spare)] + RANK_SLACK);
  }
}
