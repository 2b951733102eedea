package org.crosscut.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.rows.Profile.Scope;

/**
 * Looks for the rows that are saved under an id, by each name that it could have. Most banks' ids
 * are unique, so only if it has no such name are those by source and by day tried.
 */
final class IdSearch {
  /** Ids by day are looked for in the newest so many. */
  private static final int DAYS = TimedRows.MOST_DAYS;

  /**
   * @param payerBank of a mirror, or else 0
   * @param day as its sum has it
   * @param check as {@link TimedRows} have it, unless the name is a claim of {@link PlainNames}
   */
  record Saved(SavedRow row, int payerBank, int day, int check, boolean isClaim) {}

  private final Ledger ledger;
  private final LedgerState state;
  private final long numbering;
  private final String id;

  IdSearch(Ledger ledger, String id) {
    this.ledger = ledger;
    this.id = id;
    state = ledger.now();
    numbering = state.books.accounts().numbering();
  }

  List<Saved> find() {
    List<Saved> plain = find(List.of(name(Set.of(), "", 0)));
    if (!plain.isEmpty()) return plain;
    Set<String> sources = new TreeSet<>(ledger.profiles().keySet());
    sources.add(Terms.DEFAULT_SOURCE);
    ledger.between(_ -> state.ways.all()).forEach(use -> sources.add(use.source()));
    List<Transfer> names = new ArrayList<>();
    sources.forEach(source -> names.add(name(EnumSet.of(Scope.SOURCE), source, 0)));
    for (int day : ledger.between(_ -> state.names.newestDays(DAYS))) {
      names.add(name(EnumSet.of(Scope.DAY), "", day));
      sources.forEach(source -> names.add(name(EnumSet.of(Scope.DAY, Scope.SOURCE), source, day)));
    }
    return find(names);
  }

  /** Passes on a number from a row that was found, if these accounts still have it so. */
  int check(Accounts accounts, int account) {
    if (accounts.numbering() != numbering) throw RecentPayments.renumbered();
    return account;
  }

  private Transfer name(Set<Scope> scope, String source, int day) {
    Transfer row = new Transfer();
    row.day = day;
    AccountId nobody = new AccountId();
    new RowNames(Way.ids(scope), source, scope).nameById(row, id, nobody, nobody, false);
    return row;
  }

  private List<Saved> find(List<Transfer> names) {
    NameSlots slots = new NameSlots(state.names, names.size());
    Map<Integer, Integer> payerBanks = new LinkedHashMap<>();
    int banks = ledger.members().names().size();
    for (Transfer name : names) {
      payerBanks.put(slots.add(name, NameSlots.space(Role.OWNED, 0)), 0);
      for (int bank = 0; bank < banks; bank++) {
        payerBanks.put(slots.add(name, NameSlots.space(Role.MIRROR, bank)), bank);
      }
    }
    try {
      slots.find();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (IllegalStateException closed) {
      throw RecentPayments.renumbered();
    }
    return ledger.between(_ -> standing(slots, payerBanks));
  }

  private List<Saved> standing(NameSlots slots, Map<Integer, Integer> payerBanks) {
    List<Saved> found = new ArrayList<>();
    payerBanks.forEach((slot, bank) -> {
      Shelf shelf = slots.shelf(slot);
      if (shelf == null || state.books.isErased(shelf.bin)) return;
      SavedRow row = SavedRow.read(slots.value(slot));
      if (!row.payment()) return;
      int day = state.books.isFolded(shelf.bin) ? Bins.UNDATED : shelf.day;
      found.add(new Saved(row, bank, day, slots.check(slot), PlainNames.isClaim(row.mark())));
    });
    return found;
  }
}
