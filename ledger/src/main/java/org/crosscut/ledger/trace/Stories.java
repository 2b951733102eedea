package org.crosscut.ledger.trace;

import static org.crosscut.ledger.trace.Mules.DAY;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which the money may have left an account. Each story picks some of the later
 * payments, and weighs as much as {@link Mules} would make them, against the account's {@link
 * Habits}. Payments are taken in order, and only the weightiest stories are kept: a beam search.
 */
final class Stories {
  private static final int KEPT = 48;

  /** Against the weightiest story. */
  private static final double NEGLIGIBLE = 1e-3;

  /** Payments in one second, or by clocks that differ, are taken to be this far apart. */
  private static final double LEAST_SECONDS = 30;

  /** Smaller receipts than this share of the money are not worth pooling. */
  private static final double LEAST_POOLED = 0.1;

  /** The chance that another receipt is passed on for reasons of its own. */
  private static final double PASSED_ON = 0.15;

  /**
   * @param pooling which of {@link Mules#POOLED}
   * @param last the payment that it picked last, and its number
   */
  private record Story(
      int pooling,
      double weight,
      double paid,
      @Nullable Payment last,
      int number,
      @Nullable Story before) {}

  private final List<Payment> reached;
  private final List<Payment> others;
  private final double movesOn;
  private List<Story> stories = new ArrayList<>();

  /**
   * @param reached oldest first
   * @param others the account's other receipts
   */
  Stories(List<Payment> reached, List<Payment> others, double movesOn) {
    this.reached = reached;
    this.movesOn = movesOn;
    double sum = reached.stream().mapToDouble(Stories::amountOf).sum();
    long from = reached.getFirst().earliest() - (long) (2 * DAY);
    this.others =
        others.stream()
            .filter(one -> one.hasDay() && one.latest() >= from)
            .filter(one -> amountOf(one) >= LEAST_POOLED * sum)
            .toList();
    for (int pooling = 0; pooling < Mules.POOLED.length; pooling++) {
      stories.add(new Story(pooling, Mules.POOLED[pooling], 0, null, -1, null));
    }
  }

  static double amountOf(Payment payment) {
    return payment.amount().doubleValue();
  }

  /** The money by some moment: its newest receipt, and its sum under each pooling. */
  private record Pot(Payment newest, double[] sums) {}

  private Pot potAt(Payment moment) {
    Payment newest = reached.getFirst();
    double own = 0;
    for (Payment one : reached) {
      if (own > 0 && one.earliest() > moment.latest()) break;
      own += amountOf(one);
      newest = one;
    }
    double[] sums = new double[Mules.POOLED.length];
    for (int pooling = 0; pooling < sums.length; pooling++) {
      double within = Mules.POOLED_WITHIN[pooling];
      sums[pooling] = own;
      for (Payment one : within < 0 ? List.<Payment>of() : others) {
        if (one.latest() >= reached.getFirst().earliest() - within
            && one.earliest() <= Math.min(moment.latest(), newest.latest() + within)) {
          sums[pooling] += amountOf(one);
        }
      }
    }
    return new Pot(newest, sums);
  }

  /** What a story expects next: with that chance, a payment so long after that one. */
  private record Next(double chance, Payment after, Mules.Wait waiting) {}

  private Next next(Story story, Pot pot) {
    Payment last = story.last;
    if (last == null) return new Next(movesOn, pot.newest, Mules.FIRST);
    if (last.latest() < pot.newest.earliest()) return new Next(0.85, pot.newest, Mules.FIRST);
    double left = 1 - story.paid / pot.sums[story.pooling];
    double soFar = Math.max(last.hasTime() ? 0 : DAY / 4, secondsBetween(pot.newest, last));
    return new Next(Mules.goesOn(left), last, Mules.next(soFar));
  }

  /**
   * Takes in the next payment.
   *
   * @param honestRate as {@link Habits#rate} gives it
   */
  void see(int number, Payment payment, double honestRate) {
    Pot pot = potAt(payment);
    double amount = amountOf(payment);
    double rate = honestRate;
    for (Payment other : others) {
      if (other.earliest() > payment.latest()) break;
      double size = amountOf(other);
      rate +=
          PASSED_ON * density(Mules.FIRST, other, payment) * Mules.amount(amount, size, size, 0);
    }
    record Ranked(Story story, double weight) {}
    List<Ranked> grown = new ArrayList<>();
    for (Story story : stories) {
      Next next = next(story, pot);
      double all = pot.sums[story.pooling];
      double previous = story.last == null ? 0 : amountOf(story.last);
      double weight =
          story.weight
              * next.chance
              * density(next.waiting, next.after, payment)
              * Mules.amount(amount, all - story.paid, all, previous)
              / rate;
      Story longer = new Story(story.pooling, weight, story.paid + amount, payment, number, story);
      grown.add(new Ranked(story, story.weight * staying(next, payment)));
      grown.add(new Ranked(longer, weight));
    }
    grown.sort(Comparator.comparingDouble(one -> -one.weight));
    double least = NEGLIGIBLE * grown.getFirst().weight;
    stories =
        grown.stream().limit(KEPT).filter(one -> one.weight >= least).map(Ranked::story).toList();
  }

  /** The chance that a story has had no further payment by then. */
  private static double staying(Next next, Payment now) {
    return 1 - next.chance * next.waiting.within(secondsBetween(next.after, now));
  }

  /** For each number, the chance that its payment is of the money, if nothing followed by then. */
  double[] chances(int numbers, Payment now) {
    Pot pot = potAt(now);
    double[] chances = new double[numbers];
    double sum = 0;
    for (Story story : stories) {
      double weight = story.weight * staying(next(story, pot), now);
      sum += weight;
      for (Story step = story; step != null && step.number >= 0; step = step.before) {
        chances[step.number] += weight;
      }
    }
    for (int number = 0; number < numbers; number++) chances[number] /= sum;
    return chances;
  }

  private static double secondsBetween(Payment first, Payment second) {
    if (!first.hasDay() || !second.hasDay()) return 0;
    return first.hasTime() && second.hasTime()
        ? second.earliest() - first.earliest()
        : (second.day() - (double) first.day()) * DAY + DAY / 3;
  }

  /** By the day. If either has no time, it is that of the whole day. */
  private static double density(Mules.Wait wait, Payment after, Payment payment) {
    double seconds = Math.max(0, secondsBetween(after, payment));
    if (after.hasTime() && payment.hasTime()) {
      double width = LEAST_SECONDS + seconds / 10;
      return (wait.within(seconds + width) - wait.within(seconds)) / width * DAY;
    }
    seconds = Math.max(seconds, DAY / 3);
    return wait.within(seconds) - wait.within(seconds - DAY);
  }
}
