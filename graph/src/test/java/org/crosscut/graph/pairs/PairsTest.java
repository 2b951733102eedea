package org.crosscut.graph.pairs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.junit.jupiter.api.Test;

class PairsTest {
  /** With loops and repeats, near neighbours, and one vertex at a fifth of the pairs. */
  private static List<EdgeList> random(int vertices, int pairs, long seed) {
    Random random = new Random(seed);
    List<EdgeList> lists = IntStream.range(0, 12).mapToObj(_ -> new EdgeList()).toList();
    for (int i = 0; i < pairs; i++) {
      int u = random.nextInt(vertices);
      int v = random.nextBoolean() ? (u + random.nextInt(9)) % vertices : random.nextInt(vertices);
      float weight = (float) Math.exp(10 * random.nextGaussian());
      lists.get(i % lists.size()).add(u, i % 5 == 0 ? vertices / 3 : v, weight);
    }
    return lists;
  }

  @Test
  void theRowsAreThoseOfTheGraphInTheHeap() {
    int[][] shapes = {
      {1, 5, 1},
      {7, 300, 1},
      {300, 2_000, 64},
      {40_000, 600_000, 9_000},
      {400_000, 900_000, 110_000}
    };
    for (int[] shape : shapes) {
      int vertices = shape[0];
      List<EdgeList> edges = random(vertices, shape[1], vertices);
      Graph graph = Graph.build(Team.SOLO, Partition.even(vertices, 1), edges);
      try (Pairs pairs = Graphs.pairsOf(Team.SOLO, vertices / 2, vertices, shape[2], edges)) {
        assertEquals(graph.entries() / 2, pairs.count());
        pairs.pass(tile -> assertRows(graph, tile));
      }
    }
  }

