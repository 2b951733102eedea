package org.crosscut.client.input;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.marks.RowDigest;

/**
 * Finds credits whose debit is in the file too, as a statement has both for a transfer between two
 * of its accounts. Read as a payment, each would be that transfer once more.
 */
final class Legs {
  /** Under one credit in so many may equal a debit by chance. */
  private static final int RARE = 100;

  private final RowDigest digest = new RowDigest();
  private final LongArrayList debits = new LongArrayList();
  private final LongArrayList credits = new LongArrayList();

  /** Takes in a row that would add weight, with its payer first. */
  void add(Ends ends, String amount, boolean isCredit) {
    (isCredit ? credits : debits).add(digest.of(ends, amount));
  }

  void finish() {
    long doubled = pairs();
    if (RARE * doubled > credits.size()) {
      throw new BadInput(
          ("%,d of the %,d credits from accounts that it may list have their debit in the file too, and would"
                  + " count twice. %s")
              .formatted(
                  doubled,
                  credits.size(),
                  doubled == credits.size()
                      ? "Add --skip credits."
                      : "Leave those out. If they are further transfers, load them apart."));
    }
  }

  /** A debit is the other leg of only one credit. */
  private long pairs() {
    LongArrays.radixSort(debits.elements(), 0, debits.size());
    LongArrays.radixSort(credits.elements(), 0, credits.size());
    long pairs = 0;
    for (int debit = 0, credit = 0; debit < debits.size() && credit < credits.size(); ) {
      int order = Long.compare(debits.getLong(debit), credits.getLong(credit));
      pairs += order == 0 ? 1 : 0;
      debit += order <= 0 ? 1 : 0;
      credit += order >= 0 ? 1 : 0;
    }
    return pairs;
  }
}
