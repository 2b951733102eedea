package org.crosscut.bank.round.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Snapshot;
import org.junit.jupiter.api.Test;

class KeptBlocksTest {
  private static final int ACCOUNTS = 20_000;
  private static final int COMMUNITIES = 20;
  private static final int PAYEES = 12;

  /** From here on accounts are in pairs, and in no community. */
  private static final int FIRST_LONER = ACCOUNTS + 300;

  /**
   * Accounts 0 to {@code accounts - 1} of one bank, in communities that {@code layout} draws. Each
   * night has other pairs, of which a tenth leave their community.
   */
  private record Night(long round, int accounts, int layout) implements GivenSource {
    @Override
    public int holder(int id) {
      return 0;
    }

    @Override
    public long hash(int id) {
      return Hashing.mix(round, id, 5);
    }

    int community(int account) {
      return Math.floorMod(Hashing.mix(layout, account), COMMUNITIES);
    }

    @Override
    public EdgeList shard(int shard) {
      EdgeList pairs = new EdgeList();
      for (int payer = shard; payer < accounts; payer += Snapshot.SHARDS) {
        int self = payer;
        if (payer >= FIRST_LONER) {
          if (payer % 2 == 0) pairs.add(payer, payer + 1, 1);
          continue;
        }
        SplittableRandom random = new SplittableRandom(Hashing.mix(round, payer));
        IntStream.generate(() -> random.nextInt(Math.min(accounts, FIRST_LONER)))
            .filter(p -> p != self && (community(p) == community(self) || random.nextInt(170) == 0))
            .distinct()
            .limit(PAYEES)
            .sorted()
            .forEach(payee -> pairs.add(self, payee, 1));
      }
      return pairs;
    }
  }

  /** {@code block} is by account, and {@code files} are what the night stored. */
  private record Built(int[] block, List<byte[]> files) {}

  private final Built first = build(new Night(1, ACCOUNTS, 0), 3, List.of());

  @Test
  void aLaterNightOnAnyTeamReusesTheBlocksAndPlacesNewAccounts() {
    Night later = new Night(2, ACCOUNTS + 300, 0);
    Built resumed = build(later, 5, first.files);
    assertEquals(List.of(), resumed.files, "nothing was sought, so nothing is stored");
    assertArrayEquals(resumed.block, build(later, 2, first.files).block);
    assertTrue(placed(later, resumed, 0) > 0.97);
    assertTrue(placed(later, resumed, ACCOUNTS) > 0.97);
  }

  @Test
  void newAccountsThatPayNoBlockAreDealtAmongAll() {
    Built built = build(new Night(2, FIRST_LONER + 600, 0), 3, first.files);
    assertEquals(List.of(), built.files);
    assertTrue(Arrays.stream(built.block).skip(FIRST_LONER).distinct().count() > COMMUNITIES / 2);
  }

  @Test
  void blocksThatNoLongerFitOrAreOldAreSoughtAnew() {
    for (Night later :
        List.of(
            new Night(2, ACCOUNTS, 1),
            new Night(2, 60_000, 0),
            new Night(2, 9_000, 1),
            new Night(9, ACCOUNTS, 0))) {
      Built built = build(later, 3, first.files);
      assertEquals(1, built.files.size(), later.toString());
      assertArrayEquals(build(later, 3, List.of()).block, built.block, later.toString());
    }
  }

  /** The share of the accounts from this one on that are in their community's main block. */
  private static double placed(Night night, Built built, int from) {
    int[][] counts = new int[COMMUNITIES][Arrays.stream(built.block).max().orElseThrow() + 1];
    IntStream.range(0, night.accounts).forEach(a -> counts[night.community(a)][built.block[a]]++);
    return IntStream.range(from, night.accounts)
        .map(a ->
            built.block[a] > 0
                    && counts[night.community(a)][built.block[a]] > night.accounts / COMMUNITIES / 2
                ? 1
                : 0)
        .average()
        .orElseThrow();
  }

  private static Built build(Night night, int ranks, List<byte[]> earlier) {
    GivenSource.Result built = night.build(ranks, night.round, earlier);
    return new Built(Arrays.stream(built.vertexOfId).map(built::blockOf).toArray(), built.files);
  }
}
