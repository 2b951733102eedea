package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Indices;
import org.crosscut.graph.Progress;
import org.crosscut.graph.Team;

/**
 * The runs from seeds to clusters of aggregates. Most graphs need one. All methods are collective.
 */
final class Drafts {
  /** A community of a fifth of the mean size then expects five seeds. */
  private static final int SEEDS_A_CLUSTER = 24;

  /** Any graph can afford this many, and smaller regions lose fewer small communities. */
  private static final int FEWEST_SEEDS = 10_000;

  /** A region grows by one hop a turn, so a large graph needs a seed for so many vertices. */
  private static final int MOST_VERTICES_A_SEED = 1024;

  private static final double MOST_SEED_SHARE = 0.5;
  private static final double MOST_SHRINKING = 8;
  static final int NODES_A_CLUSTER = 3;
  private static final int SPARE_NODES = 16;

  /** A second draft costs as much as the first, so a large graph lets a few spare labels pass. */
  private static final int LABELS_A_TOLERATED_SPARE = 50;

  private static final int VERTICES_A_TOLERATED_SPARE = 250_000;

  /** With more of the labels spare than this, k is simply above the number of communities. */
  private static final double MOST_SHARE_LOST = 0.25;

  /** Drafts under the cap on size go on until they have covered this many vertices together. */
  private static final int VERTICES_IN_CAPPED_DRAFTS = 400_000;

  private static final int MOST_CAPPED_DRAFTS = 8;
  private static final double NOT_CAPPED = -1;

  private final Graph graph;
  private final Graph votes;
  private final int[] accounts;
  private final Core core;
  private final int k;
  private final Progress progress;

  /**
   * One run from seeds to clusters.
   *
   * @param node by slot, its aggregate, or -1 on an island
   * @param cluster by aggregate; all k are used
   * @param community by aggregate
   * @param spare the labels below k that no community has
   * @param cappedSum the sum of the conductances if the cap on size made the clusters, else
   *     negative
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Draft(int[] node, int[] cluster, int[] community, int[] spare, double cappedSum) {
    boolean isCapped() {
      return cappedSum >= 0;
    }

    int[] bySlot(int[] byNode) {
      return Vertices.relabel(node, byNode);
    }
  }

  Drafts(Graph graph, Graph votes, int[] accounts, Core core, int k, Progress progress) {
    this.graph = graph;
    this.votes = votes;
    this.accounts = accounts;
    this.core = core;
    this.k = k;
    this.progress = progress;
  }

  /**
   * A spare label often means that one region has flooded two communities. Shielded from the rest
   * of the graph, they come apart easily, so a second draft mutes the edges between the first one's
   * communities.
   */
  Draft best(long seed) {
    Draft first = solve(aggregate(votes, seed));
    long tolerated =
        Math.min(k / LABELS_A_TOLERATED_SPARE, core.free() / VERTICES_A_TOLERATED_SPARE);
    if (first.spare.length > tolerated && first.spare.length <= MOST_SHARE_LOST * k) {
      return again(Votes.muted(votes, first.bySlot(first.community)), seed);
    }
    return first.isCapped() ? lowestCapped(first, seed) : first;
  }

  /** Where the cap overrules the eigenvectors, the result depends far more on the seeds. */
  private Draft lowestCapped(Draft first, long seed) {
    long drafts =
        Math.min(MOST_CAPPED_DRAFTS, VERTICES_IN_CAPPED_DRAFTS / Math.max(1, core.free()));
    Draft best = first;
    for (int number = 1; number < drafts; number++) {
      Draft next = again(votes, Hashing.mix(seed, number));
      boolean comparable = next.isCapped() && next.spare.length <= first.spare.length;
      best = comparable && next.cappedSum < best.cappedSum ? next : best;
    }
    return best;
  }

  private Draft again(Graph heard, long seed) {
    int[] label = core.label();
    Arrays.setAll(label, v -> label[v] < core.groups() ? label[v] : Regions.FREE);
    return solve(aggregate(heard, seed));
  }

  /** Leaves each core vertex's aggregate in its label. */
  private Regions aggregate(Graph heard, long seed) {
    progress.stage("regions");
    Regions regions = new Regions(heard, core.label(), core.groups(), core.free(), k, seed);
    regions.grow(seedShare(core.free()));
    progress.stage("aggregates");
    int target = NODES_A_CLUSTER * k + SPARE_NODES;
    // Small regions hide each other's kin in noise, so merging pauses for votes on the way.
    while (regions.count() > MOST_SHRINKING * target) {
      int before = regions.count();
      double excess = (double) before / target;
      double cycles = Math.ceil(Math.log(excess) / Math.log(MOST_SHRINKING));
      merge(regions, (int) (before / Math.pow(excess, 1 / cycles)));
      regions.regrow();
      if (regions.count() >= before) {
        break;
      }
    }
    merge(regions, target);
    progress.stage("purify");
    regions.purify();
    return regions;
  }

  private void merge(Regions regions, int target) {
    regions.merge(core.trees().inherit(core.label()), accounts, target, k + k / 4);
  }

  /** A graph too small for its seeds starts from single vertices. */
  private double seedShare(long free) {
    double wanted = (double) SEEDS_A_CLUSTER * k / free;
    double least =
        Math.clamp((double) FEWEST_SEEDS / free, 1.0 / MOST_VERTICES_A_SEED, MOST_SEED_SHARE);
    return wanted > MOST_SEED_SHARE ? 1 : Math.max(wanted, least);
  }

  /**
   * Aggregates are large enough to drown one payment, so they are clustered by the true weights.
   */
  private Draft solve(Regions regions) {
    progress.stage("eigenvectors");
    Team team = graph.team();
    int[] node = core.trees().inherit(core.label());
    Aggregates nodes = Aggregates.of(graph, node, regions.count(), accounts);
    CoarseClusters found =
        team.rank() == 0 ? CoarseClusters.of(nodes, core.groups(), k) : CoarseClusters.NONE;
    int[] cluster = Collectives.broadcast(team, found.clusters().number());
    double cappedSum =
        Collectives.max(
            team,
            found.capped()
                ? Arrays.stream(new Assignment(nodes, cluster, k).sortedConductances()).sum()
                : NOT_CAPPED);

    // Processors would make their clusters look weak, and trees would make pieces look whole.
    int[] heard = cluster.clone();
    Arrays.fill(heard, heard.length - regions.processorCount(), heard.length, -1);
    Aggregates clusters = Aggregates.of(votes, Vertices.relabel(core.label(), heard), k, accounts);
    int[] community =
        Collectives.broadcast(
            team,
            team.rank() == 0
                ? Communities.of(nodes, core.groups(), found.clusters(), clusters)
                : new int[0]);
    boolean[] used = new boolean[k];
    Arrays.stream(community).forEach(label -> used[label] = true);
    return new Draft(node, cluster, community, Indices.where(k, label -> !used[label]), cappedSum);
  }
}
