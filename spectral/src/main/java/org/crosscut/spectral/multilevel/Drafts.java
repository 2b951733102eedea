package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.search.Goal.Cut.PIECES;
import static org.crosscut.spectral.search.Goal.Cut.WHOLE;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.search.Goal;
import org.crosscut.spectral.search.Search;
import org.crosscut.spectral.search.Search.Verdict;
import org.crosscut.spectral.sketch.Cells;
import org.crosscut.spectral.sketch.Sketch;

/**
 * The ways to a {@link Draft}. Each makes aggregates, gives them first labels, and lets the {@link
 * Search} go on from those. All methods are collective.
 */
@SuppressWarnings("ArrayRecordComponent")
record Drafts(Graph graph, Votes votes, Core core, int k, Progress progress) {
  /** From the communities that tiles show, and regions that grow around random seeds. */
  Draft fromSeeds(long seed) {
    progress.stage("regions");
    return aggregated(Regions::growWithHeadStart, seed)
        .search(goal(k, WHOLE), this::byEigenvectors);
  }

  /**
   * From the cells of a spectral sketch. The second search starts with each aggregate alone, so it
   * does not share what misleads the eigenvectors.
   */
  List<Draft> fromSketch(long seed) {
    progress.stage("sketch");
    int cells = TUNING.cellsACluster() * k;
    Level level =
        aggregated(
            regions ->
                regions.growFrom(
                    free -> Cells.of(graph, Sketch.of(votes.graph(), free, k, seed), cells, seed)),
            seed);
    return List.of(
        level.search(goal(k, WHOLE), this::byEigenvectors),
        level.search(goal(k, WHOLE), nodes -> Vertices.map(nodes.count(), node -> node)));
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
    double[] own = new double[k];
    for (int v = 0; v < graph.owned(); v++) {
      if (label[v] >= 0) {
        own[label[v]] += weight.applyAsDouble(v);
      }
    }
    return Collectives.sum(graph.team(), own);
  }

  /** Cuts the communities into new aggregates, and searches on from where the draft was. */
  Draft recut(Draft draft, Goal.Cut cut, long seed) {
    return recut(draft.community(), core, goal(k, cut), seed);
  }

  /** The same from any k clusters, given by slot. */
  Draft fromClusters(int[] label, long seed) {
    int[] community =
        Vertices.map(label.length, v -> core.label()[v] == Regions.OUT ? Regions.OUT : label[v]);
    return recut(community, core, goal(k, WHOLE), seed);
  }

  /**
   * Cuts all communities into k pieces, and then straightens and searches those once more. Where
   * they are close communities, aggregates that grew before any was known lie across their borders.
   */
  Draft evenPieces(Draft draft, long seed) {
    boolean[] all = new boolean[k];
    Arrays.fill(all, true);
    Draft rough = smoothed(pieces(draft, all, k, seed), seed);
    return smoothed(recut(rough, PIECES, seed + 1), seed + 1);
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

  /** The same communities with straighter borders. Rings and processors stay where they are. */
  Draft smoothed(Draft draft, long seed) {
    progress.stage("smooth");
    int[] open = draft.community().clone();
    Arrays.setAll(
        open,
        v -> core.label()[v] == Regions.FREE && !votes.isProcessor(v) ? open[v] : Regions.OUT);
    int[] label = Smoothing.of(votes.graph(), open, draft.communities(), seed);
    return new Draft(
        Vertices.map(graph.slots(), v -> label[v] < 0 ? draft.community()[v] : label[v]),
        draft.verdict());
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
      return new Draft(
          Vertices.relabel(node, ofNode),
          Verdict.of(Collectives.broadcast(team, found.verdict().fields())));
    }
  }
}
