package org.crosscut.ledger.rows;

import static org.crosscut.ledger.rows.Misread.show;

import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.iban4j.CountryCode;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a name, a BIC or an IBAN is a member's, a non-member's or unknown, wherever it
 * stands: in a row, in a message, or in the name of a file or partition. It belongs to one thread.
 */
public final class BankNames {
  /** Declared in a member's place, this says that a bank is no member. */
  public static final String OUTSIDER = "outsider";

  /** A SWIFT address has its terminal's letter before the branch. */
  private static final Pattern BIC =
      Pattern.compile("([A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2})(?:[A-Z]?([A-Z0-9]{3}))?");

  /**
   * After eight characters, this declares all of their BICs that are not declared by themselves.
   */
  private static final String ALL_OTHERS = "*";

  private static final int BIC_WITHOUT_BRANCH = 8;
  private static final int MOST_REMEMBERED = 1 << 16;

  /** What is known of a bank. */
  public enum Kind {
    MEMBER,
    OUTSIDER,
    /** It may be a member, so its rows are refused. */
    UNKNOWN
  }

  /**
   * @param name a member's own name; of any other bank, what the text calls it
   * @param doubt why it is unknown, and what settles that
   */
  public record Bank(String name, Kind kind, String doubt) {}

  private final Profile profile;
  private final Collection<String> members;
  private final Medium medium;
  private final Map<String, String> ibanKeys = new HashMap<>();
  private final Map<String, Bank> byName = new HashMap<>();
  private final Map<String, Bank> byCode = new HashMap<>();

  /** The BICs that several banks have, or that are not declared by themselves. */
  private final Set<String> loose = new HashSet<>();

  /**
   * @param members with those that have left; empty while they are still to be found in the text
   */
  public BankNames(Profile profile, Collection<String> members, Medium medium) {
    this.profile = profile;
    this.members = members;
    this.medium = medium;
    profile.ibanBanks().keySet().forEach(key -> ibanKeys.put(Ibans.declaredStart(key), key));
  }

  /** The first eight characters of a BIC, unless other banks have them too. Otherwise the name. */
  public static String withoutBranch(String name) {
    String institution = institutionOf(name);
    if (institution == null) return name;
    return BicGroups.isShared(institution) ? bic(name) : institution;
  }

  /** A BIC's first eight characters, which all branches share. Null for any other name. */
  public static @Nullable String institutionOf(String name) {
    Matcher bic = BIC.matcher(name);
    return bic.matches() && CountryCode.getByCode(name.substring(4, 6)) != null
        ? bic.group(1)
        : null;
  }

  /** Follows the advice to declare this name, if it is a branch's BIC. */
  public static String adviceOnBranches(String name) {
    String institution = institutionOf(name);
    return institution == null || bic(name).equals(institution)
        ? ""
        : " The name %s declares all BICs that begin so.".formatted(institution + ALL_OTHERS);
  }

  /** Whether a cell names no bank: it is empty, or has a word such as NULL. */
  boolean isMissing(String name) {
    return name.isEmpty() || (Ids.isPlaceholder(name) && !members.contains(name));
  }

  public Bank named(String name) {
    if (byName.size() == MOST_REMEMBERED) {
      byName.clear();
      loose.clear();
    }
    return byName.computeIfAbsent(name, this::resolve);
  }

  private Bank resolve(String name) {
    String bic = bic(name.replace(" ", "").toUpperCase(Locale.ROOT));
    if (BicGroups.isShared(bic)) loose.add(name);
    if (profile.bankNames().containsKey(name) || members.contains(name)) return known(name);
    Set<String> spellings = new LinkedHashSet<>(profile.bankNames().keySet());
    spellings.addAll(members);
    String institution = bic.isEmpty() ? "" : bic.substring(0, BIC_WITHOUT_BRANCH);
    Bank byBic = bic.isEmpty() ? null : ofBic(name, bic, spellings);
    if (byBic != null) return byBic;
    List<String> looks = List.of(look(name), look(institution));
    for (String spelling : members.isEmpty() ? Set.<String>of() : spellings) {
      // Cooperative banks share eight characters, so a branch is in doubt only with its head.
      boolean isHead = !bic.isEmpty() && knownBic(spelling).startsWith(bic);
      String look = look(spelling);
      if ((isHead || (!look.isEmpty() && looks.contains(look)))
          && known(spelling).kind != Kind.OUTSIDER) {
        return alike(name, "bank_names", known(spelling).name);
      }
    }
    return new Bank(name, Kind.OUTSIDER, "");
  }

  private @Nullable Bank ofBic(String name, String bic, Set<String> spellings) {
    String institution = bic.substring(0, BIC_WITHOUT_BRANCH);
    Bank head = null;
    for (String spelling : spellings) {
      String declared = knownBic(spelling);
      if (declared.equals(bic)) return known(spelling);
      if (head == null && declared.equals(institution)) head = known(spelling);
    }
    loose.add(name);
    String others = institution + ALL_OTHERS;
    if (profile.bankNames().containsKey(others)) {
      Bank all = known(others);
      // Each non-member has ids of its own, so it keeps its name unless a bank would doubt that.
      boolean isClear = members.stream().noneMatch(member -> member.startsWith(institution));
      return all.kind == Kind.OUTSIDER && isClear ? new Bank(name, Kind.OUTSIDER, "") : all;
    }
    if (head == null || head.kind != Kind.MEMBER) return head;
    return new Bank(
        name,
        Kind.UNKNOWN,
        "%s. Other banks' BICs may begin with %s too, and the name %s declares all that are not declared yet"
            .formatted(alike(name, "bank_names", head.name).doubt, institution, others));
  }

