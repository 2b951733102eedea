package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.SyntheticBank.Shape;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NeighbourhoodsTest {
  @ParameterizedTest
  @CsvSource({"1.8, 0, 0", "1.8, 1, 60000", "100, 4, 5000", "100, 100, 1000"})
  void blocksAreTheCommunitiesWhateverTheProcessorsDo(double tail, int processors, int payers) {
    SyntheticBank bank = new SyntheticBank(new Shape(60_000, 8, tail, processors, payers), 1);
    Share share = bank.build(Team.SOLO, Long.MAX_VALUE).share();
    Runs runs = share.runs();
    int largest =
        IntStream.range(0, runs.blocks())
            .map(b -> runs.firstGhost(b) - runs.first(b))
            .max()
            .orElse(0);
    assertTrue(largest < 1.05 * bank.largestCommunity(), largest + " accounts are in one block");
    double inside = partInsideBlocks(share);
    assertTrue(inside > 0.85, inside + " of the ordinary pairs are inside blocks");
  }

  @Test
  void anyTeamFindsTheSameBlocks() {
    SyntheticBank bank = new SyntheticBank(new Shape(20_000, 10, 1.8, 4, 2000), 2);
    assertArrayEquals(vertices(bank, 1), vertices(bank, 5));
  }

  private static int[] vertices(SyntheticBank bank, int ranks) {
    return Tables.join(
        LocalTeams.run(ranks, team -> bank.build(team, Long.MAX_VALUE).vertexOfPlace()));
  }

  /** Of the pairs between own accounts, but for those of a row as long as a processor's. */
  private static double partInsideBlocks(Share share) {
    Graph graph = share.graph();
    IntUnaryOperator block = share.runs().blockFinder();
    IntUnaryOperator length = v -> graph.start()[v + 1] - graph.start()[v];
    long inside = 0;
    long all = 0;
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int u = graph.target()[e];
        if (share.isOwn(v) && share.isOwn(u) && length.applyAsInt(v) + length.applyAsInt(u) < 800) {
          inside += block.applyAsInt(v) == block.applyAsInt(u) ? 1 : 0;
          all++;
        }
      }
    }
    return (double) inside / all;
  }
}
