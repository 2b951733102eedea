package org.crosscut.lab.generate;

import java.util.Locale;
import java.util.SplittableRandom;

/** How a planted ring's members pay each other. */
public enum RingShape {
  /** A cycle, with a lighter payment from each member to a random other. */
  WEB,
  /** Each member pays the next, and the last pays the first. */
  CYCLE,
  /** Each member pays the next. */
  CHAIN,
  /** All pay the first member. */
  FAN_IN,
  /** The first member pays all. */
  FAN_OUT,
  /** The first member pays the middle ones, who pay the last. */
  SCATTER_GATHER;

  /** The number of times that money goes along each link of the shape. */
  private static final int LAPS = 3;

  /** Makes a ring's transfers, each of 70% to 100% of {@code largest}. */
  void pay(int[] members, double largest, SplittableRandom random, Flow.Sink sink) {
    int last = members.length - 1;
    Link link =
        (from, to) -> {
          if (from != to) {
            double amount = Amounts.toCents(largest * random.nextDouble(0.7, 1));
            sink.transfer(members[from], members[to], amount);
          }
        };
    for (int member = 0; member <= last; member++) {
      for (int lap = 0; lap < LAPS; lap++) {
        link(member, last, link);
      }
      if (this == WEB) {
        link.pay(member, random.nextInt(members.length));
      }
    }
  }

  private void link(int member, int last, Link link) {
    switch (this) {
      case WEB, CYCLE -> link.pay(member, member == last ? 0 : member + 1);
      case CHAIN -> link.pay(member, Math.min(member + 1, last));
      case FAN_IN -> link.pay(member, 0);
      case FAN_OUT -> link.pay(0, member);
      case SCATTER_GATHER -> {
        if (member != 0 && member != last) {
          link.pay(0, member);
          link.pay(member, last);
        }
      }
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private interface Link {
    void pay(int fromMember, int toMember);
  }
}
