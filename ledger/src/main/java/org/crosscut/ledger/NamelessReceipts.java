package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A feed with ids need give none to its mirrors, and goes on so when their bank leaves and they
 * become the only copies. As in any batch with no ids, each is a new payment. But such a feed may
 * start again anywhere, so beside ids that come again, a receipt that equals a saved one does too.
 */
final class NamelessReceipts {
  private final ById decision;
  private final IntList rows = new IntArrayList();
  private boolean comesAgain;

  NamelessReceipts(ById decision) {
    this.decision = decision;
  }

  void add(Transfer row) {
    rows.add(row.index);
  }

  /** Hears that the batch repeats a row which another batch has saved. Offsets say more. */
  void sawRepeat() {
    comesAgain = decision.batch.part() == null;
  }

  /** Comes after all rows with ids. */
  void decide() {
    for (int index : rows) {
      Transfer row = decision.read(index, new Transfer());
      int slot = decision.slotOf[index];
      if (decision.isAppliedAgain()
          || (decision.slots.shelf(slot) != null && (comesAgain || row.corrects))) {
        decision.repeated++;
      } else {
        var _ = decision.decideNew(slot, row);
      }
    }
  }
}
