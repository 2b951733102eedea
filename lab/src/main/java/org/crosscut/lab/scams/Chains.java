package org.crosscut.lab.scams;

import static org.crosscut.lab.scams.Scams.DAY;
import static org.crosscut.lab.scams.Scams.FIRST_SCAM;
import static org.crosscut.lab.scams.Scams.HOUR;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.lab.scams.Scams.Row;
import org.crosscut.lab.scams.Scams.Scam;

/**
 * Plants scams among {@link Everyday} payments. Seven mules in ten are people who go on with their
 * own payments. A chain ends after two to six hops, or at a small sum: half of the time at a
 * merchant, and otherwise in cash, which leaves no row.
 */
final class Chains {
  private static final int MOST_HOPS = 6;
  private static final int LEAST_PASSED_ON = 300;
  private static final int GANG = 12;

  private final Everyday traffic;
  private final SplittableRandom random;
  private final List<Row> honest;
  private final int[][] gangs;

  Chains(Everyday traffic, int each, SplittableRandom random) {
    this.traffic = traffic;
    this.random = random;
    honest =
        traffic.rows.stream()
            .filter(row -> row.second() >= FIRST_SCAM && row.second() < FIRST_SCAM + 2 * DAY)
            .filter(row -> row.cents() >= 50_000 && !traffic.isMerchant(row.payee()))
            .toList();
    gangs = new int[1 + each / 2][];
    Arrays.setAll(gangs, _ -> IntStream.generate(this::anyMule).distinct().limit(GANG).toArray());
    for (int[] gang : gangs) {
      for (int earlier = 0; earlier < 6; earlier++) {
        var _ = new Chain(Shape.REUSED, gang).begin(random.nextDouble(FIRST_SCAM));
      }
    }
  }

  Scam plant(Shape shape) {
    if (shape == Shape.FALSE_REPORT) {
      return new Scam(shape, honest.get(random.nextInt(honest.size())), Set.of(), Set.of());
    }
    double second = FIRST_SCAM + random.nextInt(2) * DAY + random.nextDouble(7 * HOUR, 22 * HOUR);
    return new Chain(shape, gangs[random.nextInt(gangs.length)]).begin(second);
  }

  private int anyMule() {
    return random.nextInt(10) < 3 ? traffic.dormant(random) : traffic.person(random);
  }

  private double logNormal(double median, double sigma) {
    return Everyday.logNormal(random, median, sigma);
  }

  private final class Chain {
    final Shape shape;
    final int[] gang;
    final int hops = random.nextInt(2, MOST_HOPS + 1);

    /** Each crew has its own pace, and its own cut. */
    final double pace;

    final double mostKept = random.nextDouble(0.02, 0.15);
    final Set<Integer> mules = new HashSet<>();
    final Set<Integer> exits = new HashSet<>();

    Chain(Shape shape, int[] gang) {
      this.shape = shape;
      this.gang = gang;
      pace = shape.isQuick() ? logNormal(0.5 * HOUR, 1) : logNormal(20 * HOUR, 0.3);
    }

    Scam begin(double second) {
      double amount = 500 + logNormal(4000, 1);
      if (random.nextBoolean()) amount = 50 * Math.round(amount / 50);
      int first = next(-1, 0);
      int victim;
      do victim = traffic.person(random);
      while (victim == first);
      Row reported = traffic.pay(victim, first, second, amount);
      spread(first, second, amount, 0);
      mules.remove(first);
      return new Scam(shape, reported, mules, exits);
    }

    int next(int payer, int hop) {
      int mule =
          switch (shape) {
            case REUSED -> gang[2 * Math.min(hop, GANG / 2 - 1) + random.nextInt(2)];
            case FRONT -> random.nextInt(3) == 0 ? traffic.business(random) : anyMule();
            default -> anyMule();
          };
      return mule == payer ? next(payer, 0) : mule;
    }

    double delay() {
      return 20 + logNormal(pace, 1.1);
    }

    void pay(int payer, int payee, double second, double amount) {
      if (traffic.pay(payer, payee, second, amount).id() < 0) return;
      (traffic.isMerchant(payee) ? exits : mules).add(payee);
    }

    /** Has one mule pay another, which then goes on. */
    void pass(int payer, double second, double amount, int hop) {
      int payee = next(payer, hop + 1);
      if (shape == Shape.SLOW && random.nextBoolean()) {
        traffic.pay(payer, payee, random.nextDouble(FIRST_SCAM), logNormal(0.6 * amount, 1));
      }
      if (shape == Shape.SLOPPY) pay(payer, payee, second - 10, random.nextInt(1, 10));
      pay(payer, payee, second, amount);
      spread(payee, second, amount, hop + 1);
    }

