package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.GivenSource.Pair;
import org.crosscut.bank.round.build.GivenSource.Result;
import org.crosscut.bank.round.build.SyntheticBank.Shape;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.Test;

class FoundingTest {
  private static final Shape SHAPE = new Shape(20_000, 10, 1.8, 4, 2000);

  private final SyntheticBank bank = new SyntheticBank(SHAPE, 2, 1);

  /** A round in which one bank takes no part. */
  private record Without(SyntheticBank all, int absent) implements GivenSource {
    @Override
    public int accounts() {
      return all.accounts();
    }

    @Override
    public int holder(int id) {
      return all.holder(id) == absent ? -1 : all.holder(id);
    }

    @Override
    public long hash(int id) {
      return all.hash(id);
    }

    @Override
    public EdgeList shard(int shard) {
      return all.shard(shard);
    }
  }

  @Test
  void aShareHasJustThePairsAmongTheRoundsBanks() {
    GivenSource source = new Without(bank, 3);
    Result built = source.build(2, null);
    Map<Pair, Float> expected = new HashMap<>();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      EdgeList pairs = source.shard(shard);
      for (int i = 0; i < pairs.size(); i++) {
        int u = built.vertexOfId[pairs.from()[i]];
        int v = built.vertexOfId[pairs.to()[i]];
        assertEquals(source.holder(pairs.to()[i]) < 0, v < 0);
        if (v >= 0)
          expected.merge(new Pair(Math.min(u, v), Math.max(u, v)), pairs.weight()[i], Float::sum);
      }
    }
    assertEquals(expected.keySet(), built.pairs.keySet());
    expected.forEach((pair, weight) ->
        assertEquals(weight, built.pairs.getOrDefault(pair, 0f), 2.01 * Pairs.MAX_ERROR * weight));
    assertEquals(
        expected.keySet().stream()
            .flatMapToInt(p -> IntStream.of(p.low(), p.high()))
            .distinct()
            .count(),
        built.own() + built.ghostBank.length);
  }

  @Test
  void ownAccountsGoBlockByBlockInTheOrderOfTheirHashesAndThenGhosts() {
    Result built = bank.build(1, null);
    int[] next = built.blockStarts.clone();
    for (int id : bank.order()) {
      int vertex = built.vertexOfId[id];
      if (bank.holder(id) > 0) assertEquals(bank.holder(id), built.ghostBank[vertex - built.own()]);
      else if (vertex >= 0) assertEquals(next[built.blockOf(vertex)]++, vertex);
    }
    assertTrue(Arrays.equals(next, 0, next.length - 1, built.blockStarts, 1, next.length));
  }

  @Test
  void neitherTheTeamNorTheLedgersIdsChangeAShare() {
    Result alone = bank.build(1, null);
    Result other = new SyntheticBank(SHAPE, 2, 7).build(5, null);
    assertArrayEquals(alone.blockStarts, other.blockStarts);
    assertArrayEquals(alone.ghostBank, other.ghostBank);
    assertTrue(alone.pairs.equals(other.pairs));
  }

  @Test
  void aSmallRestIsDealtAmongTheBlocksByTheirSizes() {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap(Map.of(1, 30_000, 2, 10_000));
    IntStream.range(3, 1003).forEach(lone -> sizes.put(lone, 1));
    Blocks blocks = new Blocks(sizes, 1);
    assertEquals(750, IntStream.range(3, 1003).filter(lone -> blocks.of(lone) == 1).count(), 50);
    assertEquals(0, IntStream.range(3, 1003).filter(lone -> blocks.of(lone) == 0).count());
  }
}
