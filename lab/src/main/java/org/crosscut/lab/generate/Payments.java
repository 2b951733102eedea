package org.crosscut.lab.generate;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.base.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Builds a payments graph with k planted clusters: communities that sit mostly at one bank, with
 * heavy-tailed activity and amounts, and small rings that move large sums across banks. The same
 * seed gives the same accounts and clusters, whatever the number of transfers or the night.
 */
public final class Payments {
  /** Of the transfers that leave their community, the share that stays with its home bank. */
  private static final double SAME_BANK_SHARE = 0.6;

  /** The same, in a scattered graph. */
  private static final double SCATTERED_SAME_BANK_SHARE = 0.75;

  /** With families, the share of a community's own transfers that goes to the wider family. */
  private static final double FAMILY_SHARE = 0.25;

  /** Payments to processors for each ordinary one: at full size, 750,000 to each of 36. */
  private static final double PROCESSED_SHARE = 0.0045;

  /** Payments to merchants for each ordinary one, and as many within the busy pairs. */
  private static final double BUSY_SHARE = 0.02;

  private static final int MOST_BANKS = 256;

  final int accounts;
  private final int k;
  private final long seed;
  private int banks = 9;
  private @Nullable Integer rings;
  private double mixing = 0.2;
  private Amounts amounts = Amounts.USUAL;
  private double awayShare = 0.05;
  private int processorsABank;
  private int night;
  private int familySize = 1;
  private boolean scattered;
  private boolean month;
  private Market market = Market.TIDY;

  final long transfers;
  List<RingShape> shapes = List.of(RingShape.WEB);
  double[] bankShares = equalShares(banks);

  /** A tenth of the k clusters are rings. */
  public Payments(int accounts, long transfers, int k, long seed) {
    require(k >= 1 && k <= accounts, "k must be from 1 to the number of accounts, got " + k);
    require(transfers >= 0, "the number of transfers cannot be " + transfers);
    this.accounts = accounts;
    this.transfers = transfers;
    this.k = k;
    this.seed = seed;
  }

  public Payments banks(int count) {
    require(
        count >= 1 && count <= MOST_BANKS,
        "there must be 1 to " + MOST_BANKS + " banks, got " + count);
    banks = count;
    return bankShares(equalShares(count));
  }

  /** Sets the number of rings. The communities stay as they are, so k no longer counts both. */
  public Payments rings(int count) {
    require(count >= 0, "the number of rings cannot be " + count);
    rings = count;
    return this;
  }

  /** The shapes that the rings take in turn. */
  public Payments shapes(List<RingShape> inTurn) {
    require(!inTurn.isEmpty(), "rings need at least one shape");
    shapes = List.copyOf(inTurn);
    return this;
  }

  /** The share of transfers that leave their community. */
  public Payments mixing(double share) {
    require(share >= 0 && share <= 1, "mixing must be from 0 to 1, got " + share);
    mixing = share;
    return this;
  }

  public Payments amounts(Amounts distribution) {
    amounts = distribution;
    return this;
  }

  /** Another night's transfers among the same accounts. The first night is 0. */
  public Payments night(int number) {
    night = number;
    return this;
  }

  /** The share of a community's accounts that are not at its home bank. */
  public Payments away(double share) {
    awayShare = share;
    return this;
  }

  /** Gives each bank accounts that belong to no cluster, and that any of its customers may pay. */
  public Payments processors(int countABank) {
    require(countABank >= 0, "the number of processors cannot be " + countABank);
    processorsABank = countABank;
    return this;
  }

  /** Gives the first bank this share of the communities, and leaves the rest to the others. */
  public Payments firstBank(double share) {
    require(share > 0 && share < 1 && banks > 1, "a bank's share must be between 0 and 1");
    double[] shares = bankShares.clone();
    shares[0] = Arrays.stream(shares).skip(1).sum() * share / (1 - share);
    return bankShares(shares);
  }

  /** The first banks' shares of the communities. Any banks after those have no accounts. */
  Payments bankShares(double... shares) {
    bankShares = shares;
    return this;
  }

  /** Nests communities in families of this many. */
  public Payments families(int size) {
    require(size >= 1, "a family has at least one community, got " + size);
    familySize = size;
    return this;
  }

  /**
   * Spreads each community over three banks, with a milder tail of activity and amounts. Transfers
   * that leave a community join any two accounts, so quiet ones have many pairs at other banks, and
   * a fifth of the payments to processors go to another bank's.
   */
  public Payments scattered() {
    scattered = true;
    return amounts(Amounts.logNormal(1.3, Double.POSITIVE_INFINITY));
  }

  /** The shape of a {@link Month}, in place of a market. Comes after {@link #banks}. */
  public Payments month() {
    month = true;
    return scattered().market(Month.MARKET);
  }

  /** Deals accounts to banks at random. */
  Payments hashedBanks() {
    return market(new Market(0, 1, 0, 0, 0));
  }

  /** Comes after {@link #banks}. */
  public Payments market(Market uneven) {
    market = uneven;
    if (uneven.zipf() > 0) {
      Arrays.setAll(bankShares, bank -> StrictMath.pow(bank + 1, -uneven.zipf()));
    }
    return this;
  }

