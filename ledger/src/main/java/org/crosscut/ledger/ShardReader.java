package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.crosscut.base.Hoist;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.DayTotals;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;
import org.crosscut.ledger.store.Totals;

/** Reads whole {@link Shards}, one after the other, in one thread's scratch space. */
public final class ShardReader {
  private static final int USUAL_PAIRS = 3 << 14;

  /** Hears of a shard's pairs. */
  public interface PairVisitor {
    /**
     * Of all pairs with a positive sum that the next few payers have, in an order that is the
     * voter's. The list is only lent, and may be overwritten.
     */
    void paid(EdgeList pairs);

    /** Of any other pair, with its payments less its reversals, unless that is zero. */
    default void cancelled(int payee, long count) {}
  }

  /** Hears of a bank that, by its mirrors, pays an account. */
  public interface MirrorVisitor {
    void visit(int payerBank, int payee);
  }

  private final Totals byPair = new Totals();
  private final DayTotals mirrors = new DayTotals();
  private int[] payer = {};
  private int[] payee = {};
  private float[] weight = {};
  private double[] amounts = {};

  public void forEachPair(Shard shard, Weighting weighting, PairVisitor visitor) {
    IntConsumer cancel =
        place -> {
          long count = byPair.count(place);
          if (count != 0) visitor.cancelled(Run.minor(byPair.key(place)), count);
        };
    int held = 0;
    for (Sums sums = shard.sums(); byPair.next(sums) > 0; ) {
      if (held >= USUAL_PAIRS) {
        visitor.paid(pairs(shard.number(), held));
        held = 0;
      }
      int size = byPair.keepPositive(cancel);
      if (size > amounts.length) amounts = new double[size + size / 8];
      if (held + size > payer.length) {
        payer = Arrays.copyOf(payer, held + size + held / 2);
        payee = Arrays.copyOf(payee, payer.length);
        weight = Arrays.copyOf(weight, payer.length);
      }
      byPair.copy(payer, payee, held, amounts);
      weigh(weighting, size, amounts, weight, held);
      held += size;
    }
    if (held > 0) visitor.paid(pairs(shard.number(), held));
  }

  /** Shows each pair's exact sum once, whatever its sign. Its tally has only the net count. */
  public void forEachSum(Shard shard, Tail.Visitor visitor) {
    Sums sums = shard.sums();
    for (int size = byPair.next(sums); size > 0; size = byPair.next(sums)) {
      showSums(shard, size, visitor);
    }
  }

  private void showSums(Shard shard, int size, Tail.Visitor visitor) {
    for (int i = 0; i < size; i++) {
      long key = byPair.key(i);
      visitor.add(shard.account(Run.major(key)), Run.minor(key), byPair.amount(i), byPair.count(i));
    }
  }

  private void weigh(Weighting weighting, int size, double[] sums, float[] into, int first) {
    Hoist.arrays(sums, into);
    if (weighting == Weighting.AMOUNT) {
      for (int i = 0; i < size; i++) into[first + i] = Weighting.ofAmount(sums[i]);
    } else {
      for (int i = 0; i < size; i++) into[first + i] = weighting.of(sums[i], byPair.count(i));
    }
  }

  /** Turns the payers' lines into their ids. */
  private EdgeList pairs(int shard, int size) {
    int[] lines = payer;
    Hoist.arrays(lines, lines);
    for (int i = 0; i < size; i++) lines[i] = lines[i] * Snapshot.SHARDS + shard;
    return new EdgeList(payer, payee, weight, size);
  }

  /**
   * Visits a shard's payees, in any order and at least once, with each bank at which some payer's
   * mirrors have a positive sum. It holds a few thousand sums, however many a merchant has.
   */
  public void forEachMirrored(Shard shard, MirrorVisitor visitor) {
    LongConsumer paid = key -> visitor.visit(Mirrors.bank(key), shard.account(Mirrors.line(key)));
    DayTotals.Sieve sieve = (loose, kept) -> keepDoubtful(loose, kept, paid);
    Decimal sum = new Decimal();
    Sums sums = shard.sums();
    for (int size = mirrors.next(sums, sieve); size > 0; size = mirrors.next(sums, sieve)) {
      for (int pair = 0; pair < size; pair++) {
        sum.set(0, 0);
        for (int day = mirrors.starts()[pair]; day < mirrors.starts()[pair + 1]; day++)
          sum.add(mirrors.amount(day));
        if (sum.signum() > 0) paid.accept(mirrors.keys()[pair]);
      }
    }
  }

  /** A pair whose sums are all positive needs no adding up. */
  private static int keepDoubtful(DayTotals.Loose sums, int[] kept, LongConsumer paid) {
    long[] keys = sums.keys();
    double[] amounts = sums.amounts();
    LongSet reversed = new LongOpenHashSet();
    for (int i = 0; i < sums.size(); i++) {
      if (amounts[i] <= 0) reversed.add(keys[i]);
    }
    int count = 0;
    for (int i = 0; i < sums.size(); i++) {
      if (keys[i] >= sums.end() || (!reversed.isEmpty() && reversed.contains(keys[i])))
        kept[count++] = i;
      else paid.accept(keys[i]);
    }
    return count;
  }
}
