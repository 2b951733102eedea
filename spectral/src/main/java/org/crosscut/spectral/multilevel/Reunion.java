package org.crosscut.spectral.multilevel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.refine.Tally;

/**
 * Puts crisp communities back together when k is far above their number.
 *
 * <p>The spare clusters can then halve communities or take scraps off them, at nearly the same sum
 * of conductances. A sampled graph leans to halves and the whole graph to scraps, which leaves
 * their lowest conductances several times apart. Here both are steered to scraps by a score that
 * values one crisp cluster above two middling ones. A swap joins two clusters and gives the freed
 * label to a single node. Swaps are made in passes, each of which changes a cluster at most once.
 */
final class Reunion {
  /** Conductances below this are all about equally good. */
  private static final double FLOOR = 0.01;

  /** A cluster may join the one that takes most of its cut, if that is at least this share. */
  private static final double LEAST_TIE = 0.15;

  /** The swaps stand only if they divide the conductance at some rank by this much. */
  private static final double WORTHWHILE_FACTOR = 1.4;

  /**
   * A node gets a label only with this share of the mean cluster's accounts. The whole graph has
   * far smaller nodes than a sampled one, and with them could keep more communities whole.
   */
  private static final double LEAST_SHARE = 0.08;

  private static final double LEAST_GAIN = 1e-3;
  private static final int MOST_PASSES = 64;

  private final Assignment clusters;
  private final Aggregates nodes;
  private final int[] label;
  private final double[] degree;
  private final double fewestAccounts;
  private final List<List<Integer>> members;

  /** By node, its weight to the rest of its cluster. */
  private final double[] inside;

  /** Two clusters, the cut and volume of their union, and what joining adds to the score. */
  private record Join(int emptied, int kept, double cut, double volume, double gain) {}

  /** A node, and what making it a cluster of its own adds to the score. */
  private record Exit(int node, double gain) {}

  private Reunion(Assignment clusters, double[] degree) {
    this.clusters = clusters;
    this.nodes = clusters.nodes();
    this.label = clusters.labels();
    this.degree = degree;
    this.fewestAccounts = LEAST_SHARE * nodes.allAccounts() / clusters.count();
    this.inside = new double[label.length];
    this.members = Stream.<List<Integer>>generate(ArrayList::new).limit(clusters.count()).toList();
    for (int node = 0; node < label.length; node++) {
      members.get(label[node]).add(node);
    }
  }

  /** As many clusters as before; {@code first} itself unless it cuts through crisp communities. */
  static Assignment of(Assignment first, double capAccounts) {
    double[] degree = first.nodes().graph().degrees();
    Assignment last = first;
    for (int pass = 0; pass < MOST_PASSES; pass++) {
      int[] swapped = new Reunion(last, degree).swapped(capAccounts);
      if (Arrays.equals(swapped, last.labels())) {
        break;
      }
      last = new Assignment(first.nodes(), swapped, first.count());
    }
    double[] before = first.sortedConductances();
    double[] after = last.sortedConductances();
    boolean worthwhile =
        IntStream.range(0, before.length)
            .anyMatch(rank -> before[rank] > WORTHWHILE_FACTOR * after[rank] + FLOOR);
    return worthwhile ? last : first;
  }

  private static double score(double cut, double volume) {
    return 1 / Math.sqrt(Math.max(0, cut) / volume + FLOOR);
  }

  private double score(int cluster) {
    return score(clusters.cut(cluster), clusters.volume(cluster));
  }

  /** The labels after one pass. */
  private int[] swapped(double capAccounts) {
    List<Join> joins = joins(capAccounts);
    List<Exit> exits = exits();
    int[] next = label.clone();
    boolean[] changed = new boolean[clusters.count()];
    for (Join join : joins) {
      if (changed[join.emptied] || changed[join.kept]) {
        continue;
      }
      Exit best = bestExitFrom(join);
      for (int place = 0; place < exits.size() && exits.get(place).gain > best.gain; place++) {
        int home = label[exits.get(place).node];
        if (!changed[home] && home != join.emptied && home != join.kept) {
          best = exits.get(place);
        }
      }
      if (join.gain + best.gain > LEAST_GAIN) {
        members.get(join.emptied).forEach(node -> next[node] = join.kept);
        next[best.node] = join.emptied;
        changed[join.emptied] = true;
        changed[join.kept] = true;
        changed[label[best.node]] = true;
      }
    }
    return next;
  }

