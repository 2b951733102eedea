package org.crosscut.ledger;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.Run;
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

  public void forEachPair(Shard shard, Weighting weighting, PairVisitor visitor) {
    int held = 0;
    var sums = shard.sums();
    for (int size; (size = byPair.next(sums)) > 0; ) {
      if (held >= USUAL_PAIRS) {
        visitor.paid(new EdgeList(payer, payee, weight, held));
        held = 0;
      }
      if (held + size > payer.length) {
        payer = Arrays.copyOf(payer, held + size + held / 2);
        payee = Arrays.copyOf(payee, payer.length);
        weight = Arrays.copyOf(weight, payer.length);
      }
      held = weigh(shard.number(), size, held, weighting, visitor);
    }
    if (held > 0) visitor.paid(new EdgeList(payer, payee, weight, held));
  }

  /** Returns how many pairs are then held. */
  private int weigh(int shard, int size, int held, Weighting weighting, PairVisitor visitor) {
    Totals totals = byPair;
    int[] from = payer;
    int[] to = payee;
    float[] weights = weight;
    Hoist.arrays(from, to, weights, totals, weighting);
    for (int i = 0; i < size; i++) {
      long key = totals.key(i);
      if (totals.isPositive(i)) {
        weights[held] = weighting.of(totals.doubleValue(i), totals.count(i));
        from[held] = Run.major(key) * Snapshot.SHARDS + shard;
        to[held++] = Run.minor(key);
      } else if (totals.count(i) != 0) {
        visitor.cancelled(Run.minor(key), totals.count(i));
      }
    }
    return held;
  }

  /** Visits a shard's payees, in any order, with each bank whose mirrors have a positive sum. */
  public void forEachMirrored(Shard shard, MirrorVisitor visitor) {
    var sums = shard.sums();
    for (int size; (size = byPayee.next(sums)) > 0; ) {
      visitPayees(shard, size, visitor);
    }
  }

  private void visitPayees(Shard shard, int size, MirrorVisitor visitor) {
    for (int i = 0; i < size; i++) {
      long key = byPayee.key(i);
      if (byPayee.isPositive(i)) visitor.visit(Mirrors.bank(key), shard.account(Mirrors.line(key)));
    }
  }
}
