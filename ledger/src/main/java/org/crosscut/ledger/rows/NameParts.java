package org.crosscut.ledger.rows;

import java.util.Set;
import org.crosscut.ledger.rows.Profile.Scope;

/**
 * What names a payment beside its id, its payer's bank and its amount's sign, at a bank or within
 * one file.
 *
 * @param day its booking day
 * @param payer the payer's account
 * @param payee the payee's account
 * @param source the name of its source
 */
public record NameParts(boolean day, boolean payer, boolean payee, boolean source) {
  /**
   * @param fromNonMember whether the payer's bank is no member. Its name may then change, so the
   *     payer's account stands in for it.
   * @param payeesEntry whether the row is an entry of the payee's statement, and so numbered there
   */
  public static NameParts of(Set<Scope> scope, boolean fromNonMember, boolean payeesEntry) {
    boolean byAccount = scope.contains(Scope.ACCOUNT);
    return new NameParts(
        scope.contains(Scope.DAY),
        byAccount || fromNonMember,
        byAccount && payeesEntry,
        scope.contains(Scope.SOURCE));
  }
}
