package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Snapshot;
import org.jspecify.annotations.Nullable;

/** A bank's dictionary, sorted out by bank for one round. */
final class Directory {
  private final Snapshot snapshot;
  private final int bank;
  private final OrderKey order;
  private final Depot depot;
  private final BitSet liveOwn = new BitSet();
  private final List<Column> ghosts;
  private @Nullable List<BitSet> mirroredPayees;
  private @Nullable Column own;
  private @Nullable List<Supplier<long[]>> ownHashes;

  Directory(Snapshot snapshot, int banks, int bank, BitSet live, OrderKey order, Depot depot) {
    this.snapshot = snapshot;
    this.bank = bank;
    this.order = order;
    this.depot = depot;
    Accounts accounts = snapshot.accounts();
    Column.Writer[] byHolder = new Column.Writer[banks];
    Arrays.setAll(byHolder, _ -> new Column.Writer(depot));
    Bits.slices(live)
        .forEachOrdered(slice -> {
          for (int id : slice) byHolder[accounts.bank(id)].add(id);
        });
    Column[] columns = Arrays.stream(byHolder).map(Column.Writer::finish).toArray(Column[]::new);
    columns[bank].slices().forEach(slice -> Arrays.stream(slice).forEach(liveOwn::set));
    columns[bank] = Column.EMPTY;
    ghosts = List.of(columns);
  }

  Accounts accounts() {
    return snapshot.accounts();
  }

  int bank() {
    return bank;
  }

  OrderKey order() {
    return order;
  }

  Depot depot() {
    return depot;
  }

  /** How many accounts of its own the bank knows, vertices or not. */
  int ownCount() {
    return own().size();
  }

  /** The bank's own accounts that are at either end of a pair that it owns. */
  BitSet liveOwn() {
    return liveOwn;
  }

  /** The accounts that it pays at a peer. */
  Column ghosts(int peer) {
    return ghosts.get(peer);
  }

  /** The mirrors' guess at what a peer pays. It is not copied, and is the asker's to change. */
  synchronized BitSet guess(int peer) {
    if (mirroredPayees == null) mirroredPayees = snapshot.mirroredPayees();
    return mirroredPayees.get(peer);
  }

  /** The tokens of all own accounts. They are hashed at most once, and not if mirrors are whole. */
  synchronized Tokens ownTokens(long pairSeed) {
    if (ownHashes == null) {
      ownHashes =
          own().slices().stream()
              .map(slice -> depot.put(accounts().hashes(slice, order.hasher())))
              .toList();
    }
    return new Tokens(own(), Depot.view(ownHashes)::get, pairSeed);
  }

  private synchronized Column own() {
    if (own == null) {
      Column.Writer ids = new Column.Writer(depot);
      Accounts accounts = accounts();
      for (int id = 0; id < accounts.size(); id++) {
        if (accounts.bank(id) == bank) ids.add(id);
      }
      own = ids.finish();
    }
    return own;
  }
}
