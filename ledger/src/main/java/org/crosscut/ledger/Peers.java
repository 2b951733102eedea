package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;

/**
 * The {@link PeerTotals} and {@link Payees} of each bank. Any thread may read them. In a
 * checkpoint:
 *
 * <pre>
 * Peers = totals:List Payees{count}
 * </pre>
 */
final class Peers {
  private final int self;
  private int banks;
  private volatile List<PeerTotals> totals = List.of();
  private volatile List<Payees> payees = List.of();

  Peers(Members members) {
    self = members.self();
    banks = members.names().size();
    set(List.of(), List.of());
  }

  /** One for each bank, in order. */
  List<PeerTotals> totals() {
    return totals;
  }

  Payees payees(int bank) {
    List<Payees> known = payees;
    return bank < known.size() ? known.get(bank) : Payees.NONE;
  }

  /** Makes room for a batch that was read when so many banks had joined. */
  void extendTo(int joined) {
    if (joined > banks) {
      banks = joined;
      set(totals, payees);
    }
  }

  /** Banks beyond the lists have joined since, and have nothing yet. */
  void set(List<PeerTotals> someTotals, List<Payees> somePayees) {
    banks = Math.max(banks, someTotals.size());
    totals =
        IntStream.range(0, banks)
            .mapToObj(at -> at < someTotals.size() ? someTotals.get(at) : PeerTotals.zero(at))
            .toList();
    payees =
        IntStream.range(0, banks)
            .mapToObj(at -> at < somePayees.size() ? somePayees.get(at) : Payees.NONE)
            .toList();
  }

  void write(ByteWriter out) {
    PeerTotals.write(totals, out);
    payees.forEach(each -> each.write(out));
  }

  void read(ByteReader in) {
    List<PeerTotals> read = PeerTotals.read(in);
    set(read, read.stream().map(_ -> Payees.read(in)).toList());
  }

  private static final class Tally {
    final Decimal sum = new Decimal();
    long rows;
    long payees;

    BigDecimal amount() {
      return sum.toBigDecimal();
    }
  }

  /** What one batch changes. Readers see all of it at once. */
  final class Changes {

    /** Owned and mirrored, for each bank. */
    private final Tally[][] tallies = new Tally[banks][];

    /** Counts a row in, or with -1 and its negative amount, out. */
    void count(Role role, int bank, int rows, Decimal amount, long payeeDigest) {
      Tally[] pair = tallies[bank];
      if (pair == null) {
        pair = new Tally[] {new Tally(), new Tally()};
        tallies[bank] = pair;
      }
      Tally tally = pair[role == Role.OWNED ? 0 : 1];
      tally.rows += rows;
      tally.sum.add(amount);
      if (bank != self) {
        tally.payees += rows * payeeDigest;
      }
    }

    void publish() {
      List<PeerTotals> newTotals = new ArrayList<>(totals);
      List<Payees> newPayees = new ArrayList<>(payees);
      for (int bank = 0; bank < banks; bank++) {
        Tally[] pair = tallies[bank];
        if (pair == null) continue;
        Tally owned = pair[0];
        Tally mirrored = pair[1];
        PeerTotals more =
            new PeerTotals(bank, owned.rows, owned.amount(), mirrored.rows, mirrored.amount());
        newTotals.set(bank, totals.get(bank).plus(more));
        if (bank != self) {
          Payees paid = new Payees(owned.rows, owned.payees, mirrored.rows, mirrored.payees);
          newPayees.set(bank, payees.get(bank).plus(paid));
        }
      }
      totals = List.copyOf(newTotals);
      payees = List.copyOf(newPayees);
    }
  }
}