    void spread(int mule, double since, double received, int hop) {
      double second = since + delay();
      double amount = received * (1 - random.nextDouble(mostKept));
      if (hop >= hops || received < LEAST_PASSED_ON) {
        if (random.nextBoolean()) pay(mule, traffic.merchant(random), second, amount);
        return;
      }
      switch (shape) {
        case LINE -> pass(mule, second, amount, hop);
        case SPLIT, SLOW -> split(mule, second, amount, hop, width(hop < 2 ? 8 : 3));
        case REUSED, FRONT -> split(mule, second, amount, hop, width(shape == Shape.FRONT ? 3 : 1));
        case MERGE -> merge(mule, second, amount, hop);
        case POOLED -> split(mule, second, amount + pool(mule, second, received), hop, width(3));
        case PEEL -> peel(mule, second, amount, hop);
        case SMURF -> smurf(mule, second, amount, hop);
        case SLOPPY -> pass(mule, second, roundly(received * random.nextDouble(0.5, 1.25)), hop);
        case DRIP -> drip(mule, second, amount, hop);
        case FALSE_REPORT -> throw new IllegalStateException("a false report has no chain");
      }
    }

    int width(int most) {
      return random.nextInt(3) == 0 ? 1 : random.nextInt(1, most + 1);
    }

    double[] parts(double amount, int width) {
      double[] parts = new double[width];
      Arrays.setAll(parts, _ -> logNormal(1, 0.6));
      double sum = Arrays.stream(parts).sum();
      return Arrays.stream(parts).map(part -> amount * part / sum).toArray();
    }

    void split(int mule, double first, double amount, int hop, int width) {
      double second = first;
      double gap = pace * logNormal(0.2, 1);
      for (double part : parts(amount, width)) {
        pass(mule, second, part, hop);
        second += gap * random.nextExponential();
      }
    }

    void merge(int mule, double first, double amount, int hop) {
      if (hop + 2 > hops) {
        pass(mule, first, amount, hop);
        return;
      }
      int collector = next(mule, hop);
      double second = first;
      double last = first;
      double collected = 0;
      for (double part : parts(amount, random.nextInt(2, 7))) {
        int between = next(mule, hop);
        double onward = second + delay();
        double rest = part * (1 - random.nextDouble(mostKept));
        pay(mule, between, second, part);
        pay(between, collector, onward, rest);
        collected += rest;
        last = Math.max(last, onward);
        second += 0.2 * pace * random.nextExponential();
      }
      spread(collector, last, collected, hop + 2);
    }

    /** What other victims pay the mule before it goes on. */
    double pool(int mule, double second, double received) {
      double more = 0;
      for (int left = random.nextBoolean() ? 0 : random.nextInt(1, 5); left > 0; left--) {
        double amount = logNormal(Math.min(received, 8000), 0.8);
        traffic.pay(traffic.person(random), mule, second - logNormal(2 * HOUR, 1), amount);
        more += 0.95 * amount;
      }
      return more;
    }

    void peel(int mule, double second, double amount, int hop) {
      double peeled = amount * random.nextDouble(0.05, 0.25);
      pass(mule, second + (random.nextBoolean() ? delay() : 0), peeled, Math.max(hop, hops - 1));
      pass(mule, second + 30, amount - peeled, hop);
    }

    void smurf(int mule, double first, double amount, int hop) {
      double limit = amount > 12_000 ? 4900 : amount > 2500 ? 990 : 490;
      int[] payees = IntStream.range(0, random.nextInt(1, 5)).map(_ -> next(mule, hop)).toArray();
      double[] sums = new double[payees.length];
      double second = first;
      for (double left = amount; left > 50; left -= limit) {
        int which = random.nextInt(payees.length);
        second += logNormal(90, 1);
        pay(mule, payees[which], second, Math.min(left, limit));
        sums[which] += Math.min(left, limit);
      }
      for (int which = 0; which < payees.length; which++) {
        if (sums[which] > 0) spread(payees[which], second, sums[which], hop + 1);
      }
    }

    double roundly(double amount) {
      return 100 * Math.ceil(amount / 100);
    }

    void drip(int mule, double first, double amount, int hop) {
      double second = first;
      for (double part : parts(amount, random.nextInt(4, 10))) {
        pass(mule, second, part, Math.max(hop, hops - 2));
        second += logNormal(10 * HOUR, 0.7);
      }
    }
  }
}
