package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.text.Normalizer;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * The one currency that a text's rows may name, and the ways in which they name it.
 *
 * <p>A currency is an ISO 4217 code, or a sign that several share, such as $, which equals no code.
 * Both come from fixed lists, so a currency that is stored or sent on holds no text from a row.
 */
public final class Currencies {
  public static final int NO_COLUMN = -1;

  /** Banks write CNH for yuan that are held offshore. */
  private static final Set<String> CODES =
      Stream.concat(Currency.availableCurrencies().map(Currency::getCurrencyCode), Stream.of("CNH"))
          .collect(toUnmodifiableSet());

  /** Each shared sign, and a word in the English names of the currencies that are written so. */
  private static final Map<String, Predicate<String>> SHARED_SIGNS =
      Map.of(
          "$", Pattern.compile("Dollar|Peso|Real").asPredicate(),
          "¥", Pattern.compile("Yen|Yuan").asPredicate(),
          "KR", Pattern.compile("Kr[oó]n").asPredicate(),
          "RS", Pattern.compile("Rupee").asPredicate());

  /** Codes that are also words, names or countries. By themselves they name no currency. */
  static final Set<String> ALSO_WORDS =
      Set.of(
          "ALL", "AMD", "ANG", "ATS", "BAM", "BOB", "CHE", "COP", "CUP", "DEM", "ESP", "GEL", "LAK",
          "MAD", "MOP", "NAD", "PAB", "PEN", "PHP", "PTE", "ROL", "RON", "RUB", "SIT", "SOS", "TOP",
          "TRY", "USN", "XTS", "XXX", "KR", "RS");

  private static final Pattern WORD_OR_SIGN =
      Pattern.compile("(?<!\\p{L})[A-Z]{1,3}\\p{Sc}|\\p{Sc}|\\p{L}{3,}");

  /** Those of them that fill a whole column as nothing but a currency. */
  static final Set<String> SELDOM_WORDS = Set.of("PHP", "RON", "RUB", "TRY");

  /** Those that can well stand beside "amount", and mean something else. */
  private static final Set<String> MOSTLY_WORDS =
      Set.of("ALL", "CHE", "DEM", "ESP", "TOP", "XXX", "KR", "RS");

