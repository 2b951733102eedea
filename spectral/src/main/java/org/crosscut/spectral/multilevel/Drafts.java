package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.search.Goal.Cut.PIECES;
import static org.crosscut.spectral.search.Goal.Cut.WHOLE;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.search.Goal;
import org.crosscut.spectral.search.Merit;
import org.crosscut.spectral.search.Search;
import org.crosscut.spectral.search.Search.Verdict;
import org.crosscut.spectral.sketch.Cells;
import org.crosscut.spectral.tuning.Effort;
import org.crosscut.spectral.tuning.Tuning;

/**
 * The ways to a {@link Draft}. Each makes aggregates, gives them first labels, and lets the {@link
 * Search} go on from those. All methods are collective.
 */
record Drafts(Graph graph, Votes votes, Core core, int k, Tuning tuning, Progress progress) {
  /**
   * From the communities that tiles show, and regions that grow around random seeds. Most graphs
   * need no other draft, so this one keeps the given array by slot.
   *
   * @param mayGiveUp where a sketch will do better; the result is then empty
   */
  Optional<Draft> fromSeeds(HeadStart tiles, int[] label, boolean mayGiveUp, long seed) {
    progress.stage("regions");
    Regions regions = merged(label, all -> all.growFrom(tiles), seed);
    return regions.purifyOrSettle(this::voters, mayGiveUp)
        ? Optional.of(aggregated(label, regions).search(goal(k, WHOLE), this::byEigenvectors, true))
        : Optional.empty();
  }

  /**
   * From runs of rows, as many as there would be seeds. Empty unless their {@link Order} speaks for
   * that. Banks may have fused close communities, so the caller must test the draft.
   */
  Optional<Draft> fromOrder(int[] label, long seed) {
    int length = (int) (1 / Regions.seedShare(core.freeCount(), k, tuning));
    if (!Order.agrees(graph, length, k, seed)) {
      return Optional.empty();
    }
    progress.stage("regions");
    votes.graph().store();
    Regions regions = merged(label, all -> all.adoptRuns(length), seed);
    regions.purify();
    return Optional.of(
        aggregated(label, regions).search(goal(k, WHOLE), this::byEigenvectors, true));
  }

  /**
   * From the cells of a spectral sketch. The search starts with each aggregate alone, so it does
   * not share what has misled the eigenvectors. Nor are its regions settled, which may have fused
   * the first draft's communities.
   */
  Draft fromSketch(long seed) {
    progress.stage("sketch");
    votes.graph().store();
    int cells = tuning.cellsACluster() * k;
    int[] label = new int[graph.slots()];
    Regions regions =
        merged(
            label,
            all -> all.growFrom(free -> Cells.of(votes.graph(), free, k, cells, seed)),
            seed);
    regions.purify();
    Level level = aggregated(label, regions);
    return level.search(goal(k, WHOLE), nodes -> Vertices.map(nodes.count(), node -> node), false);
  }

  Drafts with(Core other) {
    return new Drafts(graph, votes, other, k, tuning, progress);
  }

  /** The rings' accounts are then like any others. */
  Drafts withoutRings() {
    return with(Core.withoutRings(graph, core.trees(), core.takesPart()));
  }

  /** By label below k, its accounts, each with its owned vertex's weight. */
  double[] sizes(int[] label, IntToDoubleFunction weight) {
    return Vertices.sizes(graph, label, k, weight);
  }

  /** A draft's communities by slot, in a new array. */
  int[] spread(Draft draft) {
    int[] label = Arrays.copyOf(draft.community(), graph.slots());
    if (!draft.hasHalo()) {
      graph.refresh(label);
    }
    return label;
  }

  /** Of at most k clusters, given by slot. */
  private Merit merit(int[] label, Goal.Cut cut) {
    return Merit.of(
        ClusterTotals.estimate(votes.graph(), label, k),
        ClusterTotals.estimate(graph, label, k),
        sizes(label, this::weightOfAccounts),
        goal(k, cut));
  }

  /** The same by votes alone, which is enough to tell the weak clusters. */
  Merit meritOfVotes(int[] label) {
    ClusterTotals totals = ClusterTotals.estimate(votes.graph(), label, k);
    return Merit.of(totals, totals, sizes(label, this::weightOfAccounts), goal(k, WHOLE));
  }

  /** By what share one draft has more merit than another. */
  double gain(Draft from, Draft to, Goal.Cut cut) {
    return merit(spread(to), cut).worth() / merit(spread(from), cut).worth() - 1;
  }

  /** Cuts the communities into new aggregates, and searches on from where the draft was. */
  Draft recut(Draft draft, long seed) {
    int parts = Math.max(k, tuning.recutClusters());
    return recut(draft.community(), spread(draft), core, core.free(), parts, goal(k, WHOLE), seed);
  }

