package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.crosscut.ledger.rows.Change;

/**
 * A bank follows the delete of a non-member's receipt to the update that has changed its paying
 * account. So an old image that comes after such an update goes under another bank's name, and is
 * found by its own account alone.
 */
final class LateImages {
  private static final String NO_BANK = "(the bank of an earlier row)";

  private final Long2LongOpenHashMap payersOfUpdates = new Long2LongOpenHashMap();
  private final RowText text = new RowText();

  /** Takes the next receipt from a bank that never was a member. */
  Posting see(Posting row) {
    Change change = row.facts().change();
    if (change != Change.UPDATE && change != Change.OLD_IMAGE) return row;
    long receipt =
        text.clear().add(row.facts().id()).add(row.outsider()).digest(row.isNegative() ? 1 : 0)[0];
    long payer = text.clear().add(row.transfer().fromAccount()).digest(0)[0];
    if (change == Change.UPDATE) payersOfUpdates.put(receipt, payer);
    return payersOfUpdates.getOrDefault(receipt, payer) == payer
        ? row
        : new Posting(
            row.transfer(),
            NO_BANK,
            row.written(),
            row.foreign(),
            row.facts(),
            row.line(),
            row.reference());
  }
}
