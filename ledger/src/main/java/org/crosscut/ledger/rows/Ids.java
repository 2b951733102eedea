package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * The spellings of one account id, and the ids that a tool wrote in place of the real one. A
 * placeholder would become one account that joins strangers, and an id that has been through a
 * number would split or merge accounts.
 */
public final class Ids {
  public static final int MAX_BYTES = 128;

  /** Gives an id in a range of UTF-8 its one spelling, or null if it has that already. */
  public interface Spelling {
    byte @Nullable [] respelled(byte[] text, int from, int to);
  }

  /** A valid IBAN in capitals without spaces, and any other id with composed accents (NFC). */
  public static final Spelling CANONICAL =
      (text, from, to) -> {
        byte[] iban = Ibans.respelled(text, from, to);
        return iban == null ? composed(text, from, to) : iban;
      };

  private static final Set<String> PLACEHOLDERS =
      Set.of(
          "null",
          "(null)",
          "<null>",
          "[null]",
          "\\n",
          "n/a",
          "n.a.",
          "na",
          "<na>",
          "nan",
          "none",
          "nil",
          "undefined",
          "unknown",
          "notprovided",
          "-",
          "--",
          "?",
          "#n/a",
          "#ref!",
          "#value!",
          "#name?",
          "#null!");
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int LONGEST_PLACEHOLDER = 11;
  private static final Predicate<String> NUMBER =
      Pattern.compile("\\d+\\.0+|\\d[.,]\\d+[eE]\\+?\\d+|\\d[eE]\\+\\d+").asMatchPredicate();

  private Ids() {}

  /** The id under which this account is kept. */
  public static String canonical(String id) {
    byte[] text = id.getBytes(UTF_8);
    byte[] respelled = CANONICAL.respelled(text, 0, text.length);
    return respelled == null ? id : new String(respelled, UTF_8);
  }

  /** A few characters grow as they are composed. An id that would be too long stays as it is. */
  private static byte @Nullable [] composed(byte[] text, int from, int to) {
    if (isAllBetween(text, from, to, 0, Byte.MAX_VALUE)) {
      return null;
    }
    byte[] composed = Normalizer.normalize(of(text, from, to), Normalizer.Form.NFC).getBytes(UTF_8);
    return composed.length > MAX_BYTES
            || Arrays.equals(composed, 0, composed.length, text, from, to)
        ? null
        : composed;
  }

  /** Both limits are ASCII, and included. It takes eight bytes at a time. */
  static boolean isAllBetween(byte[] text, int from, int to, int lowest, int highest) {
    long outside = 0;
    if (to - from < Long.BYTES) {
      for (int at = from; at < to; at++) outside |= (text[at] - lowest) | (highest - text[at]);
      return outside >= 0;
    }
    for (int at = from; at < to; at += Long.BYTES) {
      long word = (long) Packed.LONGS.get(text, Math.min(at, to - Long.BYTES));
      outside |=
          word | (word - lowest * EACH_BYTE) | (word + (Byte.MAX_VALUE - highest) * EACH_BYTE);
    }
    return (outside & (EACH_BYTE << 7)) == 0;
  }

  /**
   * An unquoted field without its padding, which may be NULs too, or the byte-order mark of a file
   * that was joined on. A quote after padding has been taken as text.
   */
  public static String unpadded(String field) {
    String bare = (field.startsWith("\uFEFF") ? field.substring(1) : field).trim().strip();
    boolean quoted = bare.length() > 1 && bare.startsWith("\"") && bare.endsWith("\"");
    return quoted ? bare.substring(1, bare.length() - 1).replace("\"\"", "\"") : bare;
  }

  /** 007 for ="007", which is how exports keep a spreadsheet from dropping the zeros. */
  public static String unguarded(String id) {
    boolean guarded = id.length() > 3 && id.startsWith("=\"") && id.endsWith("\"");
    return guarded ? id.substring(2, id.length() - 1) : id;
  }

  /** What is wrong with the id in this range of UTF-8, or null. It is quick for ordinary ids. */
  public static @Nullable Doubt doubt(byte[] text, int start, int end) {
    int from = start;
    int to = end;
    while (from < to && text[from] == ' ') {
      from++;
    }
    while (from < to && text[to - 1] == ' ') {
      to--;
    }
    if (from == to) {
      return null;
    }
    if (isDigit(text[to - 1])) {
      return isDigit(text[from]) && hasMark(text, from, to) && NUMBER.test(of(text, from, to))
          ? Doubt.DAMAGED_ID
          : null;
    }
    return (to - from <= LONGEST_PLACEHOLDER || text[from] == '#')
            && isPlaceholder(of(text, from, to))
        ? Doubt.PLACEHOLDER
        : null;
  }

  /** The objection to an id for which {@link #doubt} has given one. */
  public static Misread misread(Doubt doubt, String id, long line) {
    String cause =
        doubt == Doubt.PLACEHOLDER
            ? " stands for a missing id, and would join all who share it"
            : " looks like an id that was stored as a number, and so rounded or given decimals";
    return new Misread(doubt, line, "the account " + Misread.show(id) + cause);
  }

  static boolean isPlaceholder(String text) {
    // A spreadsheet fills a cell that is too narrow with hashes.
    return PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT))
        || (text.startsWith("###") && text.chars().allMatch(each -> each == '#'));
  }

  /** Every damaged form has a mark in one of these places. */
  private static boolean hasMark(byte[] text, int from, int to) {
    int last = to - 1;
    while (last > from && text[last] == '0') {
      last--;
    }
    return to - from > 2 && (!isDigit(text[from + 1]) || text[last] == '.');
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static String of(byte[] text, int from, int to) {
    return new String(text, from, to - from, UTF_8);
  }
}
