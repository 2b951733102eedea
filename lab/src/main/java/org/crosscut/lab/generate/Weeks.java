package org.crosscut.lab.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Twelve weeks of dated payments, held in memory, into the last three of which money is laundered.
 */
public final class Weeks {
  public static final int DAYS = 84;
  public static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 5);

  private static final String HEADER =
      "from_bank,from_account,to_bank,to_account,amount,booking_date\n";
  private static final int LAUNDERING_DAYS = 20;
  private static final List<RingShape> SHAPES =
      List.of(
          RingShape.CYCLE,
          RingShape.FAN_OUT,
          RingShape.CHAIN,
          RingShape.FAN_IN,
          RingShape.SCATTER_GATHER);

  /** Days count from the first. */
  public record Payment(int payer, int payee, long cents, int day) {}

  /** The accounts of one case of laundering. */
  public record Pattern(RingShape shape, List<Integer> accounts) {}

  private final int[] bankOf;
  private final SplittableRandom random;
  private final List<Payment> payments = new ArrayList<>();

  private Weeks(int[] bankOf, SplittableRandom random) {
    this.bankOf = bankOf;
    this.random = random;
  }

  /** A dataset's transfers, each on any day. Those of its rings are made before the last weeks. */
  public static Weeks of(Dataset dataset) {
    int[] bankOf = IntStream.range(0, dataset.accounts()).map(dataset::bank).toArray();
    Weeks weeks = new Weeks(bankOf, new SplittableRandom(dataset.seed()));
    for (int chunk = 0; chunk < dataset.chunks(); chunk++) {
      dataset.transfers(
          chunk,
          (payer, payee, amount) -> {
            boolean inRing = dataset.rings().containsKey(dataset.clusterOf().applyAsInt(payer));
            weeks.pay(payer, payee, amount, weeks.random.nextInt(inRing ? DAYS / 2 : DAYS));
          });
    }
    return weeks;
  }

  /**
   * Accounts that chose their banks at random, so that most pairs cross banks. Each makes about 45
   * payments: standing orders, habits that it takes up and drops, and one-offs, of which some are
   * passed on or shared out.
   */
  public static Weeks crossing(int accounts, int banks, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Weeks weeks = new Weeks(random.ints(accounts, 0, banks).toArray(), random);
    IntStream.range(0, accounts).forEach(weeks::live);
    return weeks;
  }

  /** The lower an account's number, the more it is paid, and the more it pays. */
  private void live(int account) {
    double standing = Math.pow(accounts() / (account + 10.0), 0.4);
    double usual = 40 * standing * spread(0.7);
    for (int left = (int) (5 * standing * spread(0.5)); left > 0; left--) {
      int payee = popular();
      int every = new int[] {7, 14, 30}[random.nextInt(3)];
      double amount = usual * spread(1.2);
      double wobble = random.nextBoolean() ? 0 : 0.5;
      int end = Math.min(DAYS, random.nextInt(4 * DAYS));
      int start = Math.max(random.nextInt(every), random.nextInt(-3 * DAYS, DAYS));
      for (int day = start; day < end; day += every)
        pay(account, payee, amount * spread(wobble), day);
    }
    for (int left = (int) (5 * standing * spread(0.7)); left > 0; left--) {
      oneOff(account, usual * spread(1.4), random.nextInt(DAYS));
    }
  }

  private void oneOff(int payer, double amount, int day) {
    if (day >= DAYS) return;
    int payee = popular();
    pay(payer, payee, amount, day);
    int shares = random.nextInt(30) > 0 ? 0 : Math.max(1, random.nextInt(-5, 6));
    for (int share = 0; share < shares; share++) {
      oneOff(payee, amount / shares * random.nextDouble(0.6, 1), day + random.nextInt(7));
    }
  }

  private int popular() {
    return (int) (accounts() * Math.pow(random.nextDouble(), 4));
  }

  private double spread(double sigma) {
    return Math.exp(sigma * random.nextGaussian());
  }

  /** Plants so many patterns on accounts drawn at random. A hop is about the amount. */
  public List<Pattern> launder(int patterns, double amount) {
    PrimitiveIterator.OfInt free = random.split().ints(0, accounts()).distinct().iterator();
    List<Pattern> planted = new ArrayList<>();
    for (int number = 0; number < patterns; number++) {
      RingShape shape = SHAPES.get(number % SHAPES.size());
      List<Integer> members = Stream.generate(free::nextInt).limit(random.nextInt(5, 11)).toList();
      Map<List<Integer>, Double> hops = new LinkedHashMap<>();
      shape.pay(
          members.stream().mapToInt(Integer::intValue).toArray(),
          amount / 2.5 * spread(0.6),
          random,
          (payer, payee, part) -> hops.merge(List.of(payer, payee), part, Double::sum));
      int span = random.nextInt(2, 15);
      int first = DAYS - span - random.nextInt(LAUNDERING_DAYS - span);
      int done = 0;
      for (Map.Entry<List<Integer>, Double> hop : hops.entrySet()) {
        pay(
            hop.getKey().getFirst(),
            hop.getKey().getLast(),
            hop.getValue(),
            first + span * done++ / hops.size());
      }
      planted.add(new Pattern(shape, members));
    }
    return planted;
  }

  public void pay(int payer, int payee, double amount, int day) {
    if (payer != payee) payments.add(new Payment(payer, payee, Math.round(100 * amount), day));
  }

  public int accounts() {
    return bankOf.length;
  }

  public int bank(int account) {
    return bankOf[account];
  }

  public List<Payment> payments() {
    return Collections.unmodifiableList(payments);
  }

  /** What the bank sees of some payments, mirrors included, under a header. */
  public byte[] csv(int bank, List<Payment> some) {
    StringBuilder rows = new StringBuilder(HEADER);
    for (Payment payment : some) {
      if (bank(payment.payer) != bank && bank(payment.payee) != bank) continue;
      for (int account : new int[] {payment.payer, payment.payee}) {
        rows.append("bank")
            .append(bank(account))
            .append(',')
            .append(Dataset.accountName(account))
            .append(',');
      }
      rows.append(BigDecimal.valueOf(payment.cents, 2))
          .append(',')
          .append(FIRST_DAY.plusDays(payment.day))
          .append('\n');
    }
    return rows.toString().getBytes(UTF_8);
  }

  /** The same as bodies for {@code POST /v1/transfers}. */
  public Stream<byte[]> batches(int bank, List<Payment> some) {
    return some.stream()
        .filter(payment -> bank(payment.payer) == bank || bank(payment.payee) == bank)
        .gather(Gatherers.windowFixed(Dataset.DRAWS_PER_CHUNK))
        .map(batch -> csv(bank, batch));
  }
}
