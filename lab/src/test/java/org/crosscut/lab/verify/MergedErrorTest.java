package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.lab.verify.SharedAccounts.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Samples that each pass at their bank are within epsilon together. */
class MergedErrorTest {
  private static final String DIVIDED_PAIRS = "crosscut.dividedPairs";
  private static final double[] EPSILONS = {0.1, 0.15, 0.25, 0.5, 0.5, 0.5, 0.7, 0.9};

  @TempDir Path folder;

  @Test
  void aBanksOwnPairsDoNotVouchForTheirPayees() throws IOException {
    assertWithin(0.5, new SharedAccounts(Kind.SHOPS, 4000, 2, 20, 10, 294, 40, 11, 1), 1);
  }

  @Test
  void oneBanksRoundingLeavesRoomForAnothersSampling() throws IOException {
    assertWithin(
        0.1, new SharedAccounts(Kind.TRADING_SHOPS, 1400, 2, 1400, 24, 69.86, 40, 10.48, 0), 1);
  }

  @Test
  void twoBanksThatSampleAtTheSameAccountsShareTheError() throws IOException {
    assertWithin(
        0.5, new SharedAccounts(Kind.SCATTERED, 3818, 2, 22, 23, 85185.5, 24, 21198, 1), 1);
  }

  /** The share is too large to be searched everywhere by default, and no star shows its faults. */
  @Test
  void faultsThatAreSpreadOverNeighbourhoodsOfShopsAreFound() throws IOException {
    assertWithin(
        0.5, new SharedAccounts(Kind.SHOPS, 40_000, 2, 40, 18, 100837.9, 30, 10599, 0.5), 1);
  }

  /** The system property {@code crosscut.audits} adds more. */
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("crosscut.audits", 3 * Kind.values().length));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoAnyBanksOnAnyShape(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    double epsilon = EPSILONS[random.nextInt(EPSILONS.length)];
    Kind kind = Kind.values()[seed % Kind.values().length];
    assertWithin(epsilon, SharedAccounts.draw(kind, 2 * random.nextInt(200, 2000), random), seed);
  }

  /** A third as many, of every kind. */
  static IntStream dividedSeeds() {
    return seeds().limit(seeds().count() / 3);
  }

  @ParameterizedTest
  @MethodSource("dividedSeeds")
  void andSoDoBanksInTwoDistricts(int seed) throws IOException {
    System.setProperty(DIVIDED_PAIRS, "1");
    try {
      soDoAnyBanksOnAnyShape(seed);
    } finally {
      System.clearProperty(DIVIDED_PAIRS);
    }
  }

  private void assertWithin(double epsilon, SharedAccounts shape, int seed) throws IOException {
    Audit audit = Audit.of(shape.build(seed), epsilon, seed, folder);
    assertTrue(
        audit.error() <= epsilon && audit.traffic() < 1,
        audit + " at epsilon " + epsilon + " for " + shape);
  }
}
