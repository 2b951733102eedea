package org.crosscut.ledger;

import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Tally;

/**
 * Reads a cut's directed sums by booking day. A pair's days follow each other, in order. Before
 * them, under {@link Bins#UNDATED}, comes the sum of its rows that have no day or are folded. An
 * amount may be of any sign, and is only lent.
 */
public final class DaySums {
  /** Hears of what an own account paid another on one day. */
  public interface OwnedVisitor {
    void visit(int payer, int payee, int day, Decimal amount, long payments);
  }

  /** Hears of what an own account was paid by one with this {@link Books#payerTag}. */
  public interface MirrorVisitor {
    void visit(int payerBank, int payerTag, int payee, int day, Decimal amount, long payments);
  }

  private DaySums() {}

  /** Of what {@link Snapshot#shard} gave. */
  public static void ofOwned(Shard shard, OwnedVisitor visitor) {
    shard
        .sums()
        .forEachPart((key, number, amount, tally) ->
            visitor.visit(
                shard.account(Run.major(key)),
                Run.minor(key),
                Bins.dayOf(number),
                amount,
                Tally.payments(tally)));
  }

  /** Of what {@link Snapshot#mirrors} gave. */
  public static void ofMirrors(Shard shard, MirrorVisitor visitor) {
    shard
        .sums()
        .forEachPart((key, number, amount, tally) ->
            visitor.visit(
                Mirrors.bank(key),
                Mirrors.payerTag(key),
                shard.account(Mirrors.line(key)),
                Bins.dayOf(number),
                amount,
                Tally.payments(tally)));
  }
}
