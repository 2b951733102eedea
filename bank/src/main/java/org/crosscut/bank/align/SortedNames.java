package org.crosscut.bank.align;

import java.util.Arrays;
import org.crosscut.base.Indices;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Names;

/**
 * The names of a {@link Slice} and their hashes, before anything else is known of their accounts.
 *
 * @param given each one's place in the list that was sorted
 */
public record SortedNames(int bank, int number, Names names, long[] hash, int[] given) {
  /** The greeting is from the bank whose accounts they are. */
  public static SortedNames of(int bank, int number, Greeting holder, Names names) {
    long[] hash = names.hashes(holder.order().hasher());
    int[] order = names.order(hash, holder.slices());
    long[] sorted = new long[order.length];
    Arrays.setAll(sorted, i -> hash[order[i]]);
    return new SortedNames(bank, number, names.copy(order), sorted, order);
  }

  /**
   * As the bank {@code own} has it: another bank's accounts count only if they are vertices. The
   * arrays are in the order of the list that was sorted.
   */
  public Slice toSlice(int[] vertex, long[] payers, int own) {
    long[] itsPayers = new long[given.length];
    Arrays.setAll(itsPayers, i -> payers[given[i]]);
    Slice all = new Slice(bank, number, names, hash, Tables.select(vertex, given), itsPayers);
    return bank == own ? all : all.select(Indices.where(given.length, i -> all.vertex()[i] >= 0));
  }
}
