package org.crosscut.spectral.sparsify.slow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.draw.LocalResistances;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shares whose tiles hold whole communities, as a large bank's do. */
class CoresTest {
  private static final int TILE = 12_000;

  private final Random random = new Random(1);
  private final EdgeList edges = new EdgeList();

  @Test
  void eachPlainCommunityBecomesOneCoreOfTheBulk() {
    addBank(3);
    try (Pairs share = share(Team.SOLO, 3 * TILE, 4 * TILE)) {
      Cores cores = cores(share);
      assertEquals(3, cores.all().size());
      assertTrue(cores.count() < 0.15 * share.own(), cores.count() + " nodes");
      SlowResistances slow = estimate(share);
      Degrees degrees = Shares.begun(share).degrees();
      assertTrue(IntStream.range(0, share.own()).allMatch(v -> Float.isFinite(slow.toBulk(v))));
      int remote = Indices.where(share.own(), v -> slow.toBulk(v) * degrees.of(v) > 0.1).length;
      assertTrue(remote < 0.1 * share.own(), remote + " are remote");
    }
  }

  /** The sides' accounts are mixed, and the pairs across are as heavy as any. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 30})
  void aWeakCutBetweenLargeSetsInOneTileIsFound(int across) {
    pay(TILE / 3, i -> 3 * i, 15, 1);
    pay(2 * TILE / 3, i -> i + i / 2 + 1, 15, 1);
    for (int i = 0; i < across; i++) {
      edges.add(3 * i, 3 * i + 1, 5);
    }
    try (Pairs share = share(Team.SOLO, TILE, TILE)) {
      assertTrue(cores(share).areWorthContracting());
      SlowResistances slow = estimate(share);
      for (int i = 0; i < across; i++) {
        assertTrue(between(share, slow, 3 * i, 3 * i + 1) * 5 * across > 0.5, "pair " + i);
      }
    }
  }

  /** Their pairs are from far lighter than the net's quantum to far heavier than it holds. */
  @ParameterizedTest
  @ValueSource(floats = {1e-3f, 0.1f, 1, 10, 1e3f})
  void noCoreSwallowsASmallCommunity(float scale) {
    int members = 20;
    int sets = 30;
    int spacing = TILE / members;
    pay(TILE - sets * members, i -> i + (i / (spacing - sets) + 1) * sets, 15, 1);
    for (int set = 0; set < sets; set++) {
      int first = set;
      pay(members, i -> first + i * spacing, 15, scale);
      for (int i = 0; i < members; i++) {
        edges.add(set + i * spacing, sets + set + i * spacing, 2 * Math.min(1, scale));
      }
    }
    try (Pairs share = share(Team.SOLO, TILE, TILE)) {
      assertTrue(cores(share).areWorthContracting());
      SlowResistances slow = estimate(share);
      float cut = 2 * Math.min(1, scale) * members;
      for (int set = 0; set < sets; set++) {
        assertTrue(between(share, slow, set, sets + set) * cut > 0.3, "set " + set);
      }
    }
  }

  /** A cut that is wide enough to hide in the core could still be mostly their pair. */
  @Test
  void aPairOfMerchantsMeetsWhatIsHiddenInTheirCustomersCore() {
    pay(TILE, i -> i, 15, 1);
    for (int v = 0; v < TILE; v++) {
      edges.add(v, TILE + v % 2, 8);
    }
    edges.add(TILE, TILE + 1, 2000);
    try (Pairs share = share(Team.SOLO, TILE + 2, TILE + 2)) {
      assertEquals(1, cores(share).all().size());
      assertTrue(between(share, estimate(share), TILE, TILE + 1) * 2000 > 0.1);
    }
  }

  /** Two communities lie mixed in three tiles, none of which has half of any account's pairs. */
  @Test
  void aBlockThatIsCutIntoTilesHasItsCoresAndItsWeakCut() {
    int tile = 1 << 17;
    pay(tile, i -> 3 * i, 10, 1);
    pay(2 * tile, i -> i + i / 2 + 1, 10, 1);
    for (int i = 0; i < 10; i++) {
      edges.add(3 * i, 3 * i + 1 + i % 3 * 3 * 40_000, 5);
    }
    try (Pairs share = Graphs.pairsOf(Team.SOLO, 3 * tile, 3 * tile, tile, List.of(edges))) {
      Cores cores = cores(share);
      assertEquals(2, cores.all().size());
      assertTrue(cores.count() < 0.15 * share.own(), cores.count() + " nodes");
      SlowResistances slow = estimate(share);
      for (int i = 0; i < 10; i++) {
        assertTrue(
            between(share, slow, 3 * i, 3 * i + 1 + i % 3 * 3 * 40_000) * 50 > 0.5, "pair " + i);
      }
    }
  }

  @Test
  void aSmoothGraphIsNotContracted() {
    for (int i = 0; i < 15 * TILE; i++) {
      edges.add(i % TILE, (i + random.nextInt(1, 12)) % TILE, 1);
    }
    try (Pairs share = share(Team.SOLO, TILE, TILE)) {
      assertFalse(cores(share).areWorthContracting());
    }
  }

  @Test
  void everyRankOfATeamFindsWhatOneAloneDoes() {
    addBank(3);
    Function<Team, double[]> search =
        team -> {
          try (Pairs share = Shares.divided(team, 3 * TILE, 4 * TILE, TILE, 2, edges)) {
            SlowResistances slow = estimate(share);
            return IntStream.range(0, 2 * share.own())
                .mapToDouble(i -> i % 2 == 0 ? slow.toBulk(i / 2) : slow.neighbours(i / 2))
                .toArray();
          }
        };
    double[] alone = search.apply(Team.SOLO);
    for (int ranks : new int[] {2, 5}) {
      LocalTeams.run(ranks, search::apply).forEach(found -> assertArrayEquals(alone, found));
    }
  }

  /** A community in each tile, some payments between them, and a tile of ghosts. */
  private void addBank(int tiles) {
    for (int tile = 0; tile < tiles; tile++) {
      int first = tile * TILE;
      pay(TILE, i -> first + i, 12, 1);
    }
    pay(tiles * TILE, i -> i, 2, 1);
    for (int v = 0; v < tiles * TILE; v++) {
      edges.add(v, tiles * TILE + random.nextInt(TILE), 1);
    }
  }

  private void pay(int members, IntUnaryOperator account, int times, float scale) {
    for (int i = 0; i < times * members; i++) {
      edges.add(
          account.applyAsInt(i % members),
          account.applyAsInt(random.nextInt(members)),
          scale * (float) Math.exp(random.nextGaussian()));
    }
  }

  private Pairs share(Team team, int own, int vertices) {
    return Graphs.pairsOf(team, own, vertices, TILE, team.rank() == 0 ? List.of(edges) : List.of());
  }

  private static Cores cores(Pairs share) {
    return Shares.begun(share).cores(0, 0);
  }

  private static SlowResistances estimate(Pairs share) {
    Forework begun = Shares.begun(share);
    return SlowResistances.estimate(share, begun, LocalResistances.of(share, begun.degrees()));
  }

  private static float between(Pairs share, SlowResistances slow, int u, int v) {
    float[] resistance = {0};
    share
        .read(0, tile -> slow.rates(tile, 1))
        .raiseInPlace(1, new int[] {u}, new int[] {v}, resistance);
    return resistance[0];
  }
}
