package org.crosscut.lab.groups;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Refusal;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Flow;

/**
 * Accounts in lawful groups, inside districts, inside clusters. Each also pays about ten others.
 * Schemes are then laid over accounts that go on as before: half within one cluster, and half
 * anywhere.
 */
public final class Society {
  private static final int BANKS = 9;
  private static final int ACCOUNTS_A_DISTRICT = 2000;
  private static final int ACCOUNTS_A_SCHEME = 1000;
  private static final int OUTSIDE_PAYEES = 10;
  private static final int ACCOUNTS_A_SHOP = 400;
  private static final double USUAL_AMOUNT = 100;

  /** A scheme adds so many times its accounts' ordinary money. */
  private static final double EXCESS = 3;

  /** {@code kind} is a {@link Kind} or a {@link Scheme}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Planted(Enum<?> kind, int[] accounts) {
    public boolean isScheme() {
      return kind instanceof Scheme;
    }
  }

  private final int clusters;
  private final SplittableRandom random;
  private final byte[] bank;
  private final double[] money;
  private final List<Planted> planted = new ArrayList<>();
  private final Payments payments = new Payments();

  /**
   * @param spanning the share of lawful groups that are at several banks
   */
  private Society(int accounts, int clusters, double spanning, long seed) {
    this.clusters = clusters;
    random = new SplittableRandom(seed);
    bank = new byte[accounts];
    money = new double[accounts];
    for (int first = 0; first < accounts; ) {
      Kind kind = Kind.draw(random);
      int end = Math.min(accounts, first + kind.size(random));
      planted.add(new Planted(kind, IntStream.range(first, end).toArray()));
      boolean spans = random.nextDouble() < spanning;
      for (int home = clusterOf(first) % BANKS; first < end; first++) {
        bank[first] = (byte) (spans && random.nextDouble() < 0.8 ? random.nextInt(BANKS) : home);
      }
    }
    payLawfully();
    BitSet used = new BitSet();
    for (int i = 0; i < accounts / ACCOUNTS_A_SCHEME; i++) {
      plant(Scheme.values()[i / 2 % Scheme.values().length], i % 2 == 0, used);
    }
  }

  /** About 85% of its pairs cross banks, or else 15%. */
  public static Society of(int accounts, int clusters, boolean mostlyCrossing, long seed) {
    if (accounts < ACCOUNTS_A_SCHEME * clusters) {
      throw new Refusal("each cluster needs %d accounts, so lower k".formatted(ACCOUNTS_A_SCHEME));
    }
    return new Society(accounts, clusters, mostlyCrossing ? 1 : 0.055, seed);
  }

  /** A factor whose logarithm has this deviation, and whose mean is 1. */
  static double noise(SplittableRandom random, double deviation) {
    return Math.exp(deviation * (random.nextGaussian() - deviation / 2));
  }

  private int clusterOf(int account) {
    return (int) ((long) account * clusters / bank.length);
  }

  private int inClusterOf(int account) {
    return (int) ((clusterOf(account) + random.nextDouble()) * bank.length / clusters);
  }

  private int partnerOf(int account) {
    double kind = random.nextDouble();
    if (kind < 0.4) {
      return Math.min(
          bank.length - 1,
          account - account % ACCOUNTS_A_DISTRICT + random.nextInt(ACCOUNTS_A_DISTRICT));
    }
    if (kind < 0.75) return inClusterOf(account);
    return kind < 0.9
        ? inClusterOf(account) / ACCOUNTS_A_SHOP * ACCOUNTS_A_SHOP
        : random.nextInt(bank.length);
  }

