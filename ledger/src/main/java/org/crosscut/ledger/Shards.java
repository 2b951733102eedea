package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;

/**
 * How sums are divided, and what a round reads from each {@link Shard}. With S shards, an own
 * account's sums lie in shard account % S, at the <em>line</em> account / S. Each shard has three
 * partitions of the store: the pairs that its accounts pay, under the key (line, payee); the {@link
 * Mirrors} of what they are paid; and their totals with non-members, under 2 × line for what they
 * paid and the next key for what they received.
 */
public final class Shards {
  static final int OWNED = 0;
  static final int MIRRORS = 1;
  static final int OUTSIDE = 2;

  private static final int COUNT = Snapshot.SHARDS;

  /** Read in some milliseconds. The bound on traffic for their ends lets a round wait for long. */
  private static final int SOME_PAIRS = 1 << 17;

  private Shards() {}

  static int partition(int kind, int account) {
    return kind * COUNT + account % COUNT;
  }

  static long key(int payer, int payee) {
    return Run.key(payer / COUNT, payee);
  }

  static long outsideKey(int account, boolean incoming) {
    return 2L * (account / COUNT) + (incoming ? 1 : 0);
  }

  /** The shard's pairs with a positive sum, from payer to payee, in ascending order of both. */
  public static EdgeList decode(Shard shard, Weighting weighting) {
    EdgeList edges = new EdgeList();
    Map<Long, Float> weights = new TreeMap<>();
    new ShardReader()
        .forEachPair(
            shard,
            weighting,
            pairs -> {
              for (int i = 0; i < pairs.size(); i++) {
                weights.put(Run.key(pairs.from()[i], pairs.to()[i]), pairs.weight()[i]);
              }
            });
    weights.forEach((key, weight) -> edges.add(Run.major(key), Run.minor(key), weight));
    return edges.trimmed();
  }

  /**
   * What an account paid to another.
   *
   * @param count payments less reversals
   */
  public record Total(int account, int other, Ring.Sum sum, long count) {}

  /**
   * @param rows payments less reversals, also of pairs that cancel
   */
  public record Received(int account, int bank, Ring.Sum sum, long rows) {}

  /** An own account's totals with banks that are not members. Reversals may take one below zero. */
  public record Outside(int account, Ring.Sum paid, Ring.Sum received) {}

  /** The accounts that a search is for. */
  public interface Wanted {
    Wanted ALL = account -> account;

    /** The first of them from this one on, in the same shard, or -1. */
    int from(int account);

    /** All of them, if they are few enough to be fetched ahead. */
    default IntStream listed() {
      return IntStream.empty();
    }

    /** The accounts are of one shard, and ascend. */
    static Wanted among(int[] accounts) {
      return new Wanted() {
        @Override
        public int from(int account) {
          int found = Arrays.binarySearch(accounts, account);
          return found >= 0 ? account : ~found < accounts.length ? accounts[~found] : -1;
        }

        @Override
        public IntStream listed() {
          return IntStream.of(accounts);
        }
      };
    }
  }

  /** Each listed account's first key, and that of the next line. */
  private static LongStream bounds(Wanted accounts, IntToLongFunction firstKey) {
    return accounts
        .listed()
        .asLongStream()
        .mapMulti((account, keys) -> {
          keys.accept(firstKey.applyAsLong((int) account));
          keys.accept(firstKey.applyAsLong((int) account + COUNT));
        });
  }

  /** The shard's pairs with a positive sum that some accounts pay, with their exact amounts. */
  public static List<Total> paidBy(Shard shard, Wanted payers) {
    return paidBy(shard, payers, (_, _) -> true);
  }

  /** Chooses among pairs. */
  public interface PairTest {
    boolean test(int payer, int payee);
  }

  /** Of those, the ones that pass. */
  public static List<Total> paidBy(Shard shard, Wanted payers, PairTest pairs) {
    List<Total> totals = new ArrayList<>();
    long[] bounds = bounds(payers, payer -> key(payer, 0)).toArray();
    for (Sums sums = shard.sums(bounds); sums.next(); ) {
      int payer = shard.account(Run.major(sums.key()));
      int wanted = payers.from(payer);
      if (wanted < 0) break;
      if (wanted > payer) {
        sums.skipTo(key(wanted, 0));
      } else if (sums.amount().signum() > 0 && pairs.test(payer, Run.minor(sums.key()))) {
        totals.add(new Total(payer, Run.minor(sums.key()), Ring.Sum.of(sums), sums.count()));
      }
    }
    return totals;
  }

  /** What some accounts received from each bank, by the shard's mirrors. */
  public static List<Received> mirroredTo(Shard shard, Wanted payees) {
    return mirroredTo(shard, payees, Mirrors.LAST_BANK);
  }

  /** The same, and quicker, if no bank that has paid is likely to have a higher number. */
  public static List<Received> mirroredTo(Shard shard, Wanted payees, int lastBank) {
    long[] bounds =
        LongStream.rangeClosed(0, lastBank)
            .flatMap(bank -> bounds(payees, payee -> Mirrors.key((int) bank, payee / COUNT, 0)))
            .toArray();
    List<Received> totals = new ArrayList<>();
    for (Mirrors mirrors = new Mirrors(shard.sums(bounds)); mirrors.next(); ) {
      int payee = shard.account(mirrors.line());
      int wanted = payees.from(payee);
      if (wanted == payee) {
        Ring.Sum sum = mirrors.received();
        if (sum.amount().signum() > 0)
          totals.add(new Received(payee, mirrors.bank(), sum, mirrors.rows()));
      } else if (wanted > payee) {
        mirrors.skipTo(mirrors.bank(), wanted / COUNT);
      } else if (mirrors.bank() < Mirrors.LAST_BANK) {
        mirrors.skipTo(mirrors.bank() + 1, Math.max(0, payees.from(shard.account(0))) / COUNT);
      } else {
        break;
      }
    }
    return totals;
  }

