package org.crosscut.spectral.sparsify;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Components;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Small graphs of random shape, scale and division among banks, checked exactly. The system
 * property {@code crosscut.consortia} sets how many.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 7})
class RandomConsortiumTest {
  @Parameter int districts;

  private static final String LEAST_FOR_CORES = "crosscut.leastAccountsForCores";

  @Test
  void theMergedGraphIsWithinEpsilon() {
    IntStream.range(0, Integer.getInteger("crosscut.consortia", 120)).forEach(this::check);
  }

  /** As in a large bank, whose tiles hold whole communities. */
  @Test
  void soItIsWhenCoresAreContracted() {
    System.setProperty(LEAST_FOR_CORES, "0");
    try {
      IntStream.range(0, Integer.getInteger("crosscut.consortia", 120))
          .forEach(seed -> check(~seed, Banks::inWholeTiles));
    } finally {
      System.clearProperty(LEAST_FOR_CORES);
    }
  }

  /** These once erred by up to 190%: one side of a weak cut never became a set of its own. */
  @Test
  void aWeakCutAtTheEdgeOfTheBulkIsSeen() {
    IntStream.of(3037, 3165, 102464, 200895, 201303, 201358).forEach(this::check);
  }

  /** These once lost up to 99% of the cut around one account and the ghosts that it pays most. */
  @Test
  void aWeakSetWithOneOwnAccountIsSeen() {
    IntStream.of(169, 284, 425, 512).forEach(this::check);
  }

  /** These once got a bridge that was already kept: each rank left that pair to the other. */
  @Test
  void aKeptPairBetweenRanksJoinsItsComponents() {
    IntStream.of(1183, 3075, 4221).forEach(this::check);
  }

  private void check(int seed) {
    check(seed, UnaryOperator.identity());
  }

  private void check(int seed, UnaryOperator<Banks> layout) {
    Random random = new Random(Hashing.mix(3, seed));
    Shape shape = Shape.draw(random);
    Banks banks = layout.apply(shape.build(random)).inDistricts(districts);
    Graph whole = banks.whole();
    Banks.Merged merged = banks.sparsify(shape.epsilon, seed, 1 + (seed & 1));
    Graph thinned = merged.graph();
    assertArrayEquals(Components.of(whole), Components.of(thinned), "seed " + seed);
    if (whole.entries() > 0) {
      ExactRange range = ExactRange.of(whole, thinned);
      assertTrue(range.error() <= shape.epsilon, "seed " + seed + ": " + range + " for " + shape);
    }
  }

  /**
   * @param spread of the amounts' logarithms
   * @param mixing the part of the payments that leave their group
   * @param lightness multiplies the amounts of those
   * @param strays the part of the accounts that are at a random bank
   * @param skew how much a group's payments favour its first accounts
   * @param oneWay whether a bank never pays one with a higher number
   */
  private record Shape(
      int accounts,
      int banks,
      int groups,
      int paymentsEach,
      double spread,
      double mixing,
      double lightness,
      double scale,
      double strays,
      int skew,
      double epsilon,
      boolean banksCutGroups,
      boolean oneWay) {
    static Shape draw(Random random) {
      int accounts = 4 + random.nextInt(random.nextBoolean() ? 60 : 260);
      return new Shape(
          accounts,
          1 + random.nextInt(random.nextBoolean() ? 3 : 9),
          1 + random.nextInt(Math.max(1, accounts / 8)),
          1 + random.nextInt(random.nextBoolean() ? 12 : 150),
          new double[] {0, 0.5, 1.5, 3}[random.nextInt(4)],
          Math.pow(10, -2.5 * random.nextDouble()),
          random.nextBoolean() ? 1 : Math.pow(10, -5 * random.nextDouble()),
          Math.pow(10, random.nextDouble(-22, 22)),
          new double[] {0, 0.1, 0.3, 1}[random.nextInt(4)],
          1 + random.nextInt(3),
          random.nextInt(4) == 0 ? 0.25 : 0.5,
          random.nextInt(2) == 0,
          random.nextInt(4) == 0);
    }

    Banks build(Random random) {
      int size = Math.ceilDiv(accounts, groups);
      int[] bank = new int[accounts];
      for (int v = 0; v < accounts; v++) {
        int home = banksCutGroups ? v * banks / accounts : v / size % banks;
        bank[v] = random.nextDouble() < strays ? random.nextInt(banks) : home;
      }
      EdgeList edges = new EdgeList();
      for (int i = 0; i < accounts * paymentsEach; i++) {
        int from = random.nextInt(accounts);
        boolean leaves = random.nextDouble() < mixing;
        int to =
            leaves
                ? random.nextInt(accounts)
                : from / size * size + (int) (size * Math.pow(random.nextDouble(), skew));
        to = Math.min(to, accounts - 1);
        if (from != to) {
          double amount =
              scale * (leaves ? lightness : 1) * Math.exp(spread * random.nextGaussian());
          boolean reversed = oneWay && bank[from] < bank[to];
          edges.add(reversed ? to : from, reversed ? from : to, (float) amount);
        }
      }
      return new Banks(accounts, edges, v -> bank[v]);
    }
  }
}
