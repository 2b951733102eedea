package org.crosscut.ledger;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.crosscut.base.Hoist;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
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

  private final Totals byPair = new Totals(0);
  private final Totals byPayee = new Totals(Integer.SIZE);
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
   * Visits a shard's payees, in any order and at least once, with each bank whose mirrors have a
   * positive sum.
   */
  public void forEachMirrored(Shard shard, MirrorVisitor visitor) {
    for (Sums sums = shard.sums(); byPayee.nextSigns(sums) > 0; ) {
      visitPayees(shard, byPayee.keepPositive(_ -> {}), visitor);
    }
  }

  private void visitPayees(Shard shard, int size, MirrorVisitor visitor) {
    for (int i = 0; i < size; i++) {
      long key = byPayee.key(i);
      visitor.visit(Mirrors.bank(key), shard.account(Mirrors.line(key)));
    }
  }
}
