package org.crosscut.lab.generate;

import static org.crosscut.lab.generate.Dataset.UNPLANTED;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.base.Hashing;

/**
 * Plain communities at three banks, in which every account is as active as any other. Each
 * parameter turns up one thing that has misled the solver, so a search can walk towards the worst.
 *
 * @param firstSize the accounts of the first town, which may be the majority
 * @param size the accounts of each other town
 * @param payments that each account makes
 * @param leaving the share of them that go to any account at all
 * @param spread the deviation of the logarithm of the amounts
 */
public record Towns(
    int towns, int firstSize, int size, int payments, double leaving, double spread) {
  private static final int BANKS = 3;

  /** Towns of one size. */
  public Towns(int towns, int size, int payments, double leaving, double spread) {
    this(towns, size, size, payments, leaving, spread);
  }

  public int accounts() {
    return firstSize + (towns - 1) * size;
  }

  public Dataset build(long seed) {
    return empty(seed)
        .withAccounts(accounts(), account -> account % BANKS, this::townOf)
        .withFlow(
            (long) payments * accounts(),
            (index, random, sink) -> {
              int payer = (int) (index / payments);
              sink.transfer(payer, payee(townOf(payer), random), amount(spread, random));
            });
  }

  /**
   * Adds chains that each pass nearly one amount from a random account to another.
   *
   * @param longest each has from half of this many accounts to all of them
   * @param spread the deviation of the logarithm of the chains' amounts
   */
  public static Dataset withChains(Dataset base, int chains, int longest, double spread) {
    int first = base.accounts();
    return base.withAccounts(chains * longest, index -> index % BANKS, _ -> UNPLANTED)
        .withFlow(
            chains,
            (chain, random, sink) -> {
              double amount = amount(spread, random);
              int last = random.nextInt(first);
              for (int link = random.nextInt(longest / 2 + 1); link < longest; link++) {
                int next = first + (int) chain * longest + link;
                double fee = spread > 0 ? random.nextDouble(0.1) : 0;
                sink.transfer(last, next, Amounts.toCents(amount * (1 - fee)));
                last = next;
              }
              sink.transfer(last, random.nextInt(first), amount);
            });
  }

  /**
   * Towns whose accounts pay only shops: their own town's, or with the share {@code national} one
   * of a few merchants that serve every town.
   */
  public Dataset shopping(int shopsATown, int merchants, double national, long seed) {
    int customers = accounts();
    int shops = towns * shopsATown;
    return empty(seed)
        .withAccounts(customers, account -> account % BANKS, this::townOf)
        .withAccounts(shops, shop -> shop % BANKS, shop -> shop / shopsATown)
        .withAccounts(merchants, merchant -> merchant % BANKS, _ -> UNPLANTED)
        .withFlow(
            (long) payments * customers,
            (index, random, sink) -> {
              int payer = (int) (index / payments);
              int shop =
                  random.nextDouble() < national
                      ? shops + random.nextInt(merchants)
                      : townOf(payee(townOf(payer), random)) * shopsATown
                          + random.nextInt(shopsATown);
              sink.transfer(payer, customers + shop, amount(spread, random));
            });
  }

  /** Cliques in a circle, with one payment from each to the next. All amounts are equal. */
  public static Dataset circleOfCliques(int cliques, int size) {
    int accounts = cliques * size;
    return empty(0)
        .withAccounts(accounts, account -> account % BANKS, account -> account / size)
        .withFlow(
            accounts,
            (index, _, sink) -> {
              int account = (int) index;
              for (int other = account - account % size; other < account; other++) {
                sink.transfer(other, account, 1);
              }
              if (account % size == size - 1) {
                sink.transfer(account, (account + 1) % accounts, 1);
              }
            });
  }

  /** A square grid in which each account pays the next in its row and in its column. */
  public static Dataset grid(int side) {
    return empty(0)
        .withAccounts(side * side, at -> at / side * BANKS / side, _ -> UNPLANTED)
        .withFlow(
            (long) side * side,
            (index, _, sink) -> {
              int at = (int) index;
              if (at % side + 1 < side) {
                sink.transfer(at, at + 1, 1);
              }
              if (at / side + 1 < side) {
                sink.transfer(at, at + side, 1);
              }
            });
  }

  private static Dataset empty(long seed) {
    return new Dataset(
        BANKS, new byte[0], _ -> UNPLANTED, Map.of(), List.of(), Hashing.mix(seed, 0));
  }

  private int townOf(int account) {
    return account < firstSize ? 0 : 1 + (account - firstSize) / size;
  }

  private int payee(int town, SplittableRandom random) {
    if (random.nextDouble() < leaving) {
      return random.nextInt(accounts());
    }
    return town == 0
        ? random.nextInt(firstSize)
        : firstSize + (town - 1) * size + random.nextInt(size);
  }

  private static double amount(double spread, SplittableRandom random) {
    return Amounts.logNormal(spread, Double.POSITIVE_INFINITY).draw(random);
  }
}