  private Bank known(String spelling) {
    return declared("bank_names", spelling, profile.bankNames().getOrDefault(spelling, spelling));
  }

  private Bank declared(String field, String key, String member) {
    if (members.contains(member)) return new Bank(member, Kind.MEMBER, "");
    if (member.equals(OUTSIDER) || member.isEmpty()) return new Bank(member, Kind.OUTSIDER, "");
    if (members.isEmpty()) return new Bank(member, Kind.MEMBER, "");
    return new Bank(
        member,
        Kind.UNKNOWN,
        "%s names %s, which is not a member. The members are %s. If the bank is none of them, use %s"
            .formatted(
                medium.declare(field, key, member),
                show(member),
                String.join(", ", members),
                medium.declare(field, key, OUTSIDER)));
  }

  private Bank alike(String name, String field, String member) {
    return new Bank(
        name,
        Kind.UNKNOWN,
        "the bank %s is not a member, but may be %s. If it is, use %s. If not, use %s"
            .formatted(
                show(name),
                member,
                medium.declare(field, name, member),
                medium.declare(field, name, OUTSIDER)));
  }

  /** In its shortest form, since XXX is no branch. Empty for any other name. */
  private static String bic(String name) {
    Matcher bic = BIC.matcher(name);
    if (!bic.matches()) return "";
    String branch = bic.group(2);
    return bic.group(1) + (branch == null || branch.equals("XXX") ? "" : branch);
  }

  /** Many a word of eight letters would pass for a BIC, if it were in capitals. */
  private String knownBic(String spelling) {
    boolean declared = profile.bankNames().containsKey(spelling);
    if (declared && spelling.equals(spelling.toLowerCase(Locale.ROOT))) {
      return bic(spelling.toUpperCase(Locale.ROOT));
    }
    return declared || institutionOf(spelling) != null ? bic(spelling) : "";
  }

  /** The same for names that differ in case, accents or marks, or that went through a number. */
  private static String look(String name) {
    String plain = Normalizer.normalize(name, Normalizer.Form.NFKD);
    String simple = Row.simplify(plain.endsWith(".0") ? plain.replace(".0", "") : plain);
    return simple.startsWith("0") ? simple.replaceFirst("^0+(?=.)", "") : simple;
  }

  /**
   * The bank of an account, unless neither its name nor an IBAN says. A member's IBAN outweighs a
   * name that is no member's, such as a correspondent's. And a declared bank code outweighs a
   * {@link #loose} BIC.
   */
  public Optional<Bank> of(String name, String account) {
    Bank named = isMissing(name) ? null : named(name);
    if (named != null && named.kind != Kind.OUTSIDER) {
      String iban =
          ibanKeys.isEmpty() || !loose.contains(name) ? null : Ibans.withoutCheckDigits(account);
      Bank declared = iban == null ? null : ofDeclaredStart(iban, Ibans.bankOf(iban).length());
      if (declared != null || named.kind == Kind.MEMBER)
        return Optional.of(declared == null ? named : declared);
    }
    Bank byIban = ofIban(account, named != null);
    boolean prevails = named == null || (byIban != null && byIban.kind == Kind.MEMBER);
    return Optional.ofNullable(prevails ? byIban : named);
  }

  /** The longest start that is declared decides. Any other bank goes by its code. */
  private @Nullable Bank ofIban(String id, boolean onlyByWholeCode) {
    String iban = ibanKeys.isEmpty() ? null : Ibans.withoutCheckDigits(id);
    if (iban == null) return null;
    String code = Ibans.bankOf(iban);
    Bank declared = ofDeclaredStart(iban, onlyByWholeCode ? code.length() : 2);
    if (declared != null) return declared;
    if (byCode.size() == MOST_REMEMBERED) byCode.clear();
    return byCode.computeIfAbsent(code, this::ofUndeclaredCode);
  }

  private @Nullable Bank ofDeclaredStart(String iban, int shortest) {
    for (int length = iban.length(); length >= shortest; length--) {
      String key = ibanKeys.get(iban.substring(0, length));
      if (key != null) {
        return declared("iban_banks", key, profile.ibanBanks().getOrDefault(key, ""));
      }
    }
    return null;
  }

  /** In some countries the code is the start of the bank's BIC. */
  private Bank ofUndeclaredCode(String code) {
    if (profile.bankNames().containsKey(code) || members.contains(code)) return known(code);
    String start = code.substring(2) + code.substring(0, 2);
    for (String spelling : profile.bankNames().keySet()) {
      if (knownBic(spelling).startsWith(start) && known(spelling).kind == Kind.MEMBER) {
        return alike(code, "iban_banks", known(spelling).name);
      }
    }
    return new Bank(code, Kind.OUTSIDER, "");
  }
}
