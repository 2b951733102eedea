package org.crosscut.bank.align;

import org.crosscut.base.Indices;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Names;

/**
 * The names of a {@link Slice}, before anything else is known of their accounts.
 *
 * @param hash by name
 * @param order the names' places, in the order of pseudonyms
 */
public record SortedNames(int bank, int number, Names names, long[] hash, int[] order) {
  /** The greeting is from the bank whose accounts they are. */
  public static SortedNames of(int bank, int number, Greeting holder, Names names) {
    long[] hash = names.hashes(holder.order().hasher());
    return new SortedNames(bank, number, names, hash, names.order(hash, holder.slices()));
  }

  /** As the bank {@code own} has it: another bank's accounts count only if they are vertices. */
  public Slice toSlice(int[] vertex, long[] payers, int own) {
    int[] kept =
        bank == own
            ? order
            : Tables.select(order, Indices.where(order.length, i -> vertex[order[i]] >= 0));
    return new Slice(bank, number, names, hash, vertex, payers).select(kept);
  }
}
