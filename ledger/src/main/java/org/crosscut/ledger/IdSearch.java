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
import org.jspecify.annotations.Nullable;

/**
 * Looks for the rows that are saved under an id, by each name that it could have. Most banks' ids
 * are unique, so the others are tried only if it has no such name, or an account is given.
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

  List<Saved> find(byte @Nullable [] payer) {
    List<Saved> plain = find(List.of(name(Set.of(), "", 0, new AccountId())), null);
    if (!plain.isEmpty() && payer == null) return plain;
    Set<String> sources = new TreeSet<>(ledger.profiles().keySet());
    sources.add(Terms.DEFAULT_SOURCE);
    ledger.between(_ -> state.ways.all()).forEach(use -> sources.add(use.source()));
    List<Transfer> names = new ArrayList<>();
    addNames(names, sources, new AccountId());
    if (payer != null) addNames(names, sources, AccountId.of(payer));
    return find(names, payer);
  }

  private void addNames(List<Transfer> names, Set<String> sources, AccountId payer) {
    names.add(name(Set.of(), "", 0, payer));
    sources.forEach(source -> names.add(name(Set.of(Scope.SOURCE), source, 0, payer)));
    for (int day : ledger.between(_ -> state.names.newestDays(DAYS))) {
      names.add(name(Set.of(Scope.DAY), "", day, payer));
      sources.forEach(
          source -> names.add(name(Set.of(Scope.DAY, Scope.SOURCE), source, day, payer)));
    }
  }

  /** Passes on a number from a row that was found, if these accounts still have it so. */
  int check(Accounts accounts, int account) {
    if (accounts.numbering() != numbering) throw RecentPayments.renumbered();
    return account;
  }

  /** It is by account too, unless the payer is empty. */
  private Transfer name(Set<Scope> parts, String source, int day, AccountId payer) {
    Set<Scope> scope = payer.isEmpty() ? EnumSet.noneOf(Scope.class) : EnumSet.of(Scope.ACCOUNT);
    scope.addAll(parts);
    Transfer row = new Transfer();
    row.day = day;

    new RowNames(Way.ids(scope), source, scope).nameById(row, id, payer, new AccountId(), false);
    return row;
  }

  private List<Saved> find(List<Transfer> names, byte @Nullable [] payer) {
    NameSlots slots = new NameSlots(state.names, names.size());
    Map<Integer, Integer> payerBanks = new LinkedHashMap<>();
    int banks = ledger.members().names().size();
    for (Transfer name : names) {
      payerBanks.put(slots.add(name, NameSlots.space(Role.OWNED, 0)), 0);
      if (payer != null) {
        int tag = Books.payerTag(payer, 0, payer.length);
        payerBanks.put(slots.add(name, NameSlots.space(Role.FROM_OUTSIDER, tag)), 0);
      }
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
