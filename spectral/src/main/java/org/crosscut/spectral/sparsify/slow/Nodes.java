package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Where each own account lies in a {@link Quotient}. The arrays are by account, and are empty if
 * each is a node by itself.
 *
 * @param codes its node, above a one for a member of a core
 * @param within the brief of the slow resistance that contracting the cores hides
 * @param pairs the brief of the number of its pairs with other own accounts
 */
record Nodes(int[] codes, char[] within, char[] pairs) {
  static final Nodes ACCOUNTS = new Nodes(new int[0], new char[0], new char[0]);

  int of(int account) {
    return codes.length == 0 ? account : codes[account] >>> 1;
  }

  float hidden(int account) {
    return codes.length == 0 ? 0 : Magnitudes.value(within[account]);
  }

  /** A loose account's node has its links too. */
  float pairs(int account, RowSums ofNodes) {
    if (codes.length == 0) {
      return ofNodes.pairs(account);
    }
    float ofNode = Magnitudes.times(~codes[account] & 1, ofNodes.pairs(of(account)));
    return Magnitudes.max(ofNode, Magnitudes.value(pairs[account]));
  }

  /** Replaces accounts by their codes. */
  void codeInPlace(int[] accounts) {
    if (codes.length == 0) {
      Arrays.setAll(accounts, i -> accounts[i] << 1);
    } else {
      Columns.lookUp(accounts.length, codes, accounts, accounts);
    }
  }

  /** Replaces accounts by their nodes. */
  void findInPlace(int size, int[] accounts) {
    if (codes.length > 0) {
      Hoist.arrays(codes, accounts);
      for (int i = 0; i < size; i++) {
        accounts[i] = codes[accounts[i]] >>> 1;
      }
    }
  }

  /** The briefs of what is {@linkplain #hidden hidden} of some accounts. */
  void hidden(int size, int[] accounts, int[] into) {
    if (codes.length == 0) {
      Arrays.fill(into, 0, size, 0);
    } else {
      Columns.lookUp(size, within, accounts, into);
    }
  }
}