  /** Of some accounts, in order, those that have any such total in a {@link Snapshot#outside}. */
  public static List<Outside> outside(Shard shard, Wanted accounts) {
    List<Outside> totals = new ArrayList<>();
    long[] bounds = bounds(accounts, account -> outsideKey(account, false)).toArray();
    for (Sums sums = shard.sums(bounds); sums.next(); ) {
      int account = shard.account((int) (sums.key() / 2));
      int wanted = accounts.from(account);
      if (wanted < 0) break;
      if (wanted > account) {
        sums.skipTo(outsideKey(wanted, false));
      } else if (sums.amount().signum() != 0) {
        Ring.Sum sum =
            sums.amount().signum() > 0
                ? Ring.Sum.of(sums)
                : new Ring.Sum(sums.amount().toBigDecimal(), sums.payments());
        boolean hasPaid = !totals.isEmpty() && totals.getLast().account == account;
        Ring.Sum paid = hasPaid ? totals.removeLast().paid : Ring.Sum.ZERO;
        totals.add(
            sums.key() == outsideKey(account, true)
                ? new Outside(account, paid, sum)
                : new Outside(account, sum, Ring.Sum.ZERO));
      }
    }
    return totals;
  }

  /** Hears of what an account paid to non-members, or received from them. */
  public interface OutsideVisitor {
    void visit(int account, boolean received, float weight);
  }

  /** Visits all of those totals that are not zero. A negative one has a negative weight. */
  public static void forEachOutside(Shard shard, Weighting weighting, OutsideVisitor visitor) {
    for (Sums sums = shard.sums(); sums.next(); ) {
      int sign = sums.amount().signum();
      if (sign != 0) {
        visitor.visit(
            shard.account((int) (sums.key() / 2)),
            sums.key() % 2 == 1,
            sign * weighting.of(sign * sums.amount().doubleValue(), sums.count()));
      }
    }
  }

  /** Visits what each account has received, by the shard's mirrors, from each of some banks. */
  public static void forEachMirroredFrom(
      Shard shard, IntPredicate banks, Weighting weighting, OutsideVisitor visitor) {
    int first =
        IntStream.range(0, Mirrors.LAST_BANK).filter(banks).findFirst().orElse(Mirrors.LAST_BANK);
    long[] bounds = {Mirrors.key(first, 0, 0), Mirrors.key(first, 1, 0)};
    for (Mirrors mirrors = new Mirrors(shard.sums(bounds)); mirrors.next(); ) {
      if (banks.test(mirrors.bank())) {
        Ring.Sum sum = mirrors.received();
        if (sum.amount().signum() <= 0) continue;
        visitor.visit(
            shard.account(mirrors.line()),
            true,
            weighting.of(sum.amount().doubleValue(), mirrors.rows()));
      } else if (mirrors.bank() < Mirrors.LAST_BANK) {
        mirrors.skipTo(Math.max(first, mirrors.bank() + 1), 0);
      } else {
        break;
      }
    }
  }

  /** Which of the pairs have a positive sum now. It reads each shard that has one of the payers. */
  static boolean[] paid(PairStore pairs, int[] payers, int[] payees) {
    boolean[] paid = new boolean[payers.length];
    IntStream.range(0, paid.length)
        .filter(i -> payers[i] >= 0 && payees[i] >= 0)
        .boxed()
        .collect(Collectors.groupingBy(i -> partition(OWNED, payers[i])))
        .forEach((partition, asked) -> {
          LongSet unpaid = new LongOpenHashSet();
          asked.forEach(i -> unpaid.add(key(payers[i], payees[i])));
          for (Sums sums = pairs.currentSums(partition); sums.next(); ) {
            if (sums.amount().signum() > 0) unpaid.remove(sums.key());
          }
          asked.forEach(i -> paid[i] = !unpaid.contains(key(payers[i], payees[i])));
        });
    return paid;
  }

  /**
   * From the median of three shards, since one payer can have most of a shard's pairs. If that
   * leaves accounts with no pair, such payers may have them all, so every shard is counted.
   */
  static long estimatePairs(IntFunction<Sums> owned, int accounts) {
    List<Long> counts = Parallel.map(3, sample -> countPairs(owned.apply(sample * COUNT / 3)));
    long estimate = COUNT * counts.stream().sorted().toList().get(1);
    return 2 * estimate >= accounts
        ? estimate
        : Parallel.map(COUNT, shard -> countPairs(owned.apply(shard))).stream()
            .reduce(0L, Long::sum);
  }

  private static long countPairs(Sums sums) {
    long count = 0;
    while (sums.next()) {
      count += sums.amount().signum() > 0 ? 1 : 0;
    }
    return count;
  }

  static BitSet someEnds(IntFunction<Sums> owned) {
    BitSet ends = new BitSet();
    int left = SOME_PAIRS;
    for (int shard = 0; shard < COUNT && left > 0; shard++) {
      for (Sums sums = owned.apply(shard); left > 0 && sums.next(); ) {
        if (sums.amount().signum() <= 0) continue;
        ends.set(Run.major(sums.key()) * COUNT + shard);
        ends.set(Run.minor(sums.key()));
        left--;
      }
    }
    return ends;
  }
}
