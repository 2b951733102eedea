package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.ledger.Accounts;
import org.jspecify.annotations.Nullable;

/** A bank's dictionary, sorted out by bank for one round. */
final class Directory {
  private final Accounts accounts;
  private final int bank;
  private final OrderKey order;
  private final int[] own;
  private final int[][] live;
  private long @Nullable [] ownHashes;

  Directory(Accounts accounts, int banks, int bank, BitSet isLive, OrderKey order) {
    this.accounts = accounts;
    this.bank = bank;
    this.order = order;
    IntArrayList ownIds = new IntArrayList();
    IntArrayList[] liveIds = new IntArrayList[banks];
    Arrays.setAll(liveIds, _ -> new IntArrayList());
    for (int id = 0; id < accounts.size(); id++) {
      int holder = accounts.bank(id);
      if (holder == bank) ownIds.add(id);
      if (isLive.get(id)) liveIds[holder].add(id);
    }
    own = ownIds.toIntArray();
    live = Arrays.stream(liveIds).map(IntArrayList::toIntArray).toArray(int[][]::new);
  }

  Accounts accounts() {
    return accounts;
  }

  int bank() {
    return bank;
  }

  OrderKey order() {
    return order;
  }

  /** How many accounts of its own the bank knows, vertices or not. */
  int ownCount() {
    return own.length;
  }

  /** One bank's accounts that are at either end of a pair that this bank owns. */
  int[] live(int holder) {
    return live[holder];
  }

  /** The tokens of all own accounts. They are hashed at most once, and not if mirrors are whole. */
  synchronized Tokens ownTokens(long pairSeed) {
    if (ownHashes == null) ownHashes = order.hash(own, accounts::name);
    return new Tokens(own, ownHashes, pairSeed);
  }
}