  /** Another thread may have its reader by then, which would show only now and then. */
  @Test
  void aClosedTileCannotBeRead() {
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, 7, 7, 7, random(7, 30, 1))) {
      Tile closed = pairs.read(0, tile -> tile);
      assertThrows(IllegalStateException.class, closed::next);
    }
  }

  private static void assertRows(Graph graph, Tile tile) {
    TileRows rows = tile.rows();
    int first = graph.start()[tile.from()];
    for (int v = tile.from(); v <= tile.to(); v++) {
      assertEquals(graph.start()[v] - first, rows.start()[v - tile.from()]);
    }
    for (int e = 0; e < rows.target().length; e++) {
      assertEquals(graph.target()[first + e], rows.target()[e]);
      assertEquals(1, rows.weight()[e] / graph.weight()[first + e], 2.01 * Pairs.MAX_ERROR);
    }
  }

  @Test
  void aPassGivesTheSameBitsInEveryTeam() {
    List<EdgeList> edges = random(5_000, 200_000, 1);
    int[] alone = degrees(Team.SOLO, edges);
    for (int size : new int[] {2, 5, 12}) {
      for (int[] ofRank : LocalTeams.run(size, team -> degrees(team, edges))) {
        assertArrayEquals(alone, ofRank);
      }
    }
  }

  /** The last number is the sum of all weights. */
  private static int[] degrees(Team team, List<EdgeList> edges) {
    List<EdgeList> mine = new ArrayList<>();
    for (int i = team.rank(); i < edges.size(); i += team.size()) {
      mine.add(edges.get(i));
    }
    int[] starts = {0, 700, 1_400, 2_100, 3_000, 3_500, 4_200, 5_000};
    Tiles tiles = new Tiles(team, 3_000, starts, new byte[] {0, 0, 1, 2, 0, 3, 0});
    try (Pairs pairs = Graphs.pairsOf(tiles, mine)) {
      float[] degree = new float[pairs.vertices()];
      int[] bits = new int[degree.length + 1];
      double[] sums =
          pairs.sums(
              1,
              (tile, into) -> {
                while (tile.next()) {
                  tile.addAtEnds(tile.weight, tile.weight, degree);
                }
                for (int v = tile.from(); v < tile.to(); v++) {
                  into[0] += degree[v];
                  bits[v] = Float.floatToRawIntBits(degree[v]);
                }
              },
              Shared.of(bits));
      bits[pairs.vertices()] = Float.floatToRawIntBits((float) sums[0]);
      return bits;
    }
  }

  @Test
  void aRankGetsTheValuesAtItsFarEndsAndFewOthers() {
    int[] starts = IntStream.rangeClosed(0, 8).map(tile -> 5_000 * tile).toArray();
    List<EdgeList> edges = random(40_000, 6_000, 1);
    LocalTeams.run(
        4,
        team -> {
          Tiles tiles = new Tiles(team, 25_000, starts, new byte[] {0, 1, 1, 2, 3, 3, 0, 2});
          try (Pairs pairs = Graphs.pairsOf(tiles, team.rank() == 0 ? edges : List.of())) {
            int[] ints = new int[pairs.vertices()];
            char[] chars = new char[ints.length];
            byte[] bytes = new byte[ints.length];
            pairs.pass(
                tile -> {
                  for (Halo halo = tile.newHalo(); tile.next(); ) halo.add(tile);
                  for (int v = tile.from(); v < tile.to(); v++) {
                    ints[v] = ~v;
                    chars[v] = (char) ~v;
                    bytes[v] = (byte) ~v;
                  }
                },
                Shared.of(ints).atFarEnds(),
                Shared.of(chars).atFarEnds(),
                Shared.of(bytes).atFarEnds());
            pairs.pass(tile -> {
              while (tile.next()) {
                for (int v : Arrays.copyOf(tile.far, tile.size())) {
                  assertEquals(
                      List.of(~v, (char) ~v, (byte) ~v), List.of(ints[v], chars[v], bytes[v]));
                }
              }
            });
            assertTrue(IntStream.of(ints).filter(value -> value != 0).count() < 20_000);
          }
          return true;
        });
  }

  @Test
  void aDistrictShowsThePairsWithinItAndNoOther() {
    int[] starts = {0, 30_000, 70_000, 100_000, 120_000, 130_000, 150_000, 160_000};
    Tiles tiles = new Tiles(Team.SOLO, 120_000, starts, new byte[] {0, 0, 1, 1, 1, 0, 1});
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 200_000; i++) {
      edges.add(random.nextInt(120_000), random.nextInt(160_000), 1 + random.nextFloat());
    }
    try (Pairs pairs = Graphs.pairsOf(tiles, List.of(edges))) {
      for (int district = 0; district < 2; district++) {
        int first = tiles.firstAccount(district);
        int end = tiles.firstAccount(district + 1);
        int offset = first / Tile.STRIP * Tile.STRIP;
        int[] vertex =
            IntStream.range(offset, tiles.vertices())
                .filter(v ->
                    v < end
                        || (v >= 120_000 && tiles.districtOf(tiles.tileOf(v)) == first / 70_000))
                .toArray();
        List<List<Integer>> expected = read(pairs);
        expected.removeIf(e -> e.get(0) < first || Arrays.binarySearch(vertex, e.get(0)) < 0);
        expected.removeIf(e -> e.get(1) < first || e.get(1) >= end);
        List<List<Integer>> found = read(pairs.within(district));
        found.replaceAll(e -> List.of(vertex[e.get(0)], vertex[e.get(1)], e.get(2)));
        assertTrue(found.size() > 30_000 && expected.equals(found), "district " + district);
      }
    }
  }

  @Test
  void theLargestNumbersAndWeightsSurvive() {
    int vertices = 200_000_000;
    Tiles tiles = Tiles.cut(Team.SOLO, 90_000_000, vertices, _ -> 0, _ -> true);
    EdgeList edges = new EdgeList();
    int near = Tiles.MAX_VERTICES - 1;
    int[] far = {near + 1, (1 << 25) - 1, 1 << 25, (1 << 26) - 1, vertices - 1};
    float[] weight = {Float.MIN_VALUE, 1, 3e38f, Float.MAX_VALUE, 1e-37f};
    for (int i = 0; i < far.length; i++) {
      edges.add(far[i], near, weight[i]);
    }
    try (Pairs pairs = Graphs.pairsOf(tiles, List.of(edges))) {
      EdgeList found = Graphs.edgesOf(pairs).getFirst().trimmed();
      assertArrayEquals(far, found.to());
      assertTrue(Arrays.stream(found.from()).allMatch(v -> v == near));
      for (int i = 0; i < far.length; i++) {
        assertEquals(Pairs.round(weight[i]), found.weight()[i]);
        assertTrue(found.weight()[i] > 0 && Float.isFinite(found.weight()[i]));
      }
    }
  }

  @Test
  void entriesComeInOrderAmongAFullBanksVertices() {
    int own = 44_000_000;
    Tiles tiles = Tiles.cut(Team.SOLO, own, 102_000_000, _ -> 0, _ -> true);
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 300_000; i++) {
      int near = (i % 3 << 24) + random.nextInt(200_000);
      edges.add(near, i % 2 == 0 ? near + 1 + i / 6 : random.nextInt(tiles.vertices()), 1);
    }
    try (Pairs pairs = Graphs.pairsOf(tiles, List.of(edges))) {
      assertEquals(edges.size(), pairs.count());
      pairs.pass(tile -> {
        for (long last = -1; tile.next(); ) {
          for (int i = 0; i < tile.size(); i++) {
            int far = tile.far[i];
            int later = far < own ? Tile.LATER : Tile.GHOSTS;
            assertEquals(
                far < tile.from() ? Tile.EARLIER : far < tile.to() ? Tile.INSIDE : later,
                tile.kind());
            assertTrue(Tile.order(tile.near[i], far) > last);
            last = Tile.order(tile.near[i], far);
          }
        }
      });
    }
  }

  @Test
  void rowsGiveWhatSinglePairsDoAlsoWhereATileCrossesASpan() {
    int span = 1 << Lane.SPAN_BITS;
    Tiles tiles = Tiles.cut(Team.SOLO, span + 600_000, span + 900_000, _ -> 1, v -> v % 999 == 0);
    Tiles uneven = Tiles.cut(Team.SOLO, tiles.own(), tiles.vertices(), _ -> 9, v -> v % 999 == 0);
    assertEquals(uneven.tileOf(span - 1), uneven.tileOf(span));
    Random random = new Random(1);
    int[] payer = random.ints(3000, span - 400, span + 400).toArray();
    int[] start = new int[payer.length + 1];
    EdgeList edges = new EdgeList();
    for (int row = 0; row < payer.length; row++) {
      for (int left = random.nextInt(row % 100 == 0 ? 5000 : 30); left > 0; left--) {
        int reach = random.nextInt(4) == 0 ? 900_000 : 400;
        edges.add(payer[row], span + random.nextInt(-reach, reach), 1 + random.nextFloat());
      }
      start[row + 1] = edges.size();
    }
    for (Tiles cut : List.of(tiles, uneven)) {
      try (PairsBuilder builder = new PairsBuilder(cut)) {
        try (PairsBuilder.Writer writer = builder.writer()) {
          writer.addRows(payer.length, payer, start, edges.to(), edges.weight());
        }
        assertTrue(entries(Graphs.pairsOf(cut, List.of(edges))).equals(entries(builder.build())));
      }
    }
  }

  private static List<List<Integer>> entries(Pairs pairs) {
    try (pairs) {
      return read(pairs);
    }
  }

  private static List<List<Integer>> read(Pairs pairs) {
    List<List<Integer>> entries = new ArrayList<>();
    for (int index = 0; index < pairs.tiles().count(); index++) {
      try (Tile tile = pairs.open(index)) {
        while (tile.next()) {
          for (int i = 0; i < tile.size(); i++) {
            entries.add(List.of(tile.near[i], tile.far[i], tile.weightBits[i]));
          }
        }
      }
    }
    return entries;
  }

  @Test
  void aPassBeginsWhereTheLastOneEnded() {
    List<Integer> order = new ArrayList<>();
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, 6, 9, 3, random(9, 30, 1))) {
      Parallel.alone(
          () -> IntStream.range(0, 3).forEach(_ -> pairs.pass(tile -> order.add(tile.index()))));
    }
    assertEquals(List.of(0, 1, 2, 2, 1, 0, 0, 1, 2), order);
  }

  @Test
  void tilesEndBetweenBlocksAndABusyVertexEndsOne() {
    int busy = 123_456;
    Tiles tiles =
        Tiles.cut(
            Team.SOLO, 400_000, 900_000, v -> v == busy ? 3_000_000 : 10, v -> v % 1_000 == 0);
    assertEquals(busy + 1, tiles.to(tiles.tileOf(busy)));
    assertTrue(tiles.count() > 32 && tiles.count() < 128, "tiles: " + tiles.count());
    for (int tile = 0; tiles.from(tile) < tiles.own(); tile++) {
      assertTrue(tiles.to(tile) % 1_000 == 0 || tiles.to(tile) == busy + 1);
    }
  }
}
