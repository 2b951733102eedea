package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.search.Goal.Cut.PIECES;
import static org.crosscut.spectral.search.Goal.Cut.WHOLE;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.search.Goal;
import org.crosscut.spectral.search.Merit;
import org.crosscut.spectral.search.Search;
import org.crosscut.spectral.search.Search.Verdict;
import org.crosscut.spectral.sketch.Cells;
import org.crosscut.spectral.sketch.Sketch;
import org.crosscut.spectral.tuning.Effort;

/**
 * The ways to a {@link Draft}. Each makes aggregates, gives them first labels, and lets the {@link
 * Search} go on from those. All methods are collective.
 */
@SuppressWarnings("ArrayRecordComponent")
record Drafts(Graph graph, Votes votes, Core core, int k, Progress progress) {
  /** A tight community keeps its accounts if its conductance would rise by this factor. */
  private static final double MOST_EROSION = 1.2;

  /** From the communities that tiles show, and regions that grow around random seeds. */
  Draft fromSeeds(long seed) {
    progress.stage("regions");
    return aggregated(Regions::growWithHeadStart, seed)
        .search(goal(k, WHOLE), this::byEigenvectors);
  }

  /**
   * From the cells of a spectral sketch. The search starts with each aggregate alone, so it does
   * not share what has misled the eigenvectors.
   */
  Draft fromSketch(long seed) {
    progress.stage("sketch");
    int cells = TUNING.cellsACluster() * k;
    Level level =
        aggregated(
            regions ->
                regions.growFrom(
                    free -> Cells.of(graph, Sketch.of(votes.graph(), free, k, seed), cells, seed)),
            seed);
    return level.search(goal(k, WHOLE), nodes -> Vertices.map(nodes.count(), node -> node));
  }

  Drafts with(Core other) {
    return new Drafts(graph, votes, other, k, progress);
  }

  /** The rings' accounts are then like any others. */
  Drafts withoutRings() {
    int[] label =
        Vertices.map(graph.slots(), v -> core.label()[v] < 0 ? core.label()[v] : Regions.FREE);
    return with(Core.of(graph, core.trees(), label, 0));
  }

  /** By label below k, its accounts, each with its owned vertex's weight. */
  double[] sizes(int[] label, IntToDoubleFunction weight) {
    return Vertices.sizes(graph, label, k, weight);
  }

  /** Of at most k clusters, given by slot. */
  Merit merit(int[] label, Goal.Cut cut) {
    return Merit.of(
        ClusterTotals.measure(votes.graph(), label, k),
        ClusterTotals.measure(graph, label, k),
        sizes(label, votes::weightOfAccounts),
        goal(k, cut));
  }

  /** Cuts the communities into new aggregates, and searches on from where the draft was. */
  Draft recut(Draft draft, long seed) {
    return recut(draft.community(), core, goal(k, WHOLE), seed);
  }

  /** Cuts the chosen communities into so many pieces in all. Other vertices get no label. */
  Draft pieces(Draft draft, boolean[] chosen, int pieces, long seed) {
    int[] community = draft.community();
    int[] label =
        Vertices.map(
            community.length,
            v -> community[v] >= 0 && chosen[community[v]] ? Regions.FREE : Regions.OUT);
    return recut(community, Core.of(graph, core.trees(), label, 0), goal(pieces, PIECES), seed);
  }

  /** The same communities after single accounts have moved. */
  Draft settled(Draft draft, long seed) {
    return settled(draft, open(draft), draft.communities(), WHOLE, seed);
  }

  /**
   * With each community halved that is really several. Beyond k, those that lose least by it are
   * joined again. Empty if there is nothing to halve, or that gains too little: any part of a map
   * can be halved, and joining such halves again only leaves ragged borders.
   */
  Optional<Draft> halved(Draft draft, Effort effort, long seed) {
    progress.stage("halve");
    Halving.Halves halves =
        Halving.of(votes.graph(), open(draft), draft.communities(), effort.firmness(), seed);
    if (halves.count() == draft.communities()) {
      return Optional.empty();
    }
    return Optional.of(settled(draft, halves.label(), halves.count(), PIECES, seed))
        .filter(finer -> halves.count() <= k || gain(draft, finer, PIECES) > effort.leastGain());
  }

  /** By what share one draft has more merit than another. */
  double gain(Draft from, Draft to, Goal.Cut cut) {
    return merit(core.trees().inherit(to.community()), cut).worth()
            / merit(core.trees().inherit(from.community()), cut).worth()
        - 1;
  }

  /** By slot, the community of an account that votes. Rings, processors and chains do not. */
  private int[] open(Draft draft) {
    int[] open =
        Vertices.map(
            graph.slots(),
            v ->
                v < graph.owned()
                        && core.label()[v] == Regions.FREE
                        && !votes.isProcessor(v)
                        && !votes.inChain()[v]
                    ? draft.community()[v]
                    : Regions.OUT);
    graph.refresh(open);
    return open;
  }

