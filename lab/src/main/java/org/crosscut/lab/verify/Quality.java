package org.crosscut.lab.verify;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.refine.Standing;
import org.jspecify.annotations.Nullable;

/**
 * The Quality promise on one graph: the runs that a clustering is held against, and the verdicts.
 *
 * <p>Each sorted conductance is bounded by those of the centralized run and of two independent
 * runs, the textbook's and a regularized one. One giant with k - 1 scraps would pass all three, so
 * the default method must also reach a least {@linkplain #grain grain}.
 */
final class Quality {
  static final double FACTOR = 2;

  /** A cluster with fewer accounts is a scrap. */
  static final int TINY = 5;

  private static final double SLACK = 0.01;
  private static final int RANKS_PER_SHIFT = 50;
  private static final double SHARE_OF_REGULARIZED_GRAIN = 0.9;
  private static final double SHARE_OF_PLANTED_GRAIN = 0.95;

  /** A textbook run with a giant is no reference if its sizes allow less of the grain than this. */
  private static final double SHARE_OF_GRAIN_WITH_GIANT = 0.8;

  /** The independent runs take minutes at this many entries of eigenvectors, and are then left. */
  private static final long MOST_ENTRIES = 20_000_000;

  private final Graph graph;
  private final int k;

  /** The vertices outside islands. */
  private final int[] clustered;

  /** By name, a run's sorted conductances. */
  private final Map<String, double[]> bounds = new LinkedHashMap<>();

  /** By name, why a run is no reference. */
  private final Map<String, String> excused = new LinkedHashMap<>();

  private @Nullable Grain wanted;
  private int @Nullable [] regularized;

  private record Grain(String source, double value, double leastShare) {}

  /** {@code central} is the centralized run's labels, by vertex. */
  Quality(Graph graph, int k, int[] central) {
    this.graph = graph;
    this.k = k;
    this.clustered = IntStream.range(0, central.length).filter(v -> central[v] < k).toArray();
    bounds.put("central", conductances(central));
  }

  /** {@code truth} is each vertex's planted cluster, or -1. */
  void addIndependentRuns(Method method, int @Nullable [] truth) {
    int[] planted = truth == null || method == Method.TEXTBOOK ? null : completed(truth);
    if (planted != null) {
      wanted = new Grain("planted", grain(planted), SHARE_OF_PLANTED_GRAIN);
    }
    if ((long) clustered.length * k > MOST_ENTRIES) {
      excused.put("independent runs", "their eigenvectors would have over 20 million entries");
      return;
    }
    Graph core = GrainCeiling.among(graph, clustered);
    int[] textbook = byVertex(SpectralClustering.textbook(core, k, 0));
    if (method == Method.TEXTBOOK) {
      bounds.put("textbook", conductances(textbook));
      return;
    }
    regularized = byVertex(SpectralClustering.regularized(core, k, 0));
    if (wanted == null) {
      wanted = new Grain("regularized", grain(regularized), SHARE_OF_REGULARIZED_GRAIN);
    }
    admit("regularized", regularized, planted);
    if (isScraps(textbook, wanted.value)) {
      excused.put("textbook", "it spends its clusters on scraps");
    } else {
      admit("textbook", textbook, planted);
      excuseTextbookOnProof(core, wanted.leastShare * wanted.value);
    }
    if (bounds.containsKey("textbook") && Standing.fusesCommunities(graph, textbook, k)) {
      bounds.remove("textbook");
      excused.put("textbook", "it fuses the communities");
    }
  }

  /** That no such partition is known is no excuse: a longer search has often found one. */
  private void excuseTextbookOnProof(Graph core, double leastGrain) {
    double[] theirs = bounds.get("textbook");
    if (theirs == null) {
      return;
    }
    double bound = FACTOR * theirs[k - 1] + SLACK;
    double ceiling = GrainCeiling.of(core, k, bound);
    if (ceiling < leastGrain) {
      bounds.remove("textbook");
      excused.put(
          "textbook",
          String.format(
              Locale.ROOT,
              "it is proved that conductances of at most %.4f leave a grain of at most %.3f, and"
                  + " %.3f is promised",
              bound,
              ceiling,
              leastGrain));
    }
  }

  /** The regularized run's labels by vertex, if it was made. */
  int @Nullable [] regularized() {
    return regularized;
  }

