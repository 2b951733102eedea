package org.crosscut.lab.groups;

import java.util.SplittableRandom;
import org.crosscut.lab.generate.Flow;

/** A lawful group. Most look like some {@link Scheme}. */
enum Kind {
  /** Friends or a trade, who pay each other at random. */
  CIRCLE(3, 300, 0.30, 0.4, 0.65),
  HOUSEHOLD(3, 6, 0.42, 0.3, 0.8),
  FIRM(6, 80, 0.07, 0.4, 0.65),
  CLUB(8, 60, 0.03, 0.1, 0.4),
  LANDLORD(4, 30, 0.09, 0.25, 0.55),
  SUPPLY_CHAIN(3, 9, 0.09, 0.3, 0.65);

  private static final double MOST_PARTNERS = 12;

  private final int fewest;
  private final int most;
  private final double frequency;
  private final double leastKept;
  private final double mostKept;

  Kind(int fewest, int most, double frequency, double leastKept, double mostKept) {
    this.fewest = fewest;
    this.most = most;
    this.frequency = frequency;
    this.leastKept = leastKept;
    this.mostKept = mostKept;
  }

  static Kind draw(SplittableRandom random) {
    double left = random.nextDouble();
    for (Kind kind : values()) {
      left -= kind.frequency;
      if (left < 0) return kind;
    }
    return CIRCLE;
  }

  /** Its chance falls with its square. */
  int size(SplittableRandom random) {
    return (int) (1 / (1.0 / fewest - random.nextDouble() * (1.0 / fewest - 1.0 / (most + 1))));
  }

  /** The share of an ordinary member's money that stays in it. */
  double kept(SplittableRandom random) {
    return random.nextDouble(leastKept, mostKept);
  }

  /** Whether its first account deals with all others. */
  boolean hasCentre() {
    return this == FIRM || this == CLUB || this == LANDLORD;
  }

  /** Its inner payments, between places in it. Only the amounts' ratios matter. */
  void pay(int size, SplittableRandom random, Flow.Sink out) {
    for (int member = 1; member < size; member++) {
      switch (this) {
        case FIRM -> out.transfer(0, member, Society.noise(random, 0.35));
        case LANDLORD -> out.transfer(member, 0, Society.noise(random, 0.25));
        case CLUB -> {
          out.transfer(member, 0, 1);
          out.transfer(member, random.nextInt(size), Society.noise(random, 1) / 2);
        }
        case SUPPLY_CHAIN -> {
          int buyer = random.nextInt(4) == 0 ? random.nextInt(member) : member - 1;
          out.transfer(buyer, member, Math.pow(0.8, member) * Society.noise(random, 0.4));
        }
        case CIRCLE, HOUSEHOLD -> {
          int sure = random.nextInt(member);
          for (int other = 0; other < member; other++) {
            if (other != sure && random.nextDouble() > Math.min(0.7, MOST_PARTNERS / size))
              continue;
            boolean pays = random.nextBoolean();
            boolean isMutual = random.nextDouble() < (this == HOUSEHOLD ? 0.5 : 0.1);
            if (pays || isMutual) out.transfer(member, other, Society.noise(random, 1));
            if (!pays || isMutual) out.transfer(other, member, Society.noise(random, 1));
          }
        }
      }
    }
  }
}
