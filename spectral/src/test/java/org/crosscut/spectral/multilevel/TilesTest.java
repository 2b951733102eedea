package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.Method;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Planted;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solved;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Vertices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TilesTest {
  private static final int COMMUNITIES = 120;
  private static final int SIZE = 600;
  private static final int VERTICES = COMMUNITIES * SIZE;

  private static Planted planted(double mixing) {
    return new Planted(COMMUNITIES, SIZE, mixing, 1, 1);
  }

  private static EdgeList renumbered(Planted graph, IntUnaryOperator row) {
    EdgeList edges = graph.edges().trimmed();
    Arrays.setAll(edges.from(), i -> row.applyAsInt(edges.from()[i]));
    Arrays.setAll(edges.to(), i -> row.applyAsInt(edges.to()[i]));
    return edges;
  }

  private static int[] found(int ranks, int k, EdgeList edges) {
    return found(ranks, k, VERTICES, edges);
  }

  private static int[] found(int ranks, int k, int vertices, EdgeList edges) {
    return SmallGraphs.byVertex(
        ranks,
        vertices,
        edges,
        graph -> {
          int[] label = Vertices.map(graph.slots(), _ -> Regions.FREE);
          HeadStart.of(graph, k, 1).labelInPlace(graph, label, Marks.none(graph.owned()), 0);
          return label;
        });
  }

  private static void assertNoneFound(int ranks, EdgeList edges) {
    assertEquals(
        0, Arrays.stream(found(ranks, COMMUNITIES, edges)).filter(label -> label >= 0).count());
  }

  /** A bank's smallest communities stand together, so a tile may hold far more than k suggests. */
  @ParameterizedTest
  @CsvSource({"1, 120", "5, 120", "5, 24"})
  void communitiesInOrderAreFoundWhole(int ranks, int k) {
    Planted graph = planted(0.05);
    int[] label =
        Arrays.stream(found(ranks, k, graph.edges())).map(l -> l - Regions.FREE).toArray();
    assertTrue(graph.recovered(label) > 0.9, "recovered " + graph.recovered(label));
  }

  /** A border in the middle of a community would leave neither half enough votes in its tile. */
  @Test
  void bordersFallBetweenCommunities() {
    int size = 3500;
    Planted graph = new Planted(20, size, 0.05, 1, 1);
    int[] label = found(1, 20, graph.vertices(), graph.edges());
    for (int first = 0; first < label.length; first += size) {
      int own = label[first + size / 2];
      long alike = Arrays.stream(label, first, first + size).filter(other -> other == own).count();
      assertTrue(own >= 0 && alike > 0.95 * size, alike + " in the community at " + first);
    }
  }

  /** The rows beyond those that are said to be whole are missing from the graph that is read. */
  @Test
  void tilesThatAreSearchedEarlyShowTheSame() {
    Planted planted = new Planted(400, 400, 0.05, 1, 1);
    int vertices = planted.vertices();
    Partition one = Partition.even(vertices, 1);
    Graph graph = Graph.build(Team.SOLO, one, List.of(planted.edges()));
    int[] starts = {0, 80_400, vertices};
    HeadStart early = new HeadStart(starts, vertices, 400, 1);
    for (int rows = 0; rows < 80_000; rows += 4999) {
      for (int stretch = 1; stretch >= 0; stretch--) {
        int whole = Math.min(starts[stretch] + rows, starts[stretch + 1]);
        int[] start = Vertices.map(vertices + 1, v -> graph.start()[Math.min(v, whole)]);
        Graph part = Graph.ofRows(Team.SOLO, one, start, graph.target(), graph.weight());
        early.advance(stretch, whole, part::rows);
      }
    }
    int[] late = labels(new HeadStart(starts, vertices, 400, 1), graph);
    assertTrue(planted.recovered(Vertices.map(vertices, v -> late[v] - Regions.FREE)) > 0.9);
    // The first tile's rows are gone by now, so only an early search can have seen them.
    int[] start = Vertices.map(vertices + 1, v -> graph.start()[Math.max(v, 10_000)]);
    Graph rest = Graph.ofRows(Team.SOLO, one, start, graph.target(), graph.weight());
    assertArrayEquals(late, labels(early, rest));
  }

  private static int[] labels(HeadStart tiles, Graph graph) {
    int[] label = Vertices.map(graph.slots(), _ -> Regions.FREE);
    tiles.labelInPlace(graph, label, Marks.none(graph.owned()), 0);
    return label;
  }

  /** As at a bank's end, most of the last tile's rows belong to communities elsewhere. */
  @Test
  void communitiesBesideRowsThatLiveAwayAreFound() {
    Planted graph = planted(0.05);
    int[] away = graph.addAccounts(28_000, 6);
    int[] label = found(1, COMMUNITIES, graph.vertices(), graph.edges());
    long placed = Arrays.stream(label, away[0] - 3 * SIZE, away[0]).filter(l -> l >= 0).count();
    assertTrue(placed > 2.7 * SIZE, placed + " of the last three communities are placed");
  }

  /** Six banks each have a block of each community. */
  @Test
  void theOrderAgreesWhereBlocksAreOfOneCommunityThoughNoTileHoldsIt() {
    int blocks = SIZE / 100;
    IntUnaryOperator inBlocks =
        v -> (v % blocks * COMMUNITIES + v / SIZE) * 100 + v % SIZE / blocks;
    assertNoneFound(1, renumbered(planted(0.2), inBlocks));
    assertTrue(agreement(inBlocks) > 0.5);
    assertTrue(agreement(v -> (int) (v * 7919L * 7919 % VERTICES)) < 0.1);
  }

  private static double agreement(IntUnaryOperator row) {
    List<EdgeList> edges = List.of(renumbered(planted(0.2), row));
    return Order.agreement(
        Graph.build(Team.SOLO, Partition.even(VERTICES, 1), edges), 64, 8 * SIZE, 1);
  }

  @Test
  void anOrderThatSaysNothingFindsNothing() {
    assertNoneFound(2, renumbered(planted(0.05), v -> v % SIZE * COMMUNITIES + v / SIZE));
  }

  @Test
  void tilesWhoseCommunitiesAreNotClearCountForNothing() {
    assertNoneFound(2, planted(0.5).edges());
  }

  /** Only the first of four ranks has its communities in order. */
  @Test
  void aFewClearTilesAreNotTrusted() {
    int first = VERTICES / 4;
    int others = COMMUNITIES * 3 / 4;
    IntUnaryOperator row =
        v -> v < first ? v : first + (v - first) % SIZE * others + (v - first) / SIZE;
    assertNoneFound(4, renumbered(planted(0.05), row));
  }

  /** The first community's members are dealt among the rows of all the others. */
  @Test
  void aCommunityThatNoTileHoldsIsStillFound() {
    Planted graph = planted(0.1);
    IntUnaryOperator row =
        v -> v < SIZE ? v * COMMUNITIES : v - SIZE + (v - SIZE) / (COMMUNITIES - 1) + 1;
    int[] byRow =
        Solved.labels(3, VERTICES, renumbered(graph, row), COMMUNITIES, Method.MULTILEVEL, 1);
    double recovered = graph.recovered(Vertices.map(VERTICES, v -> byRow[row.applyAsInt(v)]));
    assertTrue(recovered > 1 - 0.5 / COMMUNITIES, "recovered " + recovered);
  }
}