  /** Where two words meet with no space, as in "amountUsd" and "USDAMOUNT". */
  private static final Pattern JOINT =
      Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?i:(?<=amount)|(?=amount))");

  private static final Map<String, String> OTHER_NAMES = otherNames();

  private String lastSeen = "";
  private String one = "";
  private long firstLine;

  private static Map<String, String> otherNames() {
    Map<String, String> names = new HashMap<>();
    String[] usual =
        ("€ EUR EUROS EUR £ GBP US$ USD AU$ AUD S$ SGD RMB CNY 円 JPY ZŁ PLN KČ CZK ₽ RUB ₺ TRY ₴ UAH"
                + " KR. KR RS. RS ₦ NGN ฿ THB ₸ KZT ₾ GEL ₼ AZN ₵ GHS ₡ CRC ₲ PYG ₮ MNT ₭ LAK ৳ BDT")
            .split(" ");
    for (int at = 0; at < usual.length; at += 2) {
      names.put(usual[at], usual[at + 1]);
    }
    Currency.availableCurrencies()
        .sorted(Comparator.comparing(Currency::getCurrencyCode))
        .forEach(currency ->
            Stream.of(
                    currency.getDisplayName(Locale.ENGLISH),
                    currency.getSymbol(Locale.ENGLISH),
                    currency.getNumericCodeAsString(),
                    String.valueOf(currency.getNumericCode()))
                .forEach(name -> names.putIfAbsent(capitals(name), currency.getCurrencyCode())));
    // Codes that have no number have this one.
    names.keySet().removeAll(Set.of("0", "000"));
    names.keySet().removeAll(CODES);
    names.keySet().removeAll(SHARED_SIGNS.keySet());
    return Map.copyOf(names);
  }

  private static String capitals(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toUpperCase(Locale.ROOT);
  }

  /** The ISO 4217 code for a code, number, sign or name; else the name in capitals; "" for none. */
  public static String canonical(String name) {
    String capitals = capitals(name);
    String code = OTHER_NAMES.getOrDefault(capitals, capitals);
    return Ids.isPlaceholder(code) ? "" : code;
  }

  /** Whether a {@linkplain #canonical canonical} name is a currency. */
  public static boolean isKnown(String name) {
    return CODES.contains(name) || SHARED_SIGNS.containsKey(name);
  }

  /** Whether a {@linkplain #canonical canonical} name is an ISO 4217 code. */
  public static boolean isCode(String name) {
    return CODES.contains(name);
  }

  /** The more exact of two names that one amount has, such as USD for $; null if they disagree. */
  static @Nullable String both(String first, String second) {
    String one = canonical(first);
    String other = canonical(second);
    if (other.isEmpty() || one.equals(other) || isWritten(one, other)) {
      return first;
    }
    return one.isEmpty() || isWritten(other, one) ? second : null;
  }

  private static boolean isWritten(String code, String sign) {
    Predicate<String> word = SHARED_SIGNS.get(sign);
    return word != null
        && isCode(code)
        && word.test(
            Currency.getInstance(code.equals("CNH") ? "CNY" : code).getDisplayName(Locale.ENGLISH));
  }

  /** The currency of a row that may name one both in a column and beside its amount. */
  public static String ofRow(String column, String unit, long line) {
    String named = unit.isEmpty() || unit.equals(column) ? column : both(column, unit);
    if (named == null) {
      throw new Misread(
          Doubt.CURRENCY_COLUMN,
          line,
          "the amount is in %s, but a column says %s"
              .formatted(Misread.show(unit), Misread.show(column)));
    }
    return named;
  }

  /** The one currency that a heading such as "Amount (€)" or "amount_usd" names, or "". */
  public static String inHeading(String heading) {
    List<String> named =
        WORD_OR_SIGN
            .matcher(apart(heading))
            .results()
            .map(word -> canonical(word.group()))
            .filter(name ->
                isKnown(name)
                    && (!MOSTLY_WORDS.contains(name) || heading.contains("(" + name + ")")))
            .distinct()
            .toList();
    return named.size() == 1 ? named.getFirst() : "";
  }

  static String apart(String heading) {
    return JOINT.matcher(heading).replaceAll(" ");
  }

  /** Whether a word beside a number, such as kr or zł, is a currency and unlikely to be more. */
  static boolean isUnit(String word) {
    String name = canonical(word);
    return SHARED_SIGNS.containsKey(name) || (isCode(name) && !ALSO_WORDS.contains(capitals(word)));
  }

  /** Notes what a row names, which may be nothing, and refuses a second currency. */
  public void see(String name, long line) {
    if (name.equals(lastSeen)) {
      return;
    }
    String named = canonical(name);
    if (!named.isEmpty() && !isKnown(named)) {
      throw new Misread(
          named.contains("\uFFFD") ? Doubt.ENCODING : Doubt.NO_CURRENCY,
          line,
          "the currency " + Misread.show(name) + " is no ISO 4217 code or known sign");
    }
    if (one.isEmpty()) {
      one = named;
      firstLine = line;
    } else if (!named.isEmpty() && !named.equals(one)) {
      throw new Misread(
          Doubt.CURRENCIES,
          line,
          "this is in %s, but earlier amounts are in %s"
              .formatted(Misread.show(named), Misread.show(one)));
    }
    lastSeen = name;
  }

  /** Notes what a column or a header says of all amounts, which may tell what their sign means. */
  public void settle(String name, long line) {
    String known = one;
    one = "";
    lastSeen = "";
    long knownSince = known.isEmpty() ? line : firstLine;
    see(ofRow(name, known, knownSince), knownSince);
  }

  /** The currency so far, or "". */
  public String one() {
    return one;
  }

  /** The first row that named it. */
  public long firstLine() {
    return firstLine;
  }
}