  /**
   * About what {@link #recut} would gain, as a share. Only a sample of the communities is cut.
   *
   * @param chosen by community
   */
  double gainOfRecut(Draft draft, boolean[] chosen, long seed) {
    Core part = core.narrowed(v -> chosen[draft.community()[v]]);
    double share = (double) part.freeCount() / core.freeCount();
    int parts = (int) Math.ceil(share * Math.max(k, tuning.recutClusters()));
    return share == 0
        ? 0
        : recut(draft.community(), spread(draft), part, core.free(), parts, goal(k, WHOLE), seed)
                .verdict()
                .gain()
            / share;
  }

  /** How many of the chosen communities {@link #halved} would halve. */
  int halvesAmong(Draft draft, boolean[] chosen, long seed) {
    return halve(draft, chosen, new int[graph.slots()], seed) - draft.communities();
  }

  /** Labels the chosen voters with their communities or halves. Returns the number of labels. */
  private int halve(Draft draft, boolean[] chosen, int[] label, long seed) {
    progress.stage("halve");
    long[] voters = Marks.filter(voters(), v -> chosen[draft.community()[v]]);
    Vertices.setAll(
        label, graph.owned(), v -> Marks.has(voters, v) ? draft.community()[v] : Regions.OUT);
    graph.refresh(label);
    return Halving.labelInPlace(votes.graph(), label, draft.communities(), tuning.firmness(), seed);
  }

  /**
   * Cuts the chosen communities into so many pieces in all. Other vertices get no label.
   *
   * @param community by owned vertex
   * @param label the same by slot; it is used up
   */
  Draft pieces(int[] community, int[] label, boolean[] chosen, int pieces, long seed) {
    long[] members = Marks.filter(core.takesPart(), v -> chosen[community[v]]);
    Core part = Core.withoutRings(graph, core.trees(), members);
    int parts = Math.max(pieces, tuning.recutClusters());
    return recut(community, label, part, members, parts, goal(pieces, Goal.Cut.SPARE), seed);
  }

  /** The share of the chosen communities' accounts that {@link #settled} would move. */
  double movedAmong(Draft draft, boolean[] chosen, long seed) {
    progress.stage("settle");
    int[] label = spread(draft);
    long[] voters = Marks.filter(voters(), v -> chosen[label[v]]);
    Vertices.assign(graph, label, Marks.list(Marks.others(voters(), graph.owned())), Regions.OUT);
    Settling.moveInPlace(votes.graph(), label, voters, draft.communities(), seed);
    long moved = Marks.count(Marks.filter(voters, v -> label[v] != draft.community()[v]));
    long[] all = Collectives.sum(graph.team(), new long[] {moved, Marks.count(voters)});
    return (double) all[0] / Math.max(1, all[1]);
  }

  /** The same communities, searched again with this core's rings. */
  Draft withRings(Draft draft, long seed) {
    return searchedWhole(
        new int[graph.slots()], draft.community(), draft.communities(), WHOLE, seed);
  }

  /** The same communities after single accounts have moved. */
  Draft settled(Draft draft, long seed) {
    return settled(
        Arrays.copyOf(draft.community(), graph.slots()), draft.communities(), WHOLE, seed);
  }

  /**
   * A draft after a halving.
   *
   * @param parted marks the owned vertices of the communities that were halved
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Finer(Draft draft, long[] parted) {}

  /**
   * With each chosen community halved that is really several. Beyond k, those that lose least by it
   * are joined again. Empty if there is nothing to halve, or that gains too little: any part of a
   * map can be halved, and joining such halves again only leaves ragged borders.
   */
  Optional<Finer> halved(Draft draft, boolean[] chosen, Effort effort, long seed) {
    int[] label = new int[graph.slots()];
    int[] community = draft.community();
    int count = halve(draft, chosen, label, seed);
    if (count == draft.communities()) {
      return Optional.empty();
    }
    double[] lost = sizes(community, v -> label[v] >= draft.communities() ? 1 : 0);
    long[] parted = Marks.filter(core.free(), v -> lost[community[v]] > 0);
    Vertices.setAll(label, graph.owned(), v -> label[v] < 0 ? community[v] : label[v]);
    return Optional.of(settled(label, count, PIECES, seed))
        .filter(finer -> count <= k || gain(draft, finer, PIECES) > effort.leastGain())
        .map(finer -> new Finer(finer, parted));
  }

  /** Marks the owned accounts that hold beliefs. Rings, processors and chains do not. */
  private long[] voters() {
    long[] voters = core.free().clone();
    Arrays.setAll(
        voters, word -> voters[word] & ~votes.processors()[word] & ~votes.inChain()[word]);
    return voters;
  }

