package org.crosscut.lab.generate;

import static org.crosscut.lab.generate.RingShape.CHAIN;
import static org.crosscut.lab.generate.RingShape.CYCLE;
import static org.crosscut.lab.generate.RingShape.FAN_IN;
import static org.crosscut.lab.generate.RingShape.FAN_OUT;
import static org.crosscut.lab.generate.RingShape.SCATTER_GATHER;

import java.util.List;
import java.util.Locale;

/** The graphs on which every promise is tested. Each is meant to be clustered with one k. */
public enum HardGraph {
  DENSITY_1,
  DENSITY_4,
  DENSITY_16,
  DENSITY_64,
  LOPSIDED,
  DENSE_BANK,
  IDLE_BANK,
  RECEIVE_ONLY,
  PROCESSORS,
  LEAVES,
  CHAINS,
  TINY_COMPONENTS,
  GEOGRAPHY,
  NESTED,
  MIXING_40,
  EQUAL_AMOUNTS,
  WIDE_AMOUNTS,
  HASHED_BANKS,
  CROSS_BLOCK,
  CROSS_RINGS,
  HEAVY_SHAPES,
  MANY_RINGS;

  /** The size at which the graphs are described. Their odd parts scale with it. */
  public static final int STANDARD_ACCOUNTS = 100_000;

  private static final long TRANSFERS_PER_ACCOUNT = 15;

  /** The number of clusters to ask for at this size. */
  public static int k(int accounts) {
    return Math.max(10, accounts / 1000);
  }

  /**
   * Whether it has planted clusters. Wide amounts drown them: one payment is an account's weight.
   */
  public boolean isPlanted() {
    return this != GEOGRAPHY && this != WIDE_AMOUNTS;
  }

  public Dataset build(int accounts, long seed) {
    if (accounts < 2000) {
      throw new IllegalArgumentException("a hard graph needs 2000 accounts, got " + accounts);
    }
    int k = k(accounts);
    int blockSide = 2 * (int) Math.sqrt(accounts);
    Payments usual = payments(accounts, 1, k, seed);
    return switch (this) {
      case DENSITY_1 -> usual.build();
      case DENSITY_4 -> payments(accounts, 4, k, seed).build();
      case DENSITY_16 -> payments(accounts, 16, k, seed).build();
      case DENSITY_64 -> payments(accounts, 64, k, seed).build();
      case LOPSIDED -> usual.bankShares(9, 1, 1, 1, 1, 1, 1, 1, 1).build();
      case DENSE_BANK -> Oddities.nearlyCompleteBank(eightBanks(usual), blockSide);
      case IDLE_BANK -> eightBanks(usual);
      case RECEIVE_ONLY -> Oddities.receiveOnly(usual, accounts / 5);
      case PROCESSORS -> Oddities.processors(payments(accounts / 8 * 9, 1, k, seed).build(), 3);
      case LEAVES -> Oddities.leaves(payments(accounts / 5, 1, k, seed), accounts / 5 * 4);
      case CHAINS -> Oddities.chains(usual.build(), k / 5, 1000);
      case TINY_COMPONENTS -> Oddities.tinyComponents(usual.build(), accounts / 5);
      case GEOGRAPHY -> Oddities.geography(accounts, TRANSFERS_PER_ACCOUNT * accounts, seed);
      case NESTED -> usual.mixing(0.1).families(5).build();
      case MIXING_40 -> usual.mixing(0.4).build();
      case EQUAL_AMOUNTS -> usual.amounts(Amounts.logNormal(0, Amounts.MEDIAN)).build();
      case WIDE_AMOUNTS -> usual.amounts(Amounts.logUniform(-8, 12)).rings(0).build();
      case HASHED_BANKS -> usual.hashedBanks().build();
      case CROSS_BLOCK -> Oddities.crossBankBlock(usual.build(), blockSide);
      case CROSS_RINGS -> usual.shapes(List.of(CYCLE)).build();
      case HEAVY_SHAPES -> usual.shapes(List.of(CYCLE, CHAIN, FAN_OUT)).build();
      case MANY_RINGS ->
          usual
              .rings(accounts / 500)
              .shapes(List.of(CYCLE, FAN_IN, FAN_OUT, SCATTER_GATHER))
              .build();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static Payments payments(int accounts, int density, int k, long seed) {
    return new Payments(accounts, TRANSFERS_PER_ACCOUNT * density * accounts, k, seed);
  }

  private static Dataset eightBanks(Payments payments) {
    return payments.bankShares(Payments.equalShares(8)).build();
  }
}
