package org.crosscut.bank.round.close;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.junit.jupiter.api.Test;

class OpenRowsTest {
  private static final int OWN = 200;
  private static final int SHOP = 0;
  private static final int STRAY = 77;
  private static final int GHOST = OWN;

  /** All pay a shop in their own cluster much, and a ghost in another little. */
  @Test
  void aFirmAndBusyAccountIsCopiedOnlyOnRequestAndASecondPassReplacesTheFirst() {
    EdgeList edges = new EdgeList();
    for (int payer = 1; payer < OWN; payer++) {
      edges.add(payer, SHOP, 10);
      edges.add(payer, GHOST, 1);
    }
    int[] label = new int[OWN + 1];
    label[STRAY] = 1;
    label[GHOST] = 1;
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, OWN, OWN + 1, 50, List.of(edges));
        OpenRows rows = new OpenRows(pairs)) {
      rows.find(label, false);
      assertEquals(Map.of(STRAY, 2), lengths(rows, rows.open));
      assertEquals(Map.of(GHOST, OWN - 1), lengths(rows, rows.busy));
      rows.find(label, true);
      assertEquals(Map.of(STRAY, 2), lengths(rows, rows.open));
      assertEquals(Map.of(SHOP, OWN - 1, GHOST, OWN - 1), lengths(rows, rows.busy));
    }
  }

  /** Accounts 0 to 2 pay a ghost in another cluster once. Only 2 pays few others. */
  @Test
  void manyPaymentsInsideHoldAnAccountAgainstOneThatIsNotFarLarger() {
    EdgeList edges = new EdgeList();
    for (int payer = 3; payer < OWN; payer++) {
      for (int step = 1; step <= 8; step++) edges.add(payer, 3 + (payer + step) % (OWN - 3), 1);
      if (payer < 23) edges.add(payer % 2 == 0 ? 0 : 1, payer, 1);
    }
    edges.add(2, 30, 1);
    edges.add(0, GHOST, 16);
    edges.add(1, GHOST, 81);
    edges.add(2, GHOST, 2);
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, OWN, OWN + 1, 50, List.of(edges))) {
      pairs.pass(tile -> {
        if (tile.from() > 0) return;
        for (boolean trustsEvidence : new boolean[] {false, true}) {
          Survey survey = Survey.of(tile, trustsEvidence);
          while (tile.next(Tile.GHOSTS)) survey.addOutside(tile);
          tile.rewind();
          assertEquals(
              List.of(trustsEvidence, false, false, true),
              IntStream.range(0, 4).mapToObj(survey::isSettled).toList());
        }
      });
    }
  }

  /** Account 1 has two thirds of its weight with 0, which is mostly tied to another cluster. */
  @Test
  void aSettledRowSleepsUntilANeighbourLeavesItsCluster() {
    EdgeList edges = new EdgeList();
    edges.add(0, 1, 2);
    edges.add(0, 2, 20);
    edges.add(1, 2, 1);
    edges.add(2, 3, 100);
    LocalTeams.run(
        2,
        team -> {
          int[] label = {0, 0, 1, 1};
          List<EdgeList> given = team.rank() == 0 ? List.of(edges) : List.of();
          try (Pairs pairs = Graphs.pairsOf(team, 4, 4, 1, given);
              OpenRows rows = new OpenRows(pairs)) {
            rows.find(label, false);
            rows.beginSweep(label);
            assertArrayEquals(new int[] {0}, awake(rows));
            for (int sweep = 0; sweep < 2; sweep++) {
              int[] moved = lengths(rows, rows.open).containsKey(0) ? new int[] {0} : new int[0];
              for (int v : moved) label[v] = 1;
              rows.share(label, moved);
              rows.beginSweep(label);
              assertArrayEquals(new int[] {0, 1}, awake(rows));
              assertEquals(2, lengths(rows, rows.open).getOrDefault(1, 2));
            }
          }
          return true;
        });
  }

  /** Accounts 1 and 2 have 70% of their weight inside, of which 0 has a twentieth and a half. */
  @Test
  void aSettledRowSleepsOnIfItLosesLittleAndTheOwnPairsMayBeWeighedFirst() {
    EdgeList edges = new EdgeList();
    edges.add(0, 4, 500);
    edges.add(0, 1, 5);
    edges.add(1, 3, 65);
    edges.add(1, 5, 30);
    edges.add(0, 2, 35);
    edges.add(2, 3, 35);
    edges.add(2, 5, 30);
    int[] label = {0, 0, 0, 0, 1, 0};
    try (Pairs pairs = Graphs.pairsOf(Team.SOLO, 5, 6, 2, List.of(edges));
        OpenRows rows = new OpenRows(pairs)) {
      rows.weighOwn(label);
      label[5] = 1;
      rows.find(label, false);
      assertArrayEquals(new int[] {0, 4}, awake(rows));
      label[0] = 1;
      rows.share(label, new int[] {0});
      rows.beginSweep(label);
      assertArrayEquals(new int[] {0, 2, 4}, awake(rows));
    }
  }

  private static int[] awake(OpenRows rows) {
    int[] own = lengths(rows, rows.open).keySet().stream().mapToInt(v -> v).toArray();
    return IntStream.of(Collectives.allGather(rows.team(), own)).sorted().toArray();
  }

  private static Map<Integer, Integer> lengths(OpenRows rows, long[] wanted) {
    Map<Integer, Integer> lengths = new TreeMap<>();
    for (int part = 0; part < rows.parts(); part++) {
      rows.read(
          part,
          wanted,
          (vertex, count, start, _, _) -> {
            for (int i = 0; i < count; i++)
              lengths.merge(vertex[i], start[i + 1] - start[i], Integer::sum);
          });
    }
    return lengths;
  }
}
