package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.IBANValidator;
import org.iban4j.CountryCode;
import org.iban4j.bban.BbanEntryType;
import org.iban4j.bban.BbanStructure;
import org.iban4j.bban.BbanStructureEntry;
import org.jspecify.annotations.Nullable;

/**
 * Gives a valid IBAN one spelling: capitals, with no spaces. Valid means that its country's length
 * and pattern and its check digits all hold, so that hardly any other id is touched by chance.
 *
 * <p>Stored ids depend on both libraries' patterns: a newer version of either needs a migration.
 */
final class Ibans {
  private static final int SHORTEST = 15;
  private static final int LONGEST = 34;
  private static final int LETTERS = 26;
  private static final Pattern SPACE = Pattern.compile("\\h");

  /** By country, what each character is: 'a' a letter, 'n' a digit, 'c' either. */
  private static final @Nullable String[] PATTERNS = patterns();

  private static final Predicate<String> MASKED =
      Pattern.compile("^..\\d*([*#\u2022\u2026]|\\.\\.|XX)").asPredicate();

  /** One UUID or digest in eighty starts as an IBAN does. */
  private static final Predicate<String> HEXADECIMAL =
      Pattern.compile("[A-F]{2}[\\d-]*[A-F][\\dA-F-]*|[A-F]{2}[\\d-]{30,}").asMatchPredicate();

  private static final Map<String, Code> CODES = codes();
  private static final Code USUAL_CODE = new Code(4, 8);

  /** Where a country's IBANs have their bank's code. */
  private record Code(int from, int to) {}

  private Ibans() {}

  /** The canonical form of the id in this range of UTF-8, or null if it needs no change. */
  static byte @Nullable [] respelled(byte[] text, int from, int to) {
    if (to - from < SHORTEST || isDigit(text[from]) || isCompact(text, from, to)) {
      return null;
    }
    byte[] iban = new byte[LONGEST];
    int length = 0;
    for (int at = from; at < to; at++) {
      int next = text[at] >= 'a' ? text[at] - 'a' + 'A' : text[at];
      if (next == ' ' || next == '\t') {
        continue;
      }
      if (next < 0) {
        return withOtherSpaces(new String(text, from, to - from, UTF_8));
      }
      if (length == LONGEST || !(isCapital(next) || (length > 1 && isDigit(next)))) {
        return null;
      }
      iban[length++] = (byte) next;
    }
    return length >= SHORTEST && isValid(iban, length) ? Arrays.copyOf(iban, length) : null;
  }

  /** A valid IBAN's country and the rest from its bank's code on, or null for any other id. */
  static @Nullable String withoutCheckDigits(String id) {
    String iban = Ids.canonical(id);
    return iban.length() >= SHORTEST && IBANValidator.getInstance().isValid(iban)
        ? iban.substring(0, 2) + iban.substring(codeOf(iban).from)
        : null;
  }

  /** The start of such a text, up to the end of its bank's code. */
  static String bankOf(String withoutCheckDigits) {
    Code code = codeOf(withoutCheckDigits);
    return withoutCheckDigits.substring(0, 2 + code.to - code.from);
  }

  /** Such a start as a user gives it, perhaps with the check letter that Italy puts first. */
  static String declaredStart(String given) {
    String start = Row.simplify(given).toUpperCase(Locale.ROOT);
    boolean hasLetter = start.length() > 3 && codeOf(start).from > 4 && isCapital(start.charAt(2));
    return hasLetter ? start.substring(0, 2) + start.substring(3) : start;
  }

  /** The country and bank code of an IBAN, also a masked or mistyped one. Otherwise "". */
  static String formOf(String id) {
    if (id.length() < SHORTEST / 2 || isDigit(id.charAt(0))) return "";
    String text = id.replace(" ", "").replace("\u00A0", "").toUpperCase(Locale.ROOT);
    String pattern =
        text.length() > 4 && isCapital(text.charAt(0)) && isCapital(text.charAt(1))
            ? PATTERNS[country(text.charAt(0), text.charAt(1))]
            : null;
    if (pattern == null || HEXADECIMAL.test(text)) return "";
    boolean whole =
        isDigit(text.charAt(2)) && text.length() >= Math.min(pattern.length() - 2, SHORTEST);
    if (!whole && !MASKED.test(text)) return "";
    Code code = codeOf(text);
    return text.substring(0, 2) + text.substring(code.from, Math.min(code.to, text.length()));
  }

  private static Code codeOf(String iban) {
    return CODES.getOrDefault(iban.substring(0, 2), USUAL_CODE);
  }

  private static Map<String, Code> codes() {
    Map<String, Code> codes = new HashMap<>();
    for (CountryCode country : BbanStructure.supportedCountries()) {
      int at = 4;
      for (BbanStructureEntry entry : BbanStructure.forCountry(country).getEntries()) {
        if (entry.getEntryType() == BbanEntryType.bank_code) {
          codes.put(country.name(), new Code(at, at + entry.getLength()));
        }
        at += entry.getLength();
      }
    }
    return codes;
  }

  private static byte @Nullable [] withOtherSpaces(String id) {
    String spaced = SPACE.matcher(id).replaceAll(" ");
    byte[] ascii = spaced.getBytes(UTF_8);
    return ascii.length == spaced.length() ? respelled(ascii, 0, ascii.length) : null;
  }

  private static boolean isValid(byte[] iban, int length) {
    return hasCheckDigits(iban, length)
        && (fitsPattern(iban, length)
            || IBANValidator.getInstance().isValid(new String(iban, 0, length, US_ASCII)));
  }

  /** ISO 13616: with its first four characters moved to the end, the number is 1 modulo 97. */
  private static boolean hasCheckDigits(byte[] iban, int length) {
    long rest = 0;
    for (int step = 4; step < length + 4; step++) {
      int at = step < length ? step : step - length;
      rest = isDigit(iban[at]) ? 10 * rest + iban[at] - '0' : 100 * rest + iban[at] - 'A' + 10;
      rest = rest >= 1L << 55 ? rest % 97 : rest;
    }
    return rest % 97 == 1;
  }

  private static boolean fitsPattern(byte[] iban, int length) {
    String pattern = PATTERNS[country(iban[0], iban[1])];
    boolean fits = pattern != null && pattern.length() == length;
    for (int at = 0; fits && pattern != null && at < length; at++) {
      fits = pattern.charAt(at) != (isDigit(iban[at]) ? 'a' : 'n');
    }
    return fits;
  }

  /** The library has the countries' patterns. Its own check made a bulk load three times slower. */
  private static @Nullable String[] patterns() {
    @Nullable String[] patterns = new String[LETTERS * LETTERS];
    for (CountryCode code : BbanStructure.supportedCountries()) {
      StringBuilder pattern = new StringBuilder("aann");
      BbanStructure.forCountry(code)
          .getEntries()
          .forEach(entry -> pattern.repeat(entry.getCharacterType().name(), entry.getLength()));
      patterns[country(code.name().charAt(0), code.name().charAt(1))] = pattern.toString();
    }
    return patterns;
  }

  private static int country(int first, int second) {
    return (first - 'A') * LETTERS + second - 'A';
  }

  /** One range, with no space or small letter in it, covers digits and capitals. */
  private static boolean isCompact(byte[] text, int from, int to) {
    return Ids.isAllBetween(text, from, to, '0', 'Z');
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isCapital(int character) {
    return character >= 'A' && character <= 'Z';
  }
}
