package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.List;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.NameSource;
import org.crosscut.ledger.store.Visitor;

/**
 * Accounts' names by id: a dictionary id, or {@code ~i} for {@code lacking.get(i)}.
 *
 * @param lacking the names of accounts that a peer pays and that the dictionary lacks
 */
public record Names(Accounts accounts, List<byte[]> lacking) implements NameSource {
  @Override
  public void forEach(int[] ids, Visitor visitor) {
    if (lacking.isEmpty()) {
      accounts.forEach(ids, visitor);
      return;
    }
    for (int from = 0, to = 0; from < ids.length; from = ++to) {
      while (to < ids.length && ids[to] >= 0) to++;
      int first = from;
      accounts.forEach(
          Arrays.copyOfRange(ids, from, to),
          (place, bytes, start, end) -> visitor.visit(first + place, bytes, start, end));
      if (to < ids.length) {
        byte[] name = lacking.get(~ids[to]);
        visitor.visit(to, name, 0, name.length);
      }
    }
  }
}
