package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import org.iban4j.CountryCode;
import org.iban4j.IbanUtil;
import org.jspecify.annotations.Nullable;

/**
 * Gives a valid IBAN one spelling: capitals, with no spaces. Valid means that its country's length
 * and pattern and its check digits all hold, so that hardly any other id is touched by chance.
 */
public final class Ibans {
  private static final int SHORTEST = 15;
  private static final int LONGEST = 34;

  private Ibans() {}

  /** The id under which this account is kept. */
  public static String canonical(String id) {
    if (id.length() < SHORTEST) {
      return id;
    }
    byte[] text = id.getBytes(UTF_8);
    byte[] respelled = respelled(text, 0, text.length);
    return respelled == null ? id : new String(respelled, US_ASCII);
  }

  /** The canonical form of the id in this range of UTF-8, or null if it needs no change. */
  public static byte @Nullable [] respelled(byte[] text, int from, int to) {
    if (to - from < SHORTEST || isDigit(text[from]) || isCompact(text, from, to)) {
      return null;
    }
    String id = new String(text, from, to - from, UTF_8);
    byte[] compact = new byte[LONGEST];
    int length = 0;
    for (int at = 0; at < id.length(); at++) {
      char next = id.charAt(at);
      if (next == '\t' || Character.isSpaceChar(next)) {
        continue;
      }
      int capital = next >= 'a' && next <= 'z' ? next - 'a' + 'A' : next;
      boolean fits = length < 2 ? isCapital(capital) : isDigit(capital);
      if (length == LONGEST || !(fits || (length >= 4 && isCapital(capital)))) {
        return null;
      }
      compact[length++] = (byte) capital;
    }
    String iban = new String(compact, 0, length, US_ASCII);
    return length >= SHORTEST && isValid(iban) ? iban.getBytes(US_ASCII) : null;
  }

  /** The library refuses by exceptions, which are too slow for a file of hashes. */
  private static boolean isValid(String iban) {
    CountryCode country = CountryCode.getByCode(iban.substring(0, 2));
    return country != null
        && IbanUtil.isSupportedCountry(country)
        && IbanUtil.getIbanLength(country) == iban.length()
        && IbanUtil.isValid(iban);
  }

  /** One range, with no space or small letter in it, covers digits and capitals. */
  private static boolean isCompact(byte[] text, int from, int to) {
    int outside = 0;
    for (int at = from; at < to; at++) {
      outside |= (text[at] - '0') | ('Z' - text[at]);
    }
    return outside >= 0;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isCapital(int character) {
    return character >= 'A' && character <= 'Z';
  }
}
