package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;

/**
 * Where each own account lies in a {@link Quotient}. The arrays are by account.
 *
 * @param codes its node, above a one for a member of a core. It is empty if each is a node.
 * @param within the brief of the slow resistance that its node does not show
 */
record Nodes(int[] codes, char[] within) {
  /** Each is a node by itself. */
  static Nodes alone(int accounts) {
    return new Nodes(new int[0], new char[accounts]);
  }

  int of(int account) {
    return codes.length == 0 ? account : codes[account] >>> 1;
  }

  boolean isLoose(int account) {
    return codes.length == 0 || (codes[account] & 1) == 0;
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
}
