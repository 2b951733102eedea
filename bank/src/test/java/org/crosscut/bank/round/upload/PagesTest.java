package org.crosscut.bank.round.upload;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.protocol.wire.EdgePage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PagesTest {
  private static final int OWN = 3 * EdgePage.ROWS + 100;
  private static final int ROWS = OWN + EdgePage.ROWS;
  private static final int VERTICES = 2 * OWN;

  @ParameterizedTest
  @CsvSource({"1, 500000", "1, 7000", "3, 7000", "2, 32768", "9, 50000"})
  void everyPairIsOnItsPageOnceWhateverTheTilesAndTheTeam(int ranks, int tileSize) {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Integer> stepOfPair = new TreeMap<>();
    EdgeList edges = new EdgeList();
    int[] seat = seats(tileSize);
    for (int i = 0; i < 50_000; i++) {
      int row = i % 50 == 0 ? EdgePage.ROWS : random.nextInt(OWN);
      int other = random.nextInt(row + 1, i % 3 == 0 ? row + 2000 : VERTICES);
      if (seat[row] < 0 || seat[other] < 0) continue;
      int step = random.nextInt(WeightCode.MIN_STEP, WeightCode.MAX_STEP + 1);
      if (stepOfPair.putIfAbsent(
              pair(Math.min(seat[row], seat[other]), Math.max(seat[row], seat[other])), step)
          == null) {
        edges.add(other, row, WeightCode.weight(step));
      }
    }
    List<EdgePage> pages =
        LocalTeams.run(ranks, team -> pages(team, edges, tileSize)).stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(EdgePage::firstRow))
            .toList();
    List<Map.Entry<Long, Integer>> found = new ArrayList<>();
    int row = 0;
    for (EdgePage page : pages) {
      assertEquals(row, page.firstRow());
      for (int i = 0; i < page.rows(); i++, row++) {
        for (int e = page.start()[i]; e < page.start()[i + 1]; e++) {
          found.add(Map.entry(pair(row, page.target()[e]), page.step()[e]));
        }
      }
    }
    assertEquals(ROWS, row);
    assertEquals(List.copyOf(stepOfPair.entrySet()), found);
  }

  private static List<EdgePage> pages(Team team, EdgeList edges, int tileSize) {
    List<EdgeList> given = team.rank() == 0 ? List.of(edges) : List.of();
    try (Pairs kept = Graphs.pairsOf(team, OWN, VERTICES, tileSize, given)) {
      List<Pages.Source> sources =
          List.of(
              new Pages.Source(kept, Tile.INSIDE),
              new Pages.Source(kept, Tile.LATER | Tile.GHOSTS));
      int[] seat = seats(tileSize);
      Pages.Seats seats =
          new Pages.Seats(
              ROWS, seat, end -> (int) Arrays.stream(seat, 0, end).filter(s -> s >= 0).count());
      return new Pages(sources, seats).map(page -> page);
    }
  }

  /** Rows are shuffled within tiles, some vertices have none, and the ghosts are reversed. */
  private static int[] seats(int tileSize) {
    int[] seat = new int[VERTICES];
    Arrays.setAll(seat, vertex -> vertex < OWN ? -1 : ROWS + VERTICES - 1 - vertex);
    for (int from = 0, row = 0; from < OWN; from += tileSize) {
      int[] live =
          IntStream.range(from, Math.min(OWN, from + tileSize))
              .filter(vertex -> vertex % 17 != 3 && vertex / 7000 != 2)
              .toArray();
      for (int vertex : IntArrays.shuffle(live, new Random(from))) seat[vertex] = row++;
    }
    return seat;
  }

  private static long pair(int row, int seat) {
    return (long) row << Integer.SIZE | seat;
  }
}
