package org.crosscut.spectral.sparsify;

import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.EdgeList;

/** Graphs on which some shortcut in estimating resistances fails, small enough to check exactly. */
public enum HardCase {
  COMMUNITIES,
  EQUAL_AMOUNTS,
  BANKS_BY_HASH,
  TWENTY_ORDERS_OF_MAGNITUDE,
  BLOCK_OF_CROSS_BANK_EDGES,
  HEAVY_CROSS_BANK_RINGS,
  DISCONNECTED_BANKS,
  CHAINS_WITH_LIGHT_SHORTCUTS,
  STARS,
  WEAKLY_JOINED_GROUPS;

  static final int ACCOUNTS = 480;
  private static final int BANKS = 4;
  private static final int A_BANK = ACCOUNTS / BANKS;

  public Banks build(long seed) {
    Random random = new Random(seed);
    EdgeList edges = new EdgeList();
    DoubleSupplier amount = amounts(random);
    IntUnaryOperator anyone = v -> random.nextInt(ACCOUNTS);
    switch (this) {
      case BLOCK_OF_CROSS_BANK_EDGES ->
          pay(edges, 60, v -> (v / A_BANK ^ 1) * A_BANK + random.nextInt(A_BANK), amount);
      case CHAINS_WITH_LIGHT_SHORTCUTS -> {
        pay(edges, 1, v -> v % A_BANK == 0 ? v : v - 1, () -> 1);
        pay(edges, 10, anyone, () -> 1e-4 * amount.getAsDouble());
      }
      case STARS -> {
        pay(edges, 6, v -> random.nextInt(BANKS) * A_BANK, amount);
        pay(edges, 1, anyone, amount);
      }
      case DISCONNECTED_BANKS -> pay(edges, 40, sameGroup(random, 40, A_BANK / 6), amount);
      case WEAKLY_JOINED_GROUPS -> {
        pay(edges, 30, sameGroup(random, 30, 0), amount);
        pay(edges, 10, anyone, () -> 1e-7 * amount.getAsDouble());
      }
      default -> {
        pay(edges, 40, sameGroup(random, 60, 0), amount);
        pay(edges, 10, anyone, amount);
      }
    }
    if (this == HEAVY_CROSS_BANK_RINGS) {
      pay(edges, 1, v -> v % 10 == 0 ? (v + A_BANK) % ACCOUNTS : v, () -> 1e5);
    }
    return new Banks(
        ACCOUNTS, edges, this == BANKS_BY_HASH ? v -> random.nextInt(9) : v -> v / A_BANK);
  }

  private DoubleSupplier amounts(Random random) {
    return switch (this) {
      case EQUAL_AMOUNTS -> () -> 1;
      case TWENTY_ORDERS_OF_MAGNITUDE -> () -> Math.pow(10, random.nextDouble(-10, 10));
      default -> () -> Math.exp(1.5 * random.nextGaussian());
    };
  }

  /** Groups of consecutive accounts, shifted so that some may straddle two banks. */
  private static IntUnaryOperator sameGroup(Random random, int size, int shift) {
    return v -> ((v + shift) / size * size + random.nextInt(size) - shift + ACCOUNTS) % ACCOUNTS;
  }

  private static void pay(
      EdgeList edges, int times, IntUnaryOperator payee, DoubleSupplier amount) {
    for (int i = 0; i < times * ACCOUNTS; i++) {
      int from = i % ACCOUNTS;
      int to = payee.applyAsInt(from);
      if (from != to) {
        edges.add(from, to, (float) amount.getAsDouble());
      }
    }
  }
}
