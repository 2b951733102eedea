package org.crosscut.client.input;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.client.input.Payment.End;
import org.crosscut.ledger.rows.BankNames;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Misread;

/**
 * What some entries of an input's statements tell about others, wherever they stand: an account's
 * IBAN, and the other party of a payment whose return names none. It takes readings of its own.
 */
final class Survey {
  /** Fewer are in many an IBAN by chance. */
  private static final int FEWEST_TELLING_DIGITS = 5;

  /** Some banks write it after the number. */
  private static final Pattern CURRENCY = Pattern.compile("(?<=\\d)\\W?[A-Z]{3}$");

  private final Map<End, Set<String>> ibans = new HashMap<>();
  private final Map<String, Set<End>> parties = new HashMap<>();

  void seeIban(End account, String iban) {
    ibans.computeIfAbsent(withoutBranch(account), _ -> new TreeSet<>()).add(Ids.canonical(iban));
  }

  /** The account under the IBAN that its entries give it. */
  End byIban(End account) {
    Set<String> given = ibans.getOrDefault(withoutBranch(account), Set.of());
    if (given.isEmpty()) return account;
    List<String> own =
        given.stream()
            .filter(iban -> given.size() == 1 || iban.endsWith(account.account()))
            .toList();
    if (own.size() != 1) {
      throw new BadInput(
          "entries give the account %s several IBANs, such as %s. Head its statements by its own."
              .formatted(Misread.show(account.account()), given.iterator().next()));
    }
    return new End(account.bank(), own.getFirst());
  }

  /**
   * An IBAN has its account's domestic number in it. It may pad each part of that with zeros, put
   * the parts in another order, and end with two check digits.
   */
  static boolean holds(String iban, End account) {
    String whole = Ids.canonical(iban);
    if (whole.equals(Ids.canonical(account.account()))) return true;
    String domestic = whole.substring(Math.min("DE00".length(), whole.length()));
    String number = account.account().toUpperCase(Locale.ROOT);
    List<String> parts =
        Stream.of(CURRENCY.matcher(number).replaceFirst("").split("\\W+"))
            .map(part -> part.replaceFirst("^0+", ""))
            .toList();
    String joined = String.join("", parts);
    return joined.length() >= FEWEST_TELLING_DIGITS
        ? parts.stream().allMatch(domestic::contains)
        : domestic.matches(".*000" + joined + "(\\d\\d)?");
  }

  static End withoutBranch(End account) {
    return new End(BankNames.withoutBranch(account.bank()), account.account());
  }

  /** The next reading finds the parties of the payments with this reference. */
  void want(String reference) {
    parties.putIfAbsent(reference, new HashSet<>());
  }

  boolean wantsParties() {
    return !parties.isEmpty();
  }

  void seeParty(String reference, End party) {
    Set<End> wanted = parties.get(reference);
    if (wanted != null) wanted.add(party);
  }

  /** Unless no payment has the reference, or payments with different parties do. */
  Optional<End> partyOf(String reference) {
    Set<End> found = parties.getOrDefault(reference, Set.of());
    return found.size() == 1 ? found.stream().findFirst() : Optional.empty();
  }
}
