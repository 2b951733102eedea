package org.crosscut.spectral.sparsify.slow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.components.DisjointSets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowResistancesTest {
  private static final int GROUP = 200;

  /** Sets only double in each round, and the skeleton lacks the pairs that the later ones need. */
  @Test
  void everyCutOfADeepHierarchyIsFoundAndIsItsSumPairByPair() {
    int accounts = 1 << 13;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int v = 1; v < accounts; v++) {
      edges.add(v - 1, v, Math.scalb(1f, -5 * Integer.numberOfTrailingZeros(v)));
      edges.add(v, random.nextInt(v), 1e-24f * random.nextFloat(1, 2));
    }
    try (Pairs share = Shares.of(Team.SOLO, accounts, accounts, edges)) {
      SlowResistances slow = estimate(share, edges);
      WeakSets sets = slow.weakSets(share);
      double[] cut = new double[sets.count()];
      for (int i = 0; i < edges.size(); i++) {
        int both = common(sets, edges.from()[i], edges.to()[i]);
        for (int end : new int[] {edges.from()[i], edges.to()[i]}) {
          for (int set = sets.of(end); set != both; set = sets.parent(set)) {
            cut[set] += edges.weight()[i];
          }
        }
      }
      SlowRates rates = share.read(0, tile -> slow.rates(tile, 1));
      for (int v = 2; v < accounts; v += 2) {
        float[] resistance = {0};
        rates.raiseInPlace(1, new int[] {v - 1}, new int[] {v}, resistance);
        assertTrue(resistance[0] * edges.weight()[2 * (v - 1)] > 0.4, "the link before " + v);
      }
      for (int set = 1; set < cut.length; set++) {
        assertEquals(1, sets.cut(set) / cut[set], 0.002);
      }
    }
  }

  /**
   * Each of twenty ghosts is two pairs in series, so the cut's resistance is 0.1 over the weight.
   */
  @ParameterizedTest
  @ValueSource(floats = {1, 1e-4f, 1e-20f})
  void aWeakCutThroughGhostsIsFoundWhereTheGhostsDecide(float weight) {
    int own = 3 * GROUP;
    Random random = new Random(1);
    EdgeList edges = pay(pay(new EdgeList(), 0, GROUP, random), GROUP, own, random);
    for (int i = 0; i < 20; i++) {
      edges.add(i, own + i, weight);
      edges.add(GROUP + i, own + i, weight);
    }
    try (Pairs share = Shares.of(Team.SOLO, own, own + 20, edges)) {
      SlowResistances slow = estimate(share, edges);
      float resistance = 0.1f / weight;
      assertTrue(IntStream.range(0, GROUP).allMatch(v -> slow.toBulk(v) > 0.5 * resistance));
      assertTrue(IntStream.range(GROUP + 20, own).allMatch(v -> slow.toBulk(v) < 0.2 * resistance));
      assertTrue(rates(share, slow, true).filter(rate -> rate > 0.5 * resistance).count() >= 20);
    }
  }

  /**
   * Groups 0 and 1 are joined by pairs that the skeleton lacks. It has only the far lighter ways
   * from each to the bulk, through accounts with nothing else.
   */
  @Test
  void aSetWaitsForHeavierPairsThanTheSkeletonHas() {
    int own = 5 * GROUP + 2;
    Random random = new Random(1);
    EdgeList edges = pay(pay(new EdgeList(), 0, GROUP, random), GROUP, 2 * GROUP, random);
    pay(edges, 2 * GROUP, 5 * GROUP, random);
    for (int i = 0; i < 20; i++) {
      edges.add(i, GROUP + i, 1e-4f);
    }
    for (int group = 0; group < 2; group++) {
      edges.add(5 * GROUP + group, group * GROUP, 1e-8f);
      edges.add(5 * GROUP + group, 2 * GROUP, 1e-8f);
    }
    try (Pairs share = Shares.of(Team.SOLO, own, own, edges)) {
      assertEquals(1, 2e-8 * estimate(share, edges).toBulk(7), 0.01);
    }
  }

  /**
   * Each outlier has a heavy ghost that someone in the bulk pays a tenth as much, and nothing else.
   * Two stand-ins that are drawn by weight would both be that payer once in a hundred times.
   */
  @Test
  void theLightPairOfAnOutliersGhostIsAlwaysKept() {
    int outliers = 1000;
    int own = 5 * GROUP + outliers;
    EdgeList edges = pay(new EdgeList(), outliers, own, new Random(1));
    for (int v = 0; v < outliers; v++) {
      edges.add(v, own + v, 1);
      edges.add(outliers + v, own + v, 0.1f);
    }
    try (Pairs share = Shares.of(Team.SOLO, own, own + outliers, edges)) {
      assertTrue(rates(share, estimate(share, edges), true).allMatch(rate -> 0.1 * rate > 0.4));
    }
  }

  @Test
  void theLinksHaveTheFormOfTheirGhostsOnAverage() {
    float[] weights = {1, 2, 2, 5, 10};
    int own = weights.length;
    int ghosts = 20_000;
    EdgeList edges = new EdgeList();
    for (int i = 0; i < own * ghosts; i++) {
      edges.add(i % own, own + i / own, weights[i % own]);
    }
    try (Pairs share = Shares.of(Team.SOLO, own, own + ghosts, edges);
        Pairs links = links(share)) {
      EdgeList found = Graphs.edgesOf(links).getFirst();
      assertEquals(own * (own - 1) / 2, found.size());
      for (int i = 0; i < found.size(); i++) {
        double expected = ghosts * weights[found.from()[i]] * weights[found.to()[i]] / 20;
        assertEquals(1, found.weight()[i] / expected, 0.07);
      }
    }
  }

  @Test
  void onlyTheComponentWithMostPairsIsTheBulk() {
    int own = 3 * GROUP + 1;
    Random random = new Random(1);
    EdgeList edges = pay(pay(new EdgeList(), 0, GROUP, random), GROUP, own - 1, random);
    edges.add(own - 1, own, 5);
    try (Pairs share = Shares.of(Team.SOLO, own, own + 1, edges)) {
      SlowResistances slow = estimate(share, edges);
      for (int v = 0; v < own; v++) {
        assertEquals(v >= GROUP && v < own - 1, Float.isFinite(slow.toBulk(v)), "account " + v);
      }
      assertTrue(rates(share, slow, false).allMatch(rate -> rate < 0.1));
    }
  }

  @Test
  void everyRankOfATeamFindsWhatOneAloneDoes() {
    for (int seed = 0; seed < 6; seed++) {
      EdgeList edges = sparse(3000, 9000, 15_000, 6 * seed, new Random(seed));
      Function<Team, double[]> search =
          team -> {
            try (Pairs share = Shares.divided(team, 3000, 9000, edges)) {
              SlowResistances slow = estimate(share, edges);
              return Stream.of(
                      IntStream.range(0, share.own()).mapToDouble(slow::toBulk),
                      rates(share, slow, false),
                      rates(share, slow, true))
                  .flatMapToDouble(part -> part)
                  .toArray();
            }
          };
      double[] alone = search.apply(Team.SOLO);
      LocalTeams.run(2 + seed, search::apply).forEach(found -> assertArrayEquals(alone, found));
    }
  }

  @Test
  void bridgesJoinExactlyWhatASampleHasParted() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      int own = 2 + random.nextInt(300);
      int vertices = own + random.nextInt(600);
      EdgeList edges = sparse(own, vertices, random.nextInt(2 * vertices), 3, random);
      EdgeList kept = new EdgeList();
      Map<Long, Float> dropped = new HashMap<>();
      for (int i = 0; i < edges.size(); i++) {
        if (random.nextInt(4) < seed % 4) {
          kept.add(edges.from()[i], edges.to()[i], 1);
        } else {
          dropped.put(key(edges.from()[i], edges.to()[i]), Pairs.round(edges.weight()[i]));
        }
      }
      EdgeList bridges =
          LocalTeams.run(1 + seed % 3, team -> bridges(team, own, vertices, edges, kept)).getLast();
      for (int i = 0; i < bridges.size(); i++) {
        assertEquals(
            Float.valueOf(bridges.weight()[i]),
            dropped.remove(key(bridges.from()[i], bridges.to()[i])));
        DisjointSets before = components(vertices, kept);
        assertNotEquals(before.find(bridges.from()[i]), before.find(bridges.to()[i]));
        kept.add(bridges.from()[i], bridges.to()[i], 1);
      }
      assertArrayEquals(
          IntStream.range(0, own).map(components(vertices, edges)::find).toArray(),
          IntStream.range(0, own).map(components(vertices, kept)::find).toArray(),
          "seed " + seed);
    }
  }

  @Test
  void aBridgeIsTheHeaviestPairAndAGhostThatJoinsNothingIsLeftOff() {
    EdgeList kept = new EdgeList(new int[] {0, 2}, new int[] {1, 3}, new float[] {9, 9}, 2);
    EdgeList edges =
        new EdgeList(
            new int[] {0, 2, 0, 1, 1, 0, 1},
            new int[] {1, 3, 2, 2, 3, 4, 4},
            new float[] {9, 9, 1, 3, 2, 7, 7},
            7);
    EdgeList bridges = bridges(Team.SOLO, 4, 5, edges, kept);
    assertEquals(1, bridges.size());
    assertEquals(3, bridges.weight()[0]);
  }

  /** The smallest set that holds both. */
  private static int common(WeakSets sets, int u, int v) {
    int a = sets.of(u);
    for (int b = sets.of(v); a != b; ) {
      int smaller = Math.max(a, b);
      b = Math.min(a, b);
      a = sets.parent(smaller);
    }
    return a;
  }

  private static EdgeList bridges(Team team, int own, int vertices, EdgeList edges, EdgeList kept) {
    try (Pairs share = Shares.divided(team, own, vertices, edges);
        Pairs sample = Shares.beside(share, kept)) {
      return Bridges.find(share, List.of(sample));
    }
  }

  private static Pairs links(Pairs share) {
    try (PairsBuilder links = new PairsBuilder(share.tiles())) {
      Links.addAll(List.of(share), Nodes.alone(0), 1, links);
      return links.build();
    }
  }

  private static SlowResistances estimate(Pairs share, EdgeList edges) {
    return SlowResistances.estimate(
        share, Shares.begun(share), Shares.local(share.vertices(), edges));
  }

  /** The slow resistances of all entries in the tiles of ghosts, or in the others. */
  private static DoubleStream rates(Pairs share, SlowResistances slow, boolean ofGhosts) {
    return share
        .gather(tile -> {
          SlowRates rates = slow.rates(tile, 1);
          DoubleStream.Builder all = DoubleStream.builder();
          while (tile.isOfGhosts() == ofGhosts && tile.next(Tile.ALL & ~Tile.GHOSTS)) {
            float[] rate = new float[tile.size()];
            rates.raiseInPlace(tile.size(), tile.near, tile.far, rate);
            IntStream.range(0, rate.length).forEach(i -> all.add(rate[i]));
          }
          return Packed.of(all.build().toArray());
        })
        .stream()
        .flatMapToDouble(some -> Arrays.stream(Packed.doubles(some)));
  }

  private static EdgeList pay(EdgeList edges, int from, int to, Random random) {
    for (int i = 0; i < 20 * (to - from); i++) {
      edges.add(from + i % (to - from), random.nextInt(from, to), 1);
    }
    return edges;
  }

  /** No pair comes twice. */
  private static EdgeList sparse(int own, int vertices, int draws, int decades, Random random) {
    EdgeList edges = new EdgeList();
    Map<Long, Integer> seen = new HashMap<>();
    for (int i = 0; i < draws; i++) {
      int from = random.nextInt(own);
      int to = random.nextInt(vertices);
      if (from != to && seen.put(key(from, to), i) == null) {
        edges.add(from, to, (float) Math.pow(10, decades * (random.nextDouble() - 0.5)));
      }
    }
    return edges;
  }

  private static long key(int u, int v) {
    return (long) Math.min(u, v) << Integer.SIZE | Math.max(u, v);
  }

  private static DisjointSets components(int vertices, EdgeList edges) {
    DisjointSets sets = new DisjointSets(vertices);
    IntStream.range(0, edges.size()).forEach(i -> sets.union(edges.from()[i], edges.to()[i]));
    return sets;
  }
}
