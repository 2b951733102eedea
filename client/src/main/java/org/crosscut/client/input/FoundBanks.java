package org.crosscut.client.input;

import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Profile;

/** Makes members of the banks that an INPUT names, where each spelling would become one. */
final class FoundBanks {
  private FoundBanks() {}

  /** XXX is no branch. Any other two spellings that may be one bank are refused. */
  static List<String> among(Path input, SortedSet<String> spellings, Profile profile) {
    List<String> banks = new ArrayList<>();
    Map<String, String> byLook = new HashMap<>();
    for (String bank : spellings) {
      boolean declared = profile.bankNames().containsValue(bank);
      String head = declared ? null : BankNames.institutionOf(bank);
      if (head != null && bank.equals(head + "XXX") && spellings.contains(head)) {
        continue;
      }
      String look = Normalizer.normalize(head == null ? bank : head, Normalizer.Form.NFKC);
      String other =
          byLook.put(look.toLowerCase(Locale.ROOT).replaceAll("^\\p{P}+|\\p{P}+$", ""), bank);
      if (other != null) {
        throw new Failure(
            ("%s: the banks \"%s\" and \"%s\" may be one. If so, use --bank-names '%2$s=%3$s';"
                    + " if not, give one of them another name in the same way.")
                .formatted(input, other, bank));
      }
      banks.add(bank);
    }
    return List.copyOf(banks);
  }
}