  /**
   * The search that follows can only join whole communities, and move rings.
   *
   * @param label has room for all slots, and the owned vertices' communities; it is used up
   */
  private Draft settled(int[] label, int count, Goal.Cut cut, long seed) {
    progress.stage("settle");
    votes.graph().store();
    Arrays.stream(core.trees().peeled()).forEach(v -> label[v] = Regions.OUT);
    int[] community = Arrays.copyOf(label, graph.owned());
    long[] voters = voters();
    graph.refresh(label);
    Erosion erosion = new Erosion(votes, label, count);
    Settling.amongInPlace(votes.graph(), label, voters, count, seed);
    boolean[] eroded = erosion.eroded(label);
    Marks.forEach(voters, v -> community[v] = eroded[community[v]] ? community[v] : label[v]);
    return searchedWhole(label, community, count, cut, seed);
  }

  /** Searches on from whole communities. The labels are scratch space by slot. */
  private Draft searchedWhole(int[] label, int[] community, int count, Goal.Cut cut, long seed) {
    core.labelOwned(label);
    Regions regions = regions(votes.graph(), label, core, k, seed);
    regions.adopt(v -> community[v], count);
    return searched(label, regions, community, goal(k, cut));
  }

  /** What an owned vertex adds to a cluster's size. */
  private double weightOfAccounts(int v) {
    return Marks.has(votes.inChain(), v) ? tuning.chainShare() : 1;
  }

  private Regions regions(Graph weights, int[] label, Core part, int clusters, long seed) {
    return new Regions(
        weights, graph, label, part.rings(), part.freeCount(), clusters, tuning, seed);
  }

  /** Rings beyond so many clusters leave the communities no fewer aggregates. */
  private int spareNodes(int clusters) {
    return tuning.spareNodes() + Math.max(0, core.rings() - Math.min(k, clusters));
  }

  private Goal goal(int clusters, Goal.Cut cut) {
    return new Goal(clusters, votes.noiseRetention(), cut, tuning);
  }

  private Regions merged(int[] label, Consumer<Regions> growth, long seed) {
    core.labelSlots(label);
    Regions regions = regions(votes.graph(), label, core, k, seed);
    growth.accept(regions);
    progress.stage("aggregates");
    regions.merge(core.trees(), spareNodes(k));
    progress.stage("purify");
    return regions;
  }

  private Level aggregated(int[] label, Regions regions) {
    // A chain is too quiet to be voted out of a region, and would follow it to any cluster.
    regions.separate(votes.inChain());
    progress.stage("eigenvectors");
    return level(label, regions);
  }

  private int[] byEigenvectors(Aggregates nodes) {
    return SpectralClustering.coarse(
        nodes.graph(), nodes.cuts(), nodes.volume(), Math.min(k, nodes.count()));
  }

  /** Cuts a part as for so many clusters. The other members stay with their communities. */
  private Draft recut(
      int[] community, int[] label, Core part, long[] members, int parts, Goal goal, long seed) {
    progress.stage("recut");
    core.trees().detach(label);
    Graph inside = votes.within(part.takesPart(), label);
    try {
      part.labelOwned(label);
      graph.refresh(label);
      Regions regions = regions(inside, label, part, parts, seed);
      regions.grow();
      regions.merge(core.trees(), spareNodes(parts));
      long[] rest = Marks.filter(members, v -> label[v] == Regions.OUT);
      if (Collectives.sum(graph.team(), Marks.count(rest)) > 0) {
        Marks.forEach(rest, v -> label[v] = Regions.FREE);
        regions.adopt(v -> community[v], k);
      }
      return searched(label, regions, community, goal);
    } finally {
      inside.discard();
    }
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
    return level(label, regions)
        .search(goal, _ -> Vertices.map(first.length, v -> (int) first[v]), false);
  }

  private Level level(int[] label, Regions regions) {
    core.trees().attach(label);

    List<Aggregates> layers =
        Contraction.of(
            List.of(
                Aggregates.weighting(votes.graph(), this::weightOfAccounts),
                Aggregates.weighting(graph)),
            label,
            regions.count());
    return new Level(graph, label, regions.closed(), layers.getFirst(), layers.getLast());
  }

  /** Aggregates, which rank 0 holds, and the one of each slot. The first few are rings. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Level(Graph graph, int[] node, int rings, Aggregates byVotes, Aggregates byMoney) {
    Draft search(Goal goal, Function<Aggregates, int[]> first, boolean keepsHalo) {
      Team team = graph.team();
      Search.Found found =
          team.rank() > 0
              ? Search.Found.ELSEWHERE
              : Search.run(byVotes.layer(), byMoney.layer(), rings, first.apply(byVotes), goal);
      int[] ofNode = Collectives.broadcast(team, found.label());
      int[] community = keepsHalo ? node : new int[graph.owned()];
      Vertices.relabel(node, ofNode, community);
      return new Draft(
          community, keepsHalo, Verdict.of(Collectives.broadcast(team, found.verdict().fields())));
    }
  }
}