  /** The search that follows can only join whole communities, and move rings. */
  private Draft settled(Draft draft, int[] open, int count, Goal.Cut cut, long seed) {
    progress.stage("settle");
    int[] moved = Settling.of(votes.graph(), open, count, seed);
    int[] before = Vertices.map(open.length, v -> open[v] < 0 ? draft.community()[v] : open[v]);
    int[] after = Vertices.map(open.length, v -> open[v] < 0 ? before[v] : moved[v]);
    IntPredicate eroded = eroded(before, after, count);
    int[] community =
        Vertices.map(open.length, v -> open[v] >= 0 && eroded.test(open[v]) ? open[v] : after[v]);
    int[] label = core.label().clone();
    Regions regions = new Regions(votes.graph(), label, core.rings(), core.free(), k, seed);
    regions.adopt(community, count);
    return searched(label, regions, community, goal(k, cut));
  }

  /** The tight communities that settling has harmed. Beliefs are faint where edges are few. */
  private IntPredicate eroded(int[] before, int[] after, int count) {
    ClusterTotals was = ClusterTotals.measure(votes.graph(), before, count);
    ClusterTotals is = ClusterTotals.measure(votes.graph(), after, count);
    double tight = (1 - votes.noiseRetention()) / 2;
    return c ->
        was.cut(c) < tight * was.volume(c)
            && (is.accounts(c) == 0
                || is.cut(c) * was.volume(c) > MOST_EROSION * was.cut(c) * is.volume(c));
  }

  /** Rings beyond k leave the communities no fewer aggregates. */
  private int spareNodes() {
    return TUNING.spareNodes() + Math.max(0, core.rings() - k);
  }

  private Goal goal(int clusters, Goal.Cut cut) {
    return new Goal(clusters, votes.noiseRetention(), cut);
  }

  private Level aggregated(Consumer<Regions> growth, long seed) {
    int[] label = core.label().clone();
    Regions regions = new Regions(votes.graph(), label, core.rings(), core.free(), k, seed);
    growth.accept(regions);
    progress.stage("aggregates");
    regions.merge(core.trees()::inherit, spareNodes());
    progress.stage("purify");
    regions.purify();
    // A chain is too quiet to be voted out of a region, and would follow it to any cluster.
    regions.separate(v -> votes.inChain()[v]);
    progress.stage("eigenvectors");
    return level(label, regions);
  }

  private int[] byEigenvectors(Aggregates nodes) {
    return SpectralClustering.coarse(
        nodes.graph(), nodes.cuts(), nodes.volume(), Math.min(k, nodes.count()));
  }

  private Draft recut(int[] community, Core part, Goal goal, long seed) {
    progress.stage("recut");
    int[] label = part.label().clone();
    int parts = Math.max(goal.k(), TUNING.recutClusters());
    Regions regions =
        new Regions(votes.within(community), label, part.rings(), part.free(), parts, seed);
    regions.grow();
    regions.merge(core.trees()::inherit, spareNodes());
    return searched(label, regions, community, goal);
  }

  /** Searches on from the community of each region. */
  private Draft searched(int[] label, Regions regions, int[] community, Goal goal) {
    long[] own = new long[regions.count()];
    for (int v = 0; v < graph.owned(); v++) {
      if (label[v] >= 0) {
        own[label[v]] = community[v];
      }
    }
    long[] first = Collectives.reduce(graph.team(), own, Math::max);
    return level(label, regions).search(goal, _ -> Vertices.map(first.length, v -> (int) first[v]));
  }

  private Level level(int[] label, Regions regions) {
    int[] node = core.trees().inherit(label);

    List<Aggregates> layers =
        Contraction.of(
            List.of(
                Aggregates.weighting(votes.graph(), votes::weightOfAccounts),
                Aggregates.weighting(graph, _ -> 1)),
            node,
            regions.count());
    return new Level(graph.team(), label, regions.closed(), layers.getFirst(), layers.getLast());
  }

  /** Aggregates, which rank 0 holds, and the one of each slot. The first few are rings. */
  private record Level(Team team, int[] node, int rings, Aggregates byVotes, Aggregates byMoney) {
    Draft search(Goal goal, Function<Aggregates, int[]> first) {
      Search.Found found =
          team.rank() > 0
              ? Search.Found.ELSEWHERE
              : Search.run(byVotes.layer(), byMoney.layer(), rings, first.apply(byVotes), goal);
      int[] ofNode = Collectives.broadcast(team, found.label());
      Vertices.relabel(node, ofNode, node);
      return new Draft(node, Verdict.of(Collectives.broadcast(team, found.verdict().fields())));
    }
  }
}