  private void payLawfully() {
    double[] wealth = new double[bank.length];
    for (Planted group : planted) {
      double common = noise(random, 0.6) * (group.kind == Kind.SUPPLY_CHAIN ? 4 : 1);
      for (int account : group.accounts) wealth[account] = common * noise(random, 0.3);
    }
    for (int payer = 0; payer < bank.length; payer++) {
      for (long left = Math.round(OUTSIDE_PAYEES * noise(random, 0.5)); left > 0; left--) {
        int payee = partnerOf(payer);
        pay(
            payer,
            payee,
            USUAL_AMOUNT * Math.sqrt(wealth[payer] * wealth[payee]) * noise(random, 1));
      }
    }
    double[] outside = money.clone();
    for (Planted group : planted) {
      Kind kind = (Kind) group.kind;
      Payments inner = new Payments();
      kind.pay(group.accounts.length, random, inner);
      double kept = kind.kept(random);
      double usual =
          Arrays.stream(group.accounts)
              .mapToDouble(account -> outside[account])
              .sorted()
              .toArray()[group.accounts.length / 2];
      double moved = usual * group.accounts.length * kept / (1 - kept) / (kind.hasCentre() ? 1 : 2);
      lay(inner, group.accounts, moved);
      if (kind.hasCentre()) trade(group.accounts, moved, kind == Kind.FIRM);
    }
  }

  /** A firm earns its payroll, and a club or landlord spends most of its income. */
  private void trade(int[] group, double moved, boolean earns) {
    for (int i = 0; i < 2 * group.length; i++) {
      int other = partnerOf(group[0]);
      double amount = moved * random.nextDouble(0.4, 1.4) / (2 * group.length);
      pay(earns ? other : group[0], earns ? group[0] : other, amount);
    }
  }

  private void plant(Scheme scheme, boolean isLocal, BitSet used) {
    int anchor = random.nextInt(bank.length);
    int[] accounts = new int[5 + (int) (26 * Math.pow(random.nextDouble(), 2))];
    for (int i = 0, tries = 0; i < accounts.length; tries++) {
      int account = isLocal ? inClusterOf(anchor) : random.nextInt(bank.length);
      boolean wantsOtherBank = i > 0 && bank[account] == bank[accounts[i - 1]] && tries % 32 > 0;
      if (used.get(account) || account % ACCOUNTS_A_SHOP == 0 || wantsOtherBank) continue;
      used.set(account);
      accounts[i++] = account;
    }
    Payments inner = new Payments();
    scheme.pay(
        accounts.length,
        random,
        (payer, payee, amount) -> inner.transfer(payer, payee, amount * noise(random, 0.2)));
    lay(
        inner,
        accounts,
        EXCESS * Arrays.stream(accounts).mapToDouble(account -> money[account]).sum() / 2);
    planted.add(new Planted(scheme, accounts));
  }

  /** Makes the payments between places in a group, so that they add up to {@code moved}. */
  private void lay(Payments inner, int[] accounts, double moved) {
    double scale = moved / inner.amounts.doubleStream().sum();
    for (int i = 0; i < inner.amounts.size(); i++) {
      pay(
          accounts[inner.payers.getInt(i)],
          accounts[inner.payees.getInt(i)],
          scale * inner.amounts.getDouble(i));
    }
  }

  private void pay(int payer, int payee, double amount) {
    if (payer == payee) return;
    payments.transfer(payer, payee, Math.max(0.01, amount));
    money[payer] += amount;
    money[payee] += amount;
  }

  public List<Planted> planted() {
    return planted;
  }

  public Dataset dataset() {
    Flow.Rule rule =
        (draw, _, sink) -> {
          int i = (int) draw;
          sink.transfer(
              payments.payers.getInt(i), payments.payees.getInt(i), payments.amounts.getDouble(i));
        };
    return new Dataset(
        BANKS,
        bank,
        this::clusterOf,
        Map.of(),
        List.of(new Flow(payments.amounts.size(), rule)),
        0);
  }

  private static final class Payments implements Flow.Sink {
    final IntArrayList payers = new IntArrayList();
    final IntArrayList payees = new IntArrayList();
    final DoubleArrayList amounts = new DoubleArrayList();

    @Override
    public void transfer(int payer, int payee, double amount) {
      if (payer == payee) return;
      payers.add(payer);
      payees.add(payee);
      amounts.add(amount);
    }
  }
}
