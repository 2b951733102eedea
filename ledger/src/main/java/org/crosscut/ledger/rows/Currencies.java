package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.joining;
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
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;

/** The one currency that a text's rows may name, and the ways in which they name it. */
public final class Currencies {
  public static final int NO_COLUMN = -1;

  private static final int MAX_NAME_CHARS = 32;
  private static final Predicate<String> COLUMN =
      Pattern.compile("(currency|ccy)(code)?$").asPredicate();
  private static final Set<String> CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(toUnmodifiableSet());
  private static final Map<String, String> OTHER_NAMES = otherNames();

  private String lastSeen = "";
  private String one = "";
  private long firstLine;

  /** Several countries write $ and ¥, so those stay signs and equal no code. */
  private static Map<String, String> otherNames() {
    Map<String, String> names = new HashMap<>(Map.of("€", "EUR", "£", "GBP", "US$", "USD"));
    Currency.availableCurrencies()
        .sorted(Comparator.comparing(Currency::getCurrencyCode))
        .forEach(currency -> {
          String name = currency.getDisplayName(Locale.ENGLISH).toUpperCase(Locale.ROOT);
          names.putIfAbsent(name, currency.getCurrencyCode());
          names.putIfAbsent(currency.getNumericCodeAsString(), currency.getCurrencyCode());
        });
    names.keySet().removeAll(CODES);
    return Map.copyOf(names);
  }

  /** The ISO 4217 code for a code, number, sign or name; else the name in capitals; "" for none. */
  public static String canonical(String name) {
    String capitals =
        Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toUpperCase(Locale.ROOT);
    String code = OTHER_NAMES.getOrDefault(capitals, capitals);
    return Ids.isPlaceholder(code)
        ? ""
        : code.substring(0, Math.min(code.length(), MAX_NAME_CHARS));
  }

  /** Whether a {@linkplain #canonical canonical} name is an ISO 4217 code. */
  public static boolean isCode(String name) {
    return CODES.contains(name);
  }

  /** The field, among the {@code unused}, whose name says that it holds the currency. */
  public static int column(List<String> header, int[] unused, long line) {
    int[] found = named(header, unused, "currency"::equals);
    found = found.length > 0 ? found : named(header, unused, COLUMN);
    if (found.length > 1) {
      throw whichColumn(header, found, line);
    }
    return found.length == 0 ? NO_COLUMN : found[0];
  }

  private static int[] named(List<String> header, int[] fields, Predicate<String> test) {
    return IntStream.of(fields).filter(at -> test.test(Row.simplify(header.get(at)))).toArray();
  }

  static Misread whichColumn(List<String> header, int[] fields, long line) {
    String names =
        IntStream.of(fields).mapToObj(at -> Misread.show(header.get(at))).collect(joining(", "));
    return new Misread(
        Doubt.CURRENCY_COLUMN, line, "the amount's currency could be in any of " + names);
  }

  /** Notes what a row names, which may be nothing, and refuses a second currency. */
  public void see(String name, long line) {
    if (name.equals(lastSeen)) {
      return;
    }
    String named = canonical(name);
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

  /** The currency so far, or "". */
  public String one() {
    return one;
  }

  /** The first row that named it. */
  public long firstLine() {
    return firstLine;
  }
}
