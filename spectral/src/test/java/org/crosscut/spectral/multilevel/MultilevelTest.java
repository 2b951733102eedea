package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Planted;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solved;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.rings.HeavyEdges;
import org.crosscut.spectral.tuning.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultilevelTest {
  private static final int COMMUNITIES = 12;
  private static final int SIZE = 500;

  private static Planted planted(double mixing, long seed) {
    return new Planted(COMMUNITIES, SIZE, mixing, 1.5, seed);
  }

  private static int[] solve(int ranks, Planted graph, int k) {
    return Solved.labels(ranks, graph.vertices(), graph.edges(), k, Method.MULTILEVEL, 1);
  }

  private static void assertRecovered(double share, Planted graph, int[] label) {
    assertTrue(graph.recovered(label) >= share, "recovered " + graph.recovered(label));
  }

  private static int[] clusterOf(int vertex, int[] label) {
    return IntStream.range(0, label.length).filter(v -> label[v] == label[vertex]).toArray();
  }

  private static long largest(int[] label) {
    return Arrays.stream(label)
        .distinct()
        .mapToLong(id -> Arrays.stream(label).filter(other -> other == id).count())
        .max()
        .orElseThrow();
  }

  @Test
  void findsCommunitiesAtHeavyMixing() {
    for (int seed = 0; seed < 24; seed++) {
      Planted graph = planted(0.4, seed);
      assertRecovered(0.95, graph, solve(1 + seed % 3, graph, COMMUNITIES));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void spareLabelsGoToTheTightestPairsAndLeaveCommunitiesWhole(int ranks) {
    Planted graph = planted(0.2, 11);
    graph.chain(50_000, 7, 8);
    int[] label = solve(ranks, graph, 3 * COMMUNITIES);
    assertEquals(3 * COMMUNITIES, Arrays.stream(label).distinct().count());
    assertRecovered(0.97, graph, label);
    assertArrayEquals(new int[] {7, 8}, clusterOf(7, label));
  }

  /** So many small communities are merged after the shortest growth, in a single draft. */
  @Test
  void findsSmallCommunitiesInALargeGraph() {
    Planted graph = new Planted(420, 1000, 0.3, 1.5, 14);
    assertRecovered(0.98, graph, solve(2, graph, 420));
  }

  /** Most links between so many aggregates are faint. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void thinnedAggregatesKeepTheirCutsAndTheirHeaviestLinks(int ranks) {
    int nodes = 20_000;
    int members = 6;
    Planted planted = new Planted(nodes, members, 0.5, 0, 12);
    for (int node = 0; node < nodes; node += 2) {
      planted.chain(1000, node * members, (node + 1) * members);
    }
    double[] cut = new double[nodes];
    EdgeList edges = planted.edges();
    for (int i = 0; i < edges.size(); i++) {
      int a = edges.from()[i] / members;
      int b = edges.to()[i] / members;
      cut[a] += a == b ? 0 : edges.weight()[i];
      cut[b] += a == b ? 0 : edges.weight()[i];
    }
    Aggregates thinned =
        LocalTeams.run(
                ranks,
                team -> {
                  Partition partition = Partition.even(planted.vertices(), ranks);
                  Graph graph =
                      Graph.build(team, partition, team.rank() == 0 ? List.of(edges) : List.of());
                  int[] label = Vertices.map(graph.slots(), v -> graph.globalId(v) / members);
                  return Aggregates.of(graph, label, nodes);
                })
            .getFirst();
    assertArrayEquals(cut, thinned.cuts(), 0.01);
    Graph links = thinned.graph();
    assertTrue(links.entries() < 48 * nodes, links.entries() + " entries");
    for (int node = 0; node < nodes; node++) {
      int place =
          Arrays.binarySearch(
              links.target(), links.start()[node], links.start()[node + 1], node ^ 1);
      assertTrue(place >= 0 && links.weight()[place] >= 1000, "node " + node);
    }
  }

  /** In a dense graph, the first label to take hold can outvote all those of other communities. */
  @Test
  void noLabelFloodsASmallCommunity() {
    for (long seed = 0; seed < 6; seed++) {
      Planted graph = new Planted(4, 1500, 0.3, 0, seed);
      int[] small = graph.addAccounts(200, 4);
      SplittableRandom random = new SplittableRandom(seed);
      for (int payment = 0; payment < 10 * small.length; payment++) {
        graph.chain(50, small[payment % small.length], small[random.nextInt(small.length)]);
      }
      assertArrayEquals(small, clusterOf(small[0], solve(1, graph, 5)), "seed " + seed);
    }
  }

  @Test
  void givesTheSameLabelsEveryTime() {
    Planted graph = planted(0.4, 4);
    assertArrayEquals(solve(3, graph, COMMUNITIES), solve(3, graph, COMMUNITIES));
  }

  @Test
  void oneLargePaymentIsNoCluster() {
    Planted graph = planted(0.2, 5);
    for (int pair = 0; pair < 30; pair++) {
      graph.chain(100_000, pair / 3 * SIZE + pair, pair / 3 * SIZE + pair + 100);
    }
    assertRecovered(0.98, graph, solve(2, graph, COMMUNITIES));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void heavyCyclesChainsAndStarsAreClustersOfTheirOwn(int ranks) {
    Planted graph = planted(0.2, 6);
    int[] cycle = graph.addAccounts(6, 10);
    graph.chain(20_000, cycle);
    graph.chain(20_000, cycle[5], cycle[0]);
    int[] chain = graph.addAccounts(12, 10);
    graph.chain(20_000, chain);
    int[] star = graph.addAccounts(30, 10);
    Arrays.stream(star).skip(1).forEach(leaf -> graph.chain(20_000, star[0], leaf));
    // An outsider with more than half its weight on one payment to the cycle must stay outside.
    graph.chain(3_000, cycle[0], graph.addAccounts(1, 40)[0]);

    int[] label = solve(ranks, graph, COMMUNITIES + 3);

    assertArrayEquals(cycle, clusterOf(cycle[0], label));
    assertArrayEquals(chain, clusterOf(chain[0], label));
    assertArrayEquals(star, clusterOf(star[0], label));
    assertRecovered(0.98, graph, label);
  }

  @Test
  void longChainsTakeNoClusters() {
    Planted graph = planted(0.2, 7);
    for (int i = 0; i < 6; i++) {
      int[] chain = graph.addAccounts(100 * (1 + i), 0);
      graph.chain(50, chain);
      graph.chain(50, i * SIZE, chain[0]);
      if (i % 2 == 0) {
        graph.chain(50, chain[chain.length - 1], (i + 6) * SIZE);
      }
    }
    assertRecovered(0.98, graph, solve(3, graph, COMMUNITIES));
  }

  /** Whole chains would leave 92% of the grain that these halves have, and 95% is promised. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void everyAccountOfAChainIsWithItsNearerEnd(int ranks) {
    Planted graph = planted(0.2, 13);
    int[][] chains = {join(graph, 0, 6 * SIZE, 2500), join(graph, SIZE, 7 * SIZE, 2500)};
    int[] label = solve(ranks, graph, COMMUNITIES);
    assertRecovered(0.98, graph, label);
    for (int i = 0; i < chains.length; i++) {
      for (int at = 0; at < 2500; at++) {
        if (Math.abs(at - 1250) > 4) {
          assertEquals(label[(at < 1250 ? i : i + 6) * SIZE], label[chains[i][at]], "link " + at);
        }
      }
    }
  }

  /** A search that joins whole communities can leave all chains in one, which has no grain. */
  @Test
  void alsoIfItLayInAThirdCluster() {
    Planted planted = new Planted(3, 100, 0.1, 0, 1);
    int[] chain = join(planted, 0, 100, 200);
    Graph graph = Graph.build(Team.SOLO, Partition.even(500, 1), List.of(planted.edges()));
    int[] label = Vertices.map(500, v -> Math.min(2, v / 100));
    Votes votes = Votes.of(graph, Survey.of(graph), 3, Tuning.DEFAULT);
    Chains chains = Chains.of(graph, votes.inChain(), Tuning.DEFAULT).orElseThrow();
    new ChainLabels(chains, votes, 3, Tuning.DEFAULT).halve(label);
    assertArrayEquals(
        Vertices.map(200, at -> at / 100), Arrays.stream(chain).map(v -> label[v]).toArray());
  }

  /** Whether these are among the heaviest edges would depend on a sample. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void lightChainsTakeSpareLabels(int ranks) {
    Planted graph = new Planted(4, 200, 0.1, 0, 20);
    int[][] chains = {join(graph, 0, 200, 15), join(graph, 1, 400, 20), join(graph, 2, 600, 25)};
    // Each end now has a little under half of its money in the chain.
    for (int i = 0; i < chains.length; i++) {
      graph.chain(2, i, chains[i][0]);
    }
    int[] label = solve(ranks, graph, 7);
    assertRecovered(0.99, graph, label);
    for (int[] chain : chains) {
      assertArrayEquals(chain, clusterOf(chain[0], label));
    }
  }

  /** No pair is tight where amounts are equal, and pieces of a town cut most of their money. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void moreSpareLabelsGoToEvenPiecesOfThem(int ranks) {
    Planted graph = new Planted(4, 200, 0.1, 0, 20);
    IntStream.range(0, 3).forEach(i -> join(graph, i, 200 * (i + 1), 18));
    int[] label = solve(ranks, graph, 12);
    assertRecovered(0.99, graph, label);
    assertEquals(8, Arrays.stream(label, 800, label.length).distinct().count());
  }

  @Test
  void ringsThatGetNoLabelStayWholeToo() {
    Planted graph = new Planted(4, 1000, 0.2, 1, 21);
    int[][] rings = new int[12][];
    for (int ring = 0; ring < rings.length; ring++) {
      int first = ring;
      rings[ring] = IntStream.range(0, 20).map(i -> first + 200 * i).toArray();
      graph.chain(6000, rings[ring]);
    }
    int[] label = solve(2, graph, 4);
    for (int[] ring : rings) {
      assertEquals(1, Arrays.stream(ring).map(v -> label[v]).distinct().count());
    }
  }

  /** Votes run these together into a few clusters, none of which is weak. */
  @Test
  void spareLabelsBesideMixedClustersCallForTheSketch() {
    Planted graph = new Planted(10, 8000, 0.5, 0, 23);
    assertRecovered(0.98, graph, solve(1, graph, 10));
  }

  @Test
  void communitiesShareTooFewLabelsEvenly() {
    for (int seed = 0; seed < 6; seed++) {
      int[] label = solve(1, new Planted(12, 100, 0.1, 2, seed), 4);
      assertTrue(largest(label) < 550, largest(label) + " in one cluster");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void communitiesThatOnlyChainsJoinLeaveNoGiant(int ranks) {
    Planted graph = new Planted(60, 40, 0, 0, 15);
    IntStream.range(0, 60).forEach(i -> join(graph, 40 * i, 40 * ((i + 1) % 60) + 1, 10));
    int[] label = solve(ranks, graph, 10);
    assertTrue(4 * largest(label) < label.length, largest(label) + " in one cluster");
  }

  @Test
  void aChainThatHoldsMostAccountsTakesClusters() {
    Planted graph = new Planted(2, 900, 0.01, 0, 16);
    int[] tail = graph.addAccounts(2500, 0);
    graph.chain(50, tail);
    graph.chain(50, 5, tail[0]);
    int[] inThree = solve(2, graph, 3);
    assertTrue(3 * largest(inThree) < 2 * inThree.length, largest(inThree) + " in one cluster");
    assertMedianWithinTwiceTheTextbook(graph, 10);
  }

  @Test
  void soDoManyChainsBetweenTwoAccounts() {
    Planted graph = new Planted(1, 900, 0, 0, 17);
    IntStream.range(0, 40).forEach(_ -> join(graph, 0, 1, 30));
    assertMedianWithinTwiceTheTextbook(graph, 10);
  }

  @Test
  void soDoChainsWithLeaves() {
    Planted graph = new Planted(10, 200, 0.05, 0, 18);
    for (int i = 0; i < 20; i++) {
      for (int link : join(graph, 100 * i, (100 * i + 703) % 2000, 15)) {
        Arrays.stream(graph.addAccounts(2, 0)).forEach(leaf -> graph.chain(50, link, leaf));
      }
    }
    assertMedianWithinTwiceTheTextbook(graph, 50);
  }

  @Test
  void soDoChainsThatMeetAwayFromTheCommunities() {
    Planted graph = new Planted(5, 600, 0, 0, 19);
    int[] junctions = graph.addAccounts(60, 0);
    SplittableRandom random = new SplittableRandom(19);
    IntStream.range(0, 300).forEach(i -> join(graph, random.nextInt(3000), junctions[i % 60], 9));
    assertMedianWithinTwiceTheTextbook(graph, 10);
  }

  /** Returns the new accounts of a chain between two others. */
  private static int[] join(Planted graph, int from, int to, int length) {
    int[] links = graph.addAccounts(length, 0);
    graph.chain(50, links);
    graph.chain(50, from, links[0]);
    graph.chain(50, links[length - 1], to);
    return links;
  }

  private static void assertMedianWithinTwiceTheTextbook(Planted graph, int k) {
    double ours = medianConductance(graph, solve(2, graph, k), k);
    int[] textbook = Solved.labels(1, graph.vertices(), graph.edges(), k, Method.TEXTBOOK, 1);
    double theirs = medianConductance(graph, textbook, k);
    assertTrue(ours <= 2 * theirs + 0.01, ours + " against " + theirs);
  }

  private static double medianConductance(Planted planted, int[] label, int k) {
    Graph graph = Graph.build(Team.SOLO, Partition.even(label.length, 1), List.of(planted.edges()));
    ClusterTotals totals = ClusterTotals.measure(graph, label, k);
    return IntStream.range(0, k)
        .mapToDouble(c -> totals.cut(c) / totals.volume(c))
        .sorted()
        .toArray()[k / 2];
  }

  @Test
  void processorsDoNotFuseCommunities() {
    Planted graph = planted(0.2, 8);
    graph.addAccounts(2, COMMUNITIES * SIZE);
    assertRecovered(0.95, graph, solve(2, graph, COMMUNITIES));
  }

  @Test
  void fringesDoNotLeaveOneGiant() {
    Planted graph = planted(0.2, 9);
    for (int fringe = 0; fringe < 30; fringe++) {
      int[] clique = graph.addAccounts(20, 0);
      Arrays.stream(clique).forEach(u -> Arrays.stream(clique).forEach(v -> graph.chain(25, u, v)));
      graph.chain(50, clique[0], fringe * 199);
    }
    int[] label = solve(2, graph, 20);
    assertTrue(4 * largest(label) < label.length, largest(label) + " in one cluster");
  }

  @Test
  void aLargeRealCommunityIsNotSplitForBalance() {
    Planted graph = new Planted(2, 2000, 0.02, 0, 10);
    for (int small = 0; small < 10; small++) {
      int[] clique = graph.addAccounts(40, 1);
      Arrays.stream(clique).forEach(u -> Arrays.stream(clique).forEach(v -> graph.chain(25, u, v)));
    }
    assertRecovered(0.999, graph, solve(2, graph, 12));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void treesFollowTheVertexThatTheyHangOn(int ranks) {
    EdgeList edges = SmallGraphs.cycle(3);
    int[] parents = {0, 3, 4, 4, 2, 7, -1, 9, 10, 11};
    for (int i = 0; i < parents.length; i++) {
      if (parents[i] >= 0) {
        edges.add(3 + i, parents[i], 1);
      }
    }
    int[] anchor =
        SmallGraphs.byVertex(
            ranks,
            13,
            edges,
            graph -> {
              int[] label = Vertices.map(graph.slots(), graph::globalId);
              DanglingTrees.peel(graph, 100).attach(label);
              return label;
            });
    assertArrayEquals(new int[] {0, 1, 2, 0, 0, 0, 0, 2, 2, 10, 10, 10, 10}, anchor);
  }

  @Test
  void twoRingsThatOneSampledEdgeJoinsStayTwo() {
    EdgeList edges = new EdgeList();
    for (int v = 0; v < 20; v++) {
      edges.add(v, v - v % 10 + (v + 1) % 10, 100);
    }
    edges.add(0, 10, 40);
    double[] degree = new double[20];
    Arrays.fill(degree, 210);
    int[] group =
        HeavyLinkage.groups(
            new HeavyEdges(IntStream.range(0, 20).toArray(), degree, edges), 10, 1, Tuning.DEFAULT);
    assertEquals(10, clusterOf(0, group).length);
    assertArrayEquals(new int[] {0, 1}, Arrays.stream(group).distinct().sorted().toArray());
  }
}
