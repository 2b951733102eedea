package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.ledger.Accounts;

/**
 * A bank's dictionary, sorted out by bank.
 *
 * @param own all its own accounts, vertices or not
 * @param live by bank: the accounts at either end of a pair that this bank owns
 */
record Directory(Accounts accounts, int bank, int[] own, int[][] live) {

  static Directory of(Accounts accounts, int banks, int bank, BitSet isLive) {
    IntArrayList own = new IntArrayList();
    IntArrayList[] live = new IntArrayList[banks];
    Arrays.setAll(live, _ -> new IntArrayList());
    for (int id = 0; id < accounts.size(); id++) {
      int holder = accounts.bank(id);
      if (holder == bank) own.add(id);
      if (isLive.get(id)) live[holder].add(id);
    }
    return new Directory(
        accounts,
        bank,
        own.toIntArray(),
        Arrays.stream(live).map(IntArrayList::toIntArray).toArray(int[][]::new));
  }
}
