package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;

/** Some accounts' whole rows of pairs. One thread fills and reads it again and again. */
public final class RowBatch {
  public int rows;
  public int[] account = new int[0];

  /** Row r has the pairs from {@code start[r]} to {@code start[r + 1]}. */
  public int[] start = new int[1];

  public int[] target = new int[0];
  public float[] weight = new float[0];

  public int pairs() {
    return start[rows];
  }

  /** Makes room for so many in all, and keeps what it has. */
  public void reserve(int allRows, int allPairs) {
    if (account.length < allRows) {
      account = Arrays.copyOf(account, allRows + allRows / 2);
      start = Arrays.copyOf(start, account.length + 1);
    }
    if (target.length < allPairs) {
      target = Arrays.copyOf(target, allPairs + allPairs / 2);
      weight = Arrays.copyOf(weight, target.length);
    }
  }

  /** Becomes some of the rows of a batch, which may be this one. Their numbers ascend. */
  public void select(RowBatch from, int[] chosen) {
    int pairs = 0;
    for (int row = 0; row < chosen.length; row++) {
      int first = from.start[chosen[row]];
      int length = from.start[chosen[row] + 1] - first;
      reserve(chosen.length, pairs + length);
      System.arraycopy(from.target, first, target, pairs, length);
      System.arraycopy(from.weight, first, weight, pairs, length);
      account[row] = from.account[chosen[row]];
      start[row] = pairs;
      pairs += length;
    }
    rows = chosen.length;
    start[rows] = pairs;
  }

  /** Keeps the rows of the accounts that pass. */
  public void retain(IntPredicate accounts) {
    int[] chosen = Indices.where(rows, row -> accounts.test(account[row]));
    if (chosen.length < rows) select(this, chosen);
  }

  /** Replaces each target by its entry in a table. In one flat loop the cache misses overlap. */
  void lookUpInPlace(int[] table) {
    int[] targets = target;
    Hoist.arrays(targets, table);
    for (int pair = 0, pairs = pairs(); pair < pairs; pair++) {
      targets[pair] = table[targets[pair]];
    }
  }

  /** By row, its account's entry in a table. */
  int[] ofAccounts(int[] table) {
    int[] entries = new int[rows];
    for (int row = 0; row < entries.length; row++) {
      entries[row] = table[account[row]];
    }
    return entries;
  }
}