  /** The allowed joins, best first. The same walk over the edges fills {@link #inside}. */
  private List<Join> joins(double capAccounts) {
    Tally.Pool tallies = new Tally.Pool(clusters.count());
    List<Optional<Join>> byCluster =
        Parallel.map(
            clusters.count(),
            own -> {
              try (Tally weights = tallies.take()) {
                tally(own, weights);
                return withClosest(own, weights, capAccounts);
              }
            });
    return byCluster.stream()
        .flatMap(Optional::stream)
        .sorted(Comparator.comparingDouble(Join::gain).reversed())
        .toList();
  }

  private void tally(int own, Tally weights) {
    Graph graph = nodes.graph();
    weights.clear();
    for (int node : members.get(own)) {
      double before = weights.sum(own);
      for (int e = graph.start()[node]; e < graph.start()[node + 1]; e++) {
        weights.add(label[graph.target()[e]], graph.weight()[e]);
      }
      inside[node] = weights.sum(own) - before;
    }
  }

  private Optional<Join> withClosest(int own, Tally weights, double capAccounts) {
    int closest = own;
    double tie = LEAST_TIE * clusters.cut(own);
    for (int place = 0; place < weights.size(); place++) {
      int other = weights.label(place);
      boolean fits = clusters.accounts(own) + clusters.accounts(other) <= capAccounts;
      if (other != own && fits && weights.sum(other) > tie) {
        closest = other;
        tie = weights.sum(other);
      }
    }
    return closest == own ? Optional.empty() : Optional.of(join(own, closest, tie));
  }

  private Join join(int emptied, int kept, double weightBetween) {
    double cut = clusters.cut(emptied) + clusters.cut(kept) - 2 * weightBetween;
    double volume = clusters.volume(emptied) + clusters.volume(kept);
    return new Join(emptied, kept, cut, volume, score(cut, volume) - score(emptied) - score(kept));
  }

  /** The exits from the clusters as they are, best first. */
  private List<Exit> exits() {
    return IntStream.range(0, label.length)
        .mapToObj(v -> exit(v, inside[v], clusters.cut(label[v]), clusters.volume(label[v])))
        .sorted(Comparator.comparingDouble(Exit::gain).reversed())
        .toList();
  }

  /** A smaller scrap of the same community is often the best successor to a larger one. */
  private Exit bestExitFrom(Join join) {
    return Stream.concat(members.get(join.emptied).stream(), members.get(join.kept).stream())
        .map(node -> exit(node, weightTo(join, node), join.cut, join.volume))
        .max(Comparator.comparingDouble(Exit::gain))
        .orElseThrow();
  }

  private double weightTo(Join join, int node) {
    Graph graph = nodes.graph();
    double sum = 0;
    for (int e = graph.start()[node]; e < graph.start()[node + 1]; e++) {
      int cluster = label[graph.target()[e]];
      sum += cluster == join.emptied || cluster == join.kept ? graph.weight()[e] : 0;
    }
    return sum;
  }

  /** A node leaves a cluster of this cut and volume, to the rest of which it has this weight. */
  private Exit exit(int node, double weight, double cut, double volume) {
    double own = nodes.volume()[node];
    if (nodes.accounts()[node] < fewestAccounts
        || own >= Assignment.MOST_SHARE_OF_CLUSTER * volume) {
      return new Exit(node, Double.NEGATIVE_INFINITY);
    }
    double rest = score(cut + 2 * weight - degree[node], volume - own);
    return new Exit(node, score(degree[node], own) + rest - score(cut, volume));
  }
}
