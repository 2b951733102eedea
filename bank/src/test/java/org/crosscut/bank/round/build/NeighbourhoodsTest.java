package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.SyntheticBank.Shape;
import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.Test;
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

  /** Eight communities of 10,000 accounts, a quarter of them at this bank. Each pays a merchant. */
  private record Crossing() implements GivenSource {
    @Override
    public int accounts() {
      return 80_002;
    }

    @Override
    public int holder(int id) {
      return id / 8 % 4 == 0 && id < 80_000 ? 0 : 1;
    }

    @Override
    public long hash(int id) {
      return Hashing.mix(1, id);
    }

    @Override
    public EdgeList shard(int shard) {
      EdgeList pairs = new EdgeList();
      for (int payer = shard; payer < accounts(); payer += Snapshot.SHARDS) {
        if (holder(payer) > 0) continue;
        int self = payer;
        SplittableRandom random = new SplittableRandom(Hashing.mix(2, payer));
        IntStream.generate(() ->
                8 * random.nextInt(10_000)
                    + (random.nextInt(7) == 0 ? random.nextInt(8) : self % 8))
            .filter(payee -> payee != self && (holder(payee) > 0 || random.nextBoolean()))
            .limit(12)
            .sorted()
            .distinct()
            .forEach(payee -> pairs.add(self, payee, 1));
        pairs.add(self, 80_000 + random.nextInt(2), 1);
      }
      return pairs;
    }
  }

  @Test
  void whereMostPairsHaveGhostsTheyShowTheCommunities() {
    System.setProperty("crosscut.dividedPairs", "1");
    Founding founding = new Founding(new Crossing(), false, 8);
    try (Share share = founding.build(Team.SOLO, Shares.Listener.NONE, Progress.NONE)) {
      Tiles tiles = share.pairs().tiles();
      double[] pairs =
          share
              .pairs()
              .sums(
                  2,
                  (tile, into) -> {
                    while (tile.next(Tile.ONCE)) {
                      for (int i = 0; i < tile.size(); i++) {
                        into[
                            tiles.districtOf(tiles.tileOf(tile.far[i])) == tile.district()
                                ? 0
                                : 1]++;
                      }
                    }
                  });
      double within = pairs[0] / (pairs[0] + pairs[1]);

      assertEquals(8, tiles.districts());
      assertTrue(within > 0.6, within + " of the pairs are within districts");
    } finally {
      System.clearProperty("crosscut.dividedPairs");
    }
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
