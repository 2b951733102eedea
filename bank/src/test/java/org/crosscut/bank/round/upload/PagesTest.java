package org.crosscut.bank.round.upload;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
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
  @CsvSource({
    "1, 500000, 1000000",
    "1, 7000, 1",
    "3, 7000, 20000",
    "2, 32768, 1",
    "9, 50000, 60000"
  })
  void everyPairIsOnItsPageOnceWhateverTheTilesAndTheTeam(int ranks, int tileSize, int stretch) {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Integer> stepOfPair = new TreeMap<>();
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 50_000; i++) {
      int row = i % 50 == 0 ? EdgePage.ROWS : random.nextInt(OWN);
      int other = random.nextInt(row + 1, VERTICES);
      int step = random.nextInt(WeightCode.MIN_STEP, WeightCode.MAX_STEP + 1);
      if (stepOfPair.putIfAbsent(pair(row, seatOf(other)), step) == null) {
        edges.add(other, row, WeightCode.weight(step));
      }
    }
    List<EdgePage> pages =
        LocalTeams.run(ranks, team -> pages(team, edges, tileSize, stretch)).stream()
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

  private static List<EdgePage> pages(Team team, EdgeList edges, int tileSize, int stretch) {
    List<EdgeList> given = team.rank() == 0 ? List.of(edges) : List.of();
    try (Pairs kept = Graphs.pairsOf(team, OWN, VERTICES, tileSize, given)) {
      List<EdgePage> made = new ArrayList<>();
      List<Pages.Source> sources =
          List.of(
              new Pages.Source(kept, Tile.INSIDE),
              new Pages.Source(kept, Tile.LATER | Tile.GHOSTS));
      for (Pages pages = new Pages(sources, ROWS, PagesTest::seatOf, stretch); pages.hasMore(); ) {
        made.addAll(pages.mapNext(page -> page));
      }
      return made;
    }
  }

  /** The ghosts' seats are in the reverse order of their vertices. */
  private static int seatOf(int vertex) {
    return vertex < OWN ? vertex : ROWS + VERTICES - 1 - vertex;
  }

  private static long pair(int row, int seat) {
    return (long) row << Integer.SIZE | seat;
  }
}
