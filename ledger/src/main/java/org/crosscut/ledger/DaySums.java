package org.crosscut.ledger;

import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.KeySums;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;
import org.crosscut.ledger.store.Tally;

/**
 * A cursor over a shard's directed pairs, with each one's sums by booking day, in order. Before
 * them, under {@link Bins#UNDATED}, comes the sum of its rows that have no day or are folded. An
 * amount may be of any sign.
 */
public final class DaySums {
  private final int kind;
  private final Shard shard;
  private final Sums sums;
  private final KeySums days = new KeySums();

  private DaySums(int kind, Shard shard) {
    this.kind = kind;
    this.shard = shard;
    this.sums = shard.sums();
  }

  /** Of what {@link Snapshot#shard} gave. */
  public static DaySums ofOwned(Shard shard) {
    return new DaySums(Shards.OWNED, shard);
  }

  /** Of what {@link Snapshot#mirrors} gave. */
  public static DaySums ofMirrors(Shard shard) {
    return new DaySums(Shards.MIRRORS, shard);
  }

  /** Of what {@link Snapshot#outside} gave. All non-members are one there. */
  public static DaySums ofOutside(Shard shard) {
    return new DaySums(Shards.OUTSIDE, shard);
  }

  /** Moves to the next pair that has any sum. */
  public boolean next() {
    while (sums.next(days)) {
      if (days.size() > 0) return true;
    }
    return false;
  }

  /** The pair's end in this shard. */
  public int account() {
    long key = sums.key();
    return shard.account(
        switch (kind) {
          case Shards.OWNED -> Run.major(key);
          case Shards.MIRRORS -> Mirrors.line(key);
          default -> (int) (key / 2);
        });
  }

  /** Whether {@link #account} is the payee. */
  public boolean isIncoming() {
    return kind == Shards.MIRRORS || (kind == Shards.OUTSIDE && sums.key() % 2 == 1);
  }

  /** Of an owned pair, the payee's number. Of a mirror, its {@link Books#payerTag}. */
  public int other() {
    return kind == Shards.OWNED ? Run.minor(sums.key()) : Mirrors.payerTag(sums.key());
  }

  /** Of a mirror, the paying bank's permanent number. */
  public int payerBank() {
    return Mirrors.bank(sums.key());
  }

  public int days() {
    return days.size();
  }

  public int day(int place) {
    return Bins.dayOf(days.bin(place));
  }

  /** Only lent. */
  public Decimal amount(int place) {
    return days.amount(place);
  }

  public long payments(int place) {
    return Tally.payments(days.tally(place));
  }
}