  public Dataset build() {
    Communities communities = communities();
    int merchants = month ? Month.MERCHANTS : market.merchants();
    byte[] bankOf = communities.banks(awayShare, banks * processorsABank + merchants);
    chooseFreely(bankOf);
    Flow ordinary =
        new Flow(
            transfers,
            month
                ? monthly(communities, bankOf)
                : (_, random, sink) -> pay(communities, random, random, sink));
    Dataset base =
        new Dataset(
            banks, bankOf, communities::of, Map.of(), List.of(ordinary), Hashing.mix(seed, night));
    Dataset withRings = Rings.plant(base, communities, this, new SplittableRandom(~seed));
    Dataset all = processorsABank == 0 ? withRings : withProcessors(withRings, communities);
    all = market.merchants() == 0 ? all : withMerchants(all, communities);
    all = market.busyPairs() == 0 ? all : withBusyPairs(all, communities);
    return all.withTurnover(night * market.churn());
  }

  private void chooseFreely(byte[] bankOf) {
    double[] upTo = bankShares.clone();
    Arrays.setAll(upTo, bank -> upTo[bank] + (bank == 0 ? 0 : upTo[bank - 1]));
    boolean areEqual = Arrays.stream(bankShares).distinct().count() == 1;
    for (int account = 0; market.freeChoice() > 0 && account < accounts; account++) {
      if (Hashing.unit(Hashing.mix(seed, account, 3)) < market.freeChoice()) {
        long draw = Hashing.mix(seed, account, 2);
        int found =
            areEqual
                ? Math.floorMod(draw, upTo.length)
                : Arrays.binarySearch(upTo, Hashing.unit(draw) * upTo[upTo.length - 1]);
        bankOf[account] = (byte) (found < 0 ? -found - 1 : found);
      }
    }
  }

  /** The merchants go to the banks in turn, and the first ones are paid most. */
  private Dataset withMerchants(Dataset base, Communities communities) {
    int count = market.merchants();
    int first = base.accounts() - count;
    for (int index = 0; index < count; index++)
      base.bankOf()[first + index] = (byte) (index % banks);
    return base.withFlow(
        Math.round(BUSY_SHARE * transfers),
        (_, random, sink) -> payMerchant(communities, first, count, random, sink));
  }

  private Flow.Rule monthly(Communities communities, byte[] bankOf) {
    int first = bankOf.length - Month.MERCHANTS;
    Arrays.fill(bankOf, first, bankOf.length, (byte) (banks - 1));
    return Month.rule(
        (ends, amount, sink) -> pay(communities, ends, amount, sink),
        (_, random, sink) -> payMerchant(communities, first, Month.MERCHANTS, random, sink),
        accounts,
        seed);
  }

  private void payMerchant(
      Communities communities, int first, int count, SplittableRandom random, Flow.Sink sink) {
    double draw = random.nextDouble();
    int payer = communities.member(communities.any(random), random);
    sink.transfer(payer, first + (int) (draw * draw * count), amounts.draw(random));
  }

  /** Each pair lies in one community, and moves a cent at a time so as not to outweigh it. */
  private Dataset withBusyPairs(Dataset base, Communities communities) {
    return base.withFlow(
        Math.round(BUSY_SHARE * transfers),
        (_, random, sink) -> {
          SplittableRandom pair =
              new SplittableRandom(Hashing.mix(seed, random.nextInt(market.busyPairs()), 4));
          int community = communities.any(pair);
          int[] ends = {communities.member(community, pair), communities.member(community, pair)};
          int payer = random.nextInt(2);
          sink.transfer(ends[payer], ends[1 - payer], 0.01);
        });
  }

  private Dataset withProcessors(Dataset base, Communities communities) {
    for (int index = 0; index < banks * processorsABank; index++) {
      base.bankOf()[accounts + index] = (byte) (index / processorsABank);
    }
    return base.withFlow(
        Math.round(PROCESSED_SHARE * transfers),
        (_, random, sink) -> {
          int payer = communities.anyAccount(random);
          boolean isAnywhere = scattered && random.nextDouble() > SCATTERED_SAME_BANK_SHARE;
          int bank = isAnywhere ? random.nextInt(banks) : base.bank(payer);
          int index = bank * processorsABank + random.nextInt(processorsABank);
          sink.transfer(payer, accounts + index, amounts.draw(random));
        });
  }

  Communities communities() {
    return new Communities(accounts, k - k / 10, bankShares, seed, scattered);
  }

  int ringCount() {
    return rings == null ? k / 10 : rings;
  }

  static double[] equalShares(int count) {
    double[] shares = new double[count];
    Arrays.fill(shares, 1);
    return shares;
  }

  private void pay(
      Communities communities, SplittableRandom random, SplittableRandom amount, Flow.Sink sink) {
    int from = communities.any(random);
    int to = from;
    double kind = random.nextDouble();
    if (scattered && kind < mixing) {
      int payer = communities.anyAccount(random);
      int payee =
          kind < mixing * SCATTERED_SAME_BANK_SHARE
              ? communities.anyAccountBeside(payer, awayShare, random)
              : communities.anyAccount(random);
      sink.transfer(payer, payee, amounts.draw(amount));
      return;
    }
    if (kind < mixing * SAME_BANK_SHARE) {
      to = communities.atSameBank(from, random);
    } else if (kind < mixing) {
      to = communities.any(random);
    } else if (familySize > 1 && random.nextDouble() < FAMILY_SHARE) {
      to = communities.inSameFamily(from, familySize, random);
    }
    double payer = communities.draw(from, random);
    double payee = communities.draw(to, random);
    if (market.freeChoice() > 0
        || communities.mayConcern(sink, from, payer, awayShare)
        || communities.mayConcern(sink, to, payee, awayShare)) {
      sink.transfer(
          communities.member(from, payer), communities.member(to, payee), amounts.draw(amount));
    } else {
      amounts.skip(amount);
      sink.pass();
    }
  }

  static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
