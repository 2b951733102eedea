package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;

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

  /** Drafts that disagree go on until they have covered this many vertices together. */
  private static final int VERTICES_IN_ALL_DRAFTS = 100_000;

  /** The same, if the first had spare labels or needed the cap on size. */
  private static final int VERTICES_IN_DOUBTFUL_DRAFTS = 400_000;

  private static final int MOST_DRAFTS = 8;

  private final Graph graph;
  private final Graph votes;
  private final int[] accounts;
  private final Core core;
  private final int k;
  private final Progress progress;

  /** Whether the vertices are groups of accounts. */
  private final boolean grouped;

  /**
   * One run from seeds to clusters.
   *
   * @param node by slot, its aggregate, or -1 on an island
   * @param cluster by aggregate; all k are used
   * @param community by aggregate
   * @param spare the labels below k that no community has
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Draft(int[] node, int[] cluster, int[] community, int[] spare, Merit merit) {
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
    this.grouped = Collectives.sum(graph.team(), Indices.sum(accounts)) > graph.partition().total();
  }

  /** A draft depends on its seeds, so a small graph gets several, until the best is confirmed. */
  Draft best(long seed) {
    Draft best = solve(aggregate(votes, seed));
    boolean doubtful = best.merit.capped() || best.spare.length > 0;
    long affordable =
        (doubtful ? VERTICES_IN_DOUBTFUL_DRAFTS : VERTICES_IN_ALL_DRAFTS)
            / Math.max(1, core.free());
    long drafts = Math.clamp(affordable, mayBeFlooded(best) ? 2 : 1, MOST_DRAFTS);
    for (int number = 1; number < drafts; number++) {
      boolean shielded = number % 2 == 1 && mayBeFlooded(best);
      Graph heard = shielded ? Votes.muted(votes, best.bySlot(best.community)) : votes;
      Draft next = again(heard, Hashing.mix(seed, number));
      boolean confirms = !shielded && next.merit.agreesWith(best.merit);
      best = next.merit.beats(best.merit) ? next : best;
      if (confirms) {
        break;
      }
    }
    return best;
  }

  /**
   * A spare label often means that one region has flooded two communities. Shielded from the rest
   * of the graph they come apart easily, so the next draft mutes the edges between communities.
   */
  private boolean mayBeFlooded(Draft draft) {
    long tolerated =
        Math.min(k / LABELS_A_TOLERATED_SPARE, core.free() / VERTICES_A_TOLERATED_SPARE);
    return draft.spare.length > tolerated && draft.spare.length <= MOST_SHARE_LOST * k;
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
    // The edge to a chain counts as cut: some vertices have no other.
    int[] orChain =
        core.chains().anywhere()
            ? Vertices.map(node.length, v -> node[v] < 0 ? regions.count() : node[v])
            : node;
    Aggregates nodes = Aggregates.of(graph, orChain, regions.count(), accounts);
    CoarseClusters found =
        team.rank() == 0 ? CoarseClusters.of(nodes, core.groups(), k) : CoarseClusters.NONE;
    int[] cluster = Collectives.broadcast(team, found.clusters().number());
    boolean whole = team.rank() == 0 && Communities.areAllWhole(nodes, found.clusters());
    int[] community =
        Collectives.max(team, whole ? 1L : 0L) > 0 ? cluster : communities(regions, nodes, cluster);
    boolean[] used = new boolean[k];
    Arrays.stream(community).forEach(label -> used[label] = true);
    Merit merit = Merit.share(team, () -> Merit.of(nodes, community, k, found.capped(), grouped));
    return new Draft(node, cluster, community, Indices.where(k, label -> !used[label]), merit);
  }

  /** By node. Only rank 0 has the nodes. */
  private int[] communities(Regions regions, Aggregates nodes, int[] cluster) {
    // Processors would make their clusters look weak, and trees would make pieces look whole.
    int[] heard = cluster.clone();
    Arrays.fill(heard, heard.length - regions.processorCount(), heard.length, -1);
    Aggregates clusters = Aggregates.of(votes, Vertices.relabel(core.label(), heard), k, accounts);
    Team team = graph.team();
    return Collectives.broadcast(
        team,
        team.rank() == 0
            ? Communities.of(nodes, core.groups(), new Numbering(cluster, k), clusters, grouped)
            : new int[0]);
  }
}
