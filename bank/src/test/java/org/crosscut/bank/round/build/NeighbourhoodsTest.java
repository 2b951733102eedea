package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.crosscut.bank.round.build.SyntheticBank.Shape;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NeighbourhoodsTest {
  @ParameterizedTest
  @CsvSource({"1.8, 0, 0", "1.8, 1, 60000", "100, 4, 5000", "100, 100, 1000"})
  void blocksAreTheCommunitiesWhateverTheProcessorsDo(double tail, int processors, int payers) {
    SyntheticBank bank = new SyntheticBank(new Shape(60_000, 8, tail, processors, payers), 1, 1);
    GivenSource.Result share = bank.build(1, null);
    // A piece is only a block's part of one tile.
    Founding founding = new Founding(bank, false, 2);
    founding.build(Team.SOLO, Shares.Listener.NONE, Progress.NONE).close();
    int[] starts = founding.plan().blockStarts();
    share.blockStarts = starts;
    int largest =
        IntStream.range(1, starts.length).map(b -> starts[b] - starts[b - 1]).max().orElse(0);
    assertTrue(largest < 1.05 * bank.largestCommunity(), largest + " accounts are in one block");
    double inside = partInsideBlocks(share);
    assertTrue(inside > 0.85, inside + " of the ordinary pairs are inside blocks");
  }

  /** Of the pairs between own accounts, but for those of a row as long as a processor's. */
  private static double partInsideBlocks(GivenSource.Result share) {
    int[] length = new int[share.vertexOfId.length];
    for (GivenSource.Pair pair : share.pairs.keySet()) {
      length[pair.low()]++;
      length[pair.high()]++;
    }
    return share.pairs.keySet().stream()
        .filter(pair -> pair.high() < share.own() && length[pair.low()] + length[pair.high()] < 800)
        .mapToInt(pair -> share.blockOf(pair.low()) == share.blockOf(pair.high()) ? 1 : 0)
        .average()
        .orElseThrow();
  }
}
