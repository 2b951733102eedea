package org.crosscut.ledger.rows;

import static org.crosscut.ledger.rows.Misread.show;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.crosscut.ledger.rows.BankNames.Bank;
import org.crosscut.ledger.rows.BankNames.Kind;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bank at each end of a row: by its column, by the account's IBAN, or as the holder. An
 * account's <i>form</i> is its IBAN's country and bank code, or "" if it is no IBAN. One that has
 * no bank passes for the holder's only if the text shows that the holder has accounts of its form.
 */
final class RowBanks {
  private static final int MOST_FORMS = 1 << 16;

  private final Layout layout;
  private final Profile profile;
  private final Medium medium;
  private final BankNames names;
  private final @Nullable String holder;
  private final boolean goesByIban;
  private final boolean assumes;
  private final Set<String> ownForms = new HashSet<>();
  private final Map<String, Assumption> assumed = new LinkedHashMap<>();

  private record Assumption(long line, Column end, String account) {}

  RowBanks(Layout layout, BankNames names, @Nullable String holder) {
    this.layout = layout;
    this.names = names;
    this.holder = holder;
    profile = layout.profile();
    medium = layout.medium();
    goesByIban = !profile.ibanBanks().isEmpty();
    assumes = holder != null && (isOpen(Column.FROM_BANK) || isOpen(Column.TO_BANK));
  }

  private boolean isOpen(Column end) {
    return !layout.has(end) && !profile.rulesOut(end);
  }

  boolean maps() {
    return !profile.bankNames().isEmpty()
        || goesByIban
        || !layout.has(Column.FROM_BANK)
        || !layout.has(Column.TO_BANK);
  }

  /** Only a text that has no such column leaves out its own bank: an empty cell may be any. */
  String of(Row row, Column end) {
    Bank bank = stated(row, end);
    if (bank == null) {
      return holder == null || layout.has(end) ? missing(row, end) : implied(row, end, holder);
    }
    if (assumes && bank.name().equals(holder)) showsOwn(account(row, end));
    // Such a name is refused anyway, as that of no member.
    return !profile.outsiders() && bank.name().equals(cell(row, end))
        ? bank.name()
        : nameOf(bank, row);
  }

  private static String nameOf(Bank bank, Row row) {
    if (bank.kind() == Kind.UNKNOWN) throw new Misread(Doubt.SHAPE, row.line(), bank.doubt());
    return bank.name();
  }

  private @Nullable Bank stated(Row row, Column end) {
    String name = cell(row, end);
    Bank bank = names.of(name, goesByIban ? account(row, end) : "").orElse(null);
    if (bank != null || (holder != null && !layout.has(end))) return bank;
    return profile.bankNames().containsKey(name) ? names.named(name) : null;
  }

  private String missing(Row row, Column end) {
    String name = cell(row, end);
    if (name.isEmpty() || profile.skip().contains(Skip.INCOMPLETE)) return "";
    if (profile.skip().contains(Skip.PLACEHOLDERS) && Ids.isPlaceholder(account(row, end))) {
      return name;
    }
    throw new Misread(
        Doubt.SHAPE,
        row.line(),
        ("%s is %s, which names no bank. If the account is an IBAN, give each member's country and"
                + " bank code, as with %s. Or say which it always is, with %s or %s, or leave such"
                + " rows out with %s")
            .formatted(
                end,
                show(name),
                medium.declare("iban_banks", "NLINGB", "MEMBER"),
                medium.declare("bank_names", name, "MEMBER"),
                medium.declare("bank_names", name, BankNames.OUTSIDER),
                medium.skipIncomplete()));
  }

  private String implied(Row row, Column end, String own) {
    if (!assumes) return own;
    String account = account(row, end);
    String form = Ibans.formOf(account);
    if (form.isEmpty() && (!goesByIban || names.isMissing(account.strip()))) return own;
    Column otherEnd = end == Column.FROM_BANK ? Column.TO_BANK : Column.FROM_BANK;
    Assumption assumption = new Assumption(row.line(), end, account);
    if (isOpen(end) && isOpen(otherEnd) && Ibans.withoutCheckDigits(account) != null) {
      throw doubt(assumption);
    }
    Bank other = stated(row, otherEnd);
    // One end of each row is the holder's.
    boolean mustBeOwn =
        other == null
            ? isOpen(otherEnd)
                && (form.isEmpty()
                    || (!goesByIban && form.equals(Ibans.formOf(account(row, otherEnd)))))
            : !other.name().equals(own);
    if (mustBeOwn || !isOpen(end)) {
      showsOwn(account);
    } else if (goesByIban && profile.bankNames().containsKey("")) {
      return nameOf(names.named(""), row);
    } else if (goesByIban && !form.isEmpty()) {
      if (profile.skip().contains(Skip.INCOMPLETE)) return "";
      throw doubt(assumption);
    } else if (assumed.putIfAbsent(form, assumption) == null && assumed.size() > MOST_FORMS) {
      finish();
    }
    return own;
  }

  private void showsOwn(String account) {
    if (ownForms.size() < MOST_FORMS && !account.isBlank()) ownForms.add(Ibans.formOf(account));
  }

  /** After the last row. */
  void finish() {
    assumed.forEach((form, assumption) -> {
      if (!ownForms.contains(form)) throw doubt(assumption);
    });
  }

  private Misread doubt(Assumption at) {
    String allOwn =
        isOpen(Column.FROM_BANK) && isOpen(Column.TO_BANK)
            ? medium.declare("columns", Column.FROM_BANK, "")
                + " and "
                + medium.declare("columns", Column.TO_BANK, "")
            : medium.declare("columns", at.end, "");
    String cause =
        goesByIban
            ? ("no column names the bank of %s, which is no valid IBAN. If such accounts are all"
                    + " %s's, add %s. If they are non-members', add %s")
                .formatted(
                    show(at.account),
                    holder,
                    medium.declare("bank_names", "", String.valueOf(holder)),
                    medium.declare("bank_names", "", BankNames.OUTSIDER))
            : ("no column names its bank, and the IBAN %s may be any bank's. Give each member's"
                    + " country and bank code, as with %s. If all such accounts are %s's, add %s")
                .formatted(
                    show(at.account),
                    medium.declare("iban_banks", Ibans.formOf(at.account), "MEMBER"),
                    holder,
                    allOwn);
    return new Misread(Doubt.SHAPE, at.line, cause);
  }

  private String cell(Row row, Column end) {
    return row.bare(layout.field(end)).strip();
  }

  private String account(Row row, Column end) {
    Column account = end == Column.FROM_BANK ? Column.FROM_ACCOUNT : Column.TO_ACCOUNT;
    return Ids.unguarded(row.bare(layout.field(account)));
  }
}
