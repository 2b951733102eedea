package org.crosscut.bank.align;

import java.util.List;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.store.Hasher;

/**
 * Accounts' names by id: a dictionary id, or {@code ~i} for {@code lacking.get(i)}.
 *
 * @param lacking the names of accounts that a peer pays and that the dictionary lacks
 */
public record Names(Accounts accounts, List<byte[]> lacking) {
  Names(Accounts accounts) {
    this(accounts, List.of());
  }

  public byte[] name(int id) {
    return id >= 0 ? accounts.name(id) : lacking.get(~id);
  }

  long hash(int id, Hasher hasher) {
    return id >= 0 ? accounts.hash(id, hasher) : hasher.hash(name(id), 0, name(id).length);
  }
}
