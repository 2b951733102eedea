package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.crosscut.ledger.Accounts;
import org.jspecify.annotations.Nullable;

/** A bank's dictionary, sorted out by bank for one round. */
final class Directory {
  private final Accounts accounts;
  private final int bank;
  private final OrderKey order;
  private final int[][] live;
  private int @Nullable [] own;
  private long @Nullable [] ownHashes;

  Directory(Accounts accounts, int banks, int bank, BitSet isLive, OrderKey order) {
    this.accounts = accounts;
    this.bank = bank;
    this.order = order;
    int[] counts = new int[banks];
    isLive.stream().forEach(id -> counts[accounts.bank(id)]++);
    live = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
    int[] next = new int[banks];
    isLive.stream()
        .forEach(id -> {
          int holder = accounts.bank(id);
          live[holder][next[holder]++] = id;
        });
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
    return own().length;
  }

  /** One bank's accounts that are at either end of a pair that this bank owns. */
  int[] live(int holder) {
    return live[holder];
  }

  /** The tokens of all own accounts. They are hashed at most once, and not if mirrors are whole. */
  synchronized Tokens ownTokens(long pairSeed) {
    if (ownHashes == null) ownHashes = order.hash(own(), new Names(accounts));
    return new Tokens(own(), ownHashes, pairSeed);
  }

  private synchronized int[] own() {
    if (own == null) {
      own = IntStream.range(0, accounts.size()).filter(id -> accounts.bank(id) == bank).toArray();
    }
    return own;
  }
}
