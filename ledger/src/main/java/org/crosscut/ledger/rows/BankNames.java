package org.crosscut.ledger.rows;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/** Finds the bank at each end of a row: by its column, by the account's IBAN, or as the holder. */
final class BankNames {
  private static final int BIC = 8;
  private static final int BIC_WITH_BRANCH = 11;

  private final Layout layout;
  private final Profile profile;
  private final @Nullable String holder;
  private final Map<String, String> byIban = new HashMap<>();

  /** With no bank at either end, an IBAN may well be another bank's. */
  private final boolean doubtsIbans;

  BankNames(Layout layout, @Nullable String holder) {
    this.layout = layout;
    this.holder = holder;
    profile = layout.profile();
    profile
        .ibanBanks()
        .forEach((start, bank) -> byIban.put(Row.simplify(start).toUpperCase(Locale.ROOT), bank));
    doubtsIbans =
        !layout.has(Column.FROM_BANK)
            && !layout.has(Column.TO_BANK)
            && !(profile.rulesOut(Column.FROM_BANK) && profile.rulesOut(Column.TO_BANK));
  }

  boolean maps() {
    return !profile.bankNames().isEmpty()
        || !byIban.isEmpty()
        || !layout.has(Column.FROM_BANK)
        || !layout.has(Column.TO_BANK);
  }

  /** Only a text that has no such column leaves out its own bank: an empty cell may be any. */
  String of(Row row, Column end) {
    String name = row.bare(layout.field(end)).strip();
    if (name.isEmpty() && (doubtsIbans || !byIban.isEmpty())) {
      Column account = end == Column.FROM_BANK ? Column.FROM_ACCOUNT : Column.TO_ACCOUNT;
      String id = Ids.unguarded(row.bare(layout.field(account)));
      String iban = Ibans.withoutCheckDigits(id);
      if (iban != null) {
        return ofIban(iban, id, row.line());
      }
    }
    if (!layout.has(end) && holder != null) {
      return holder;
    }
    String member = profile.bankNames().get(name);
    if (member == null && name.length() == BIC_WITH_BRANCH) {
      member = profile.bankNames().get(name.substring(0, BIC));
    }
    return member == null ? name : member;
  }

  /** The longest start that is declared decides. Any other bank goes by its code. */
  private String ofIban(String iban, String id, long line) {
    if (byIban.isEmpty()) {
      Medium medium = layout.medium();
      throw new Misread(
          Doubt.SHAPE,
          line,
          ("no column names a bank, and the IBAN %s may be any bank's. Give each member's country"
                  + " and bank code, as with %s. If all accounts are %s's, add %s and %s")
              .formatted(
                  Misread.show(id),
                  medium.declare("iban_banks", Ibans.bankOf(iban), "MEMBER"),
                  holder,
                  medium.declare("columns", Column.FROM_BANK, ""),
                  medium.declare("columns", Column.TO_BANK, "")));
    }
    for (int length = iban.length(); length >= 2; length--) {
      String member = byIban.get(iban.substring(0, length));
      if (member != null) {
        return member;
      }
    }
    String code = Ibans.bankOf(iban);
    return profile.bankNames().getOrDefault(code, code);
  }
}