  void check(int[] label, Report report) {
    double[] ours = conductances(label);
    bounds.forEach((name, theirs) -> {
      double ratio = worstRatio(ours, theirs);
      report.figure(name + "_mean", mean(theirs));
      report.figure(name + "_ratio", ratio);
      report.check(
          "quality against " + name,
          ratio <= FACTOR,
          "mean %.4f against %.4f, worst rank %.2fx",
          mean(ours),
          mean(theirs),
          ratio);
    });
    excused.forEach((name, reason) -> report.skip("quality against " + name, reason));
    if (wanted != null) {
      double ratio = wanted.value > 0 ? grain(label) / wanted.value : 1;
      report.figure("grain_ratio", ratio);
      report.check("grain", ratio >= wanted.leastShare, "%.3fx the %s one", ratio, wanted.source);
    }
  }

  /** The least factor with which each sorted conductance keeps the promise. */
  static double worstRatio(double[] ours, double[] theirs) {
    int shift = Math.ceilDiv(ours.length, RANKS_PER_SHIFT);
    double worst = 0;
    for (int rank = 0; rank < ours.length; rank++) {
      double reference = theirs[Math.min(rank + shift, ours.length - 1)];
      worst = Math.max(worst, (ours[rank] - SLACK) / Math.max(reference, 1e-12));
    }
    return worst;
  }

  /**
   * The mean over clustered accounts of the share of an account's money that stays in its cluster,
   * times log2(clustered accounts / that cluster's). Pairs hold few accounts and a giant has no
   * logarithm, so neither earns any.
   */
  double grain(int[] label) {
    int[] sizes = ClusterScores.of(graph, label).accounts();
    double sum = 0;
    for (int v : clustered) {
      double all = 0;
      double stays = 0;
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        all += graph.weight()[e];
        stays += label[graph.target()[e]] == label[v] ? graph.weight()[e] : 0;
      }
      sum += stays / all * bits(sizes[label[v]]);
    }
    return sum / clustered.length;
  }

  private void admit(String name, int[] run, int @Nullable [] planted) {
    double[] theirs = conductances(run);
    if (planted != null && worstRatio(conductances(planted), theirs) > FACTOR) {
      excused.put(name, "the planted clusters break its bound");
    } else {
      bounds.put(name, theirs);
    }
  }

  private boolean isScraps(int[] run, double wantedGrain) {
    int[] sizes = Arrays.copyOf(ClusterScores.of(graph, run).accounts(), k);
    int largest = Arrays.stream(sizes).max().orElseThrow();
    double entropy =
        Arrays.stream(sizes).mapToDouble(size -> size * bits(size)).sum() / clustered.length;
    boolean giant =
        largest > Math.max(0.5, 1.5 / k) * clustered.length
            && entropy < SHARE_OF_GRAIN_WITH_GIANT * wantedGrain;
    return giant || (largest >= TINY && Arrays.stream(sizes).anyMatch(size -> size < TINY));
  }

  /**
   * Labels in which a vertex without a planted cluster has that of the nearest with one. Null
   * unless that makes exactly k clusters.
   */
  private int @Nullable [] completed(int[] truth) {
    int[] label = truth.clone();
    IntArrayFIFOQueue reached = new IntArrayFIFOQueue();
    IntStream.range(0, label.length).filter(v -> label[v] >= 0).forEach(reached::enqueue);
    while (!reached.isEmpty()) {
      int v = reached.dequeueInt();
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        if (label[graph.target()[e]] < 0) {
          label[graph.target()[e]] = label[v];
          reached.enqueue(graph.target()[e]);
        }
      }
    }
    int[] inCore = Arrays.stream(clustered).map(v -> label[v]).toArray();
    int[] ids = Arrays.stream(inCore).distinct().sorted().toArray();
    return ids.length == k
        ? byVertex(Arrays.stream(inCore).map(id -> Arrays.binarySearch(ids, id)).toArray())
        : null;
  }

  /** Spreads labels of the clustered vertices over all; the islands get k. */
  private int[] byVertex(int[] inCore) {
    int[] label = new int[graph.owned()];
    Arrays.fill(label, k);
    for (int place = 0; place < clustered.length; place++) {
      label[clustered[place]] = inCore[place];
    }
    return label;
  }

  private double[] conductances(int[] label) {
    return ClusterScores.of(graph, label).sortedConductances(k);
  }

  private double bits(int size) {
    return Math.log((double) clustered.length / size) / Math.log(2);
  }

  private static double mean(double[] values) {
    return Arrays.stream(values).average().orElseThrow();
  }
}
