package org.crosscut.ledger.trace;

import static org.crosscut.ledger.trace.Stories.amountOf;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the payments that are likely to carry what reached an account: those that fit it in time
 * and amount, alone or together, and that the account would seldom make otherwise. It needs no
 * balance, and nothing from another bank but the hop. See journal/trace-rule.md.
 *
 * @param floor no smaller payment is followed
 * @param hours nor one that is so much later than the money
 */
public record Rule(BigDecimal floor, int hours) {
  public static final Rule DEFAULT = new Rule(BigDecimal.ZERO, 7 * 24);

  /** Below a half, since a mule that is missed hides all those behind it. */
  private static final double LEAST_CHANCE = 0.35;

  private static final double LEAST_SHARE = 0.02;

  /** So many payers of like sums make a merchant. */
  private static final int MERCHANTS_PAYERS = 100;

  /** But if one in so many of those sums is in some trace, the account collects from victims. */
  private static final int COLLECTORS_RECEIPTS = 10;

  /** So many of an account's payments are weighed, which bounds the time. */
  private static final int MOST_WEIGHED = 200;

  /** From an account, a payment is followed if its like comes less often than this a day. */
  private static final double RARE = 0.2;

  /**
   * @param reached all the trace's payments into the account, of which there is one at least
   * @param hop the lowest of theirs; 0 for the reported payment
   * @param traced the keys of the payments into the account that are in any trace
   */
  public Outcome follow(Statement account, List<Payment> reached, int hop, Set<Long> traced) {
    List<Payment> money = reached.stream().sorted(Payment.OLDEST_FIRST).toList();
    long since = money.getFirst().earliest();
    long until = money.stream().mapToLong(Payment::latest).max().orElseThrow() + 3600L * hours;
    double sum = money.stream().mapToDouble(Stories::amountOf).sum();
    double least = Math.max(floor.doubleValue(), LEAST_SHARE * sum);
    Set<Long> keys = money.stream().map(Payment::key).collect(Collectors.toSet());
    List<Payment> others = account.in().stream().filter(one -> !keys.contains(one.key())).toList();
    List<Payment> alike = others.stream().filter(one -> 3 * amountOf(one) >= sum).toList();
    List<Payment> out = account.out();
    IntFunction<@Nullable Omission> unfit =
        at ->
            out.get(at).earliest() > until
                ? Omission.LATE
                : amountOf(out.get(at)) < least ? Omission.SMALL : null;
    int[] later = later(out, since);
    if (alike.stream().map(Payment::payer).distinct().count() >= MERCHANTS_PAYERS) {
      long reported = alike.stream().filter(one -> traced.contains(one.key())).count();
      return COLLECTORS_RECEIPTS * reported >= alike.size()
          ? start(account, since)
          : outcome(out, later, _ -> Omission.BUSY, until);
    }
    double receiptsADay = alike.size() / Habits.daysOf(account.in(), since);
    Stories stories = new Stories(money, others, Mules.movesOn(hop) / (1 + receiptsADay / 2));
    Habits habits = new Habits(account, since, Habits.LATER_WEIGHT);
    double[] rates = new double[out.size()];
    IntStream.of(later)
        .filter(at -> unfit.apply(at) == null)
        .boxed()
        .sorted(
            Comparator.comparingLong((Integer at) -> out.get(at).earliest())
                .thenComparingDouble(at -> -amountOf(out.get(at))))
        .limit(MOST_WEIGHED)
        .forEachOrdered(at -> {
          rates[at] = habits.rate(at);
          stories.see(at, out.get(at), rates[at]);
        });
    double[] chances = later.length == 0 ? rates : stories.chances(out.size(), out.getLast());
    return outcome(
        out,
        later,
        at -> {
          if (chances[at] >= LEAST_CHANCE) return null;
          if (rates[at] == 0) return Objects.requireNonNullElse(unfit.apply(at), Omission.BUSY);
          return rates[at] >= RARE ? Omission.USUAL : Omission.UNLIKELY;
        },
        until);
  }

  /**
   * For a trace that starts at an account, with no payment to go by. It follows the unusual
   * payments since then, but for those that the largest dwarfs.
   */
  public Outcome start(Statement account, long sinceEpochSecond) {
    List<Payment> out = account.out();
    int[] later = later(out, sinceEpochSecond);
    Habits habits = new Habits(account, sinceEpochSecond, 0);
    Set<Integer> weighed =
        IntStream.of(later)
            .boxed()
            .sorted(Comparator.comparingDouble(at -> -amountOf(out.get(at))))
            .limit(MOST_WEIGHED)
            .collect(Collectors.toSet());
    Set<Integer> rare =
        weighed.stream().filter(at -> habits.rate(at) < RARE).collect(Collectors.toSet());
    double largest = rare.stream().mapToDouble(at -> amountOf(out.get(at))).max().orElse(0);
    double least = Math.max(floor.doubleValue(), LEAST_SHARE * largest);
    long newest = later.length == 0 ? sinceEpochSecond : out.getLast().latest();
    return outcome(
        out,
        later,
        at -> {
          if (amountOf(out.get(at)) < least || !weighed.contains(at)) return Omission.SMALL;
          return rare.contains(at) ? null : Omission.USUAL;
        },
        Math.max(sinceEpochSecond, newest) + 3600L * hours);
  }

  /** Undated payments count only for an account that has no others, or for undated money. */
  private static int[] later(List<Payment> out, long since) {
    boolean hasDays = !out.isEmpty() && out.getLast().hasDay();
    return IntStream.range(0, out.size())
        .filter(at -> {
          Payment one = out.get(at);
          return one.hasDay() ? one.latest() >= since : !hasDays || since <= one.earliest();
        })
        .toArray();
  }

  private static Outcome outcome(
      List<Payment> out, int[] later, IntFunction<@Nullable Omission> verdict, long until) {
    List<Payment> followed = new ArrayList<>();
    Map<Omission, Integer> omitted = new EnumMap<>(Omission.class);
    for (int at : later) {
      Omission why = verdict.apply(at);
      if (why == null) followed.add(out.get(at));
      else omitted.merge(why, 1, Integer::sum);
    }
    return new Outcome(followed, omitted, until);
  }
}
