package org.crosscut.bank.align;

import java.util.List;
import org.crosscut.ledger.Accounts;

/**
 * A bank's vertices in one round, and its lists of ghosts, as agreed with every peer.
 *
 * @param own by pseudonym: a dictionary id, or {@code ~i} for {@code adopted.get(i)}
 * @param adopted the names of accounts that a peer pays and that the dictionary lacks
 * @param ghosts by peer: the dictionary ids of the accounts paid there, in the peer's order
 * @param paidBy by peer: the pseudonyms that it pays, ascending, which is the order of its list
 */
public record Alignment(int[] own, List<byte[]> adopted, int[][] ghosts, int[][] paidBy) {

  public byte[] name(Accounts accounts, int pseudonym) {
    return name(accounts, adopted, own[pseudonym]);
  }

  static byte[] name(Accounts accounts, List<byte[]> adopted, int id) {
    return id >= 0 ? accounts.name(id) : adopted.get(~id);
  }
}
