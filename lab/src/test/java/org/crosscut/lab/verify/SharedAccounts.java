package org.crosscut.lab.verify;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Flow;

/**
 * A graph in which several banks have pairs at the same accounts. Payers pay some accounts of their
 * neighbourhood, and some anywhere. Where a kind has two sides, even accounts are the first.
 *
 * @param spread of the amounts' logarithms
 */
record SharedAccounts(
    Kind kind,
    int accounts,
    int banks,
    int neighbourhood,
    int nearPayments,
    double nearAmount,
    int farPayments,
    double farAmount,
    double spread) {
  enum Kind {
    /** Customers of the other banks pay the shops of the first. */
    SHOPS,
    /** The same, but the far payments are among the shops. */
    TRADING_SHOPS,
    /** Two sides, at different banks, pay each other. */
    BIPARTITE,
    /** Accounts are at any bank, and no bank pays a later one. */
    ONE_WAY,
    /** Accounts are at any bank. */
    SCATTERED,
    /** A few accounts get most far payments, and the first banks have most accounts. */
    SKEWED,
    /** Neighbourhoods span the banks, and the far payments are very light. */
    WEAKLY_ATTACHED
  }

  static SharedAccounts draw(Kind kind, int accounts, SplittableRandom random) {
    double lightness =
        kind == Kind.WEAKLY_ATTACHED ? random.nextDouble(2, 5) : random.nextDouble(2);
    return new SharedAccounts(
        kind,
        accounts,
        random.nextInt(2, random.nextBoolean() ? 5 : 17),
        2 * (int) Math.pow(2, random.nextDouble(1, 7)),
        random.nextInt(1, 25),
        roundedMost(1e5, random),
        random.nextInt(1, 60),
        roundedMost(Math.pow(10, 5 - lightness), random),
        new double[] {0, 0, 0.5, 1, 1, 2}[random.nextInt(6)]);
  }

  /** An amount near this one that the weights' code moves as far as any, up or down. */
  private static double roundedMost(double amount, SplittableRandom random) {
    return WeightCode.round((float) amount) * (random.nextBoolean() ? 1.088 : 1 / 1.088);
  }

  Dataset build(long seed) {
    byte[] bank = new byte[accounts];
    for (int account = 0; account < accounts; account++) {
      bank[account] = (byte) bankOf(account, Hashing.unit(Hashing.mix(seed, account)));
    }
    List<Flow> flows = List.of(payments(bank, true), payments(bank, false));
    return new Dataset(banks, bank, _ -> Dataset.UNPLANTED, Map.of(), flows, seed);
  }

  private int bankOf(int account, double unit) {
    int half = banks / 2;
    return switch (kind) {
      case SHOPS, TRADING_SHOPS -> account % 2 == 1 ? 0 : 1 + (int) (unit * (banks - 1));
      case BIPARTITE ->
          account % 2 == 1 ? (int) (unit * half) : half + (int) (unit * (banks - half));
      case SKEWED -> (int) (unit * unit * banks);
      case ONE_WAY, SCATTERED, WEAKLY_ATTACHED -> (int) (unit * banks);
    };
  }

  private Flow payments(byte[] bank, boolean areNear) {
    int stride = kind == Kind.SHOPS || kind == Kind.TRADING_SHOPS ? 2 : 1;
    int side = kind == Kind.TRADING_SHOPS && !areNear ? 1 : 0;
    return new Flow(
        (long) (areNear ? nearPayments : farPayments) * accounts / stride,
        (index, random, sink) -> {
          int payer = (int) (index * stride % accounts) + side;
          int payee = payee(payer, areNear, random);
          double amount =
              (areNear ? nearAmount : farAmount) * StrictMath.exp(spread * random.nextGaussian());
          boolean turns = kind == Kind.ONE_WAY && bank[payer] < bank[payee];
          sink.transfer(turns ? payee : payer, turns ? payer : payee, amount);
        });
  }

  private int payee(int payer, boolean isNear, SplittableRandom random) {
    int first = isNear ? payer - payer % neighbourhood : 0;
    int choices = isNear ? Math.min(neighbourhood, accounts - first) : accounts;
    double skew = kind == Kind.SKEWED && !isNear ? 4 : 1;
    int any = first + (int) (choices * StrictMath.pow(random.nextDouble(), skew));
    return switch (kind) {
      case SHOPS, TRADING_SHOPS -> any | 1;
      case BIPARTITE -> (any & ~1) | (~payer & 1);
      case ONE_WAY, SCATTERED, SKEWED, WEAKLY_ATTACHED -> any;
    };
  }
}
