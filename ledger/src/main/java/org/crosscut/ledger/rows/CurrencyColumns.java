package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.joining;
import static org.crosscut.ledger.rows.Currencies.NO_COLUMN;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;

/**
 * What a header says of which column has the amount's currency. Only a plain name, such as "ccy",
 * settles that. One that says whose it is, such as "account_currency", is a guess that the other
 * columns' values must bear out, and one that belongs to another amount is not taken.
 */
public final class CurrencyColumns {
  private static final Predicate<String> READ_BY_NAME =
      Pattern.compile("(currency|ccy)(code)?$").asPredicate();
  private static final String CODE =
      "(?:code|cd|iso|4217|num|number|numeric|no|nr|id|key|alpha|name|desc|description|symbol|schl(?:ü|ue)ssel){0,3}";
  private static final Pattern NAME =
      Pattern.compile(
          "(?:code|iso)?(?<before>.*?)(?:(?<english>currency|ccy|crncy)|(?<!re|oc|in|con)curr?|devise|w(?:ä|ae?)hrungs?"
              + "|valuta|waluta|moneda|moeda|divisa|munt|d[öo]viz|parabirimi|валюта|币种|货币|通貨)"
              + CODE
              + "(?:of)?(?<after>(?<=of).*|txn?|trans.*|orig.*|fees?|)");
  private static final Pattern AMOUNT = Pattern.compile("amount|amt|value|betrag|montant");
  private static final Predicate<String> BEFORE_CONVERSION =
      Pattern.compile(
              "^(orig(inal)?|foreign|instructed|instd|fx|fremd|ursprungs)(trans.*|txn?|payment)?$")
          .asPredicate();

  /** Such as "is_foreign_currency". */
  private static final Predicate<String> A_FLAG =
      Pattern.compile("(?i)^(is|has)[\\W_].*(currency|ccy)$").asPredicate();

  /** "amount_in_base_currency" and "base_currency_amount" both stand for "base_amount". */
  private static final Pattern AMOUNT_IN_ONE =
      Pattern.compile(
          "(?i)(?:amount|amt|value)[\\W_]+in[\\W_](.*)(?:currency|ccy)$"
              + "|(?:currency|ccy)[\\W_]+(?:amount|amt)$");

  private static final Predicate<String> A_COST =
      Pattern.compile("(fee|charge|commission|tax|geb(ü|ue)hr)(s|en)?$").asPredicate();

  private final List<String> header;
  private final int[] unused;
  private final int amount;
  private final int named;
  private final boolean settled;

  /** Looks among the {@code unused} fields. */
  public CurrencyColumns(List<String> header, int[] unused, int amount) {
    this.header = header;
    this.unused = unused;
    this.amount = amount;
    int[] found = where(at -> READ_BY_NAME.test(name(at)));
    for (IntPredicate better :
        List.<IntPredicate>of(
            at -> name(at).equals("currency"),
            this::isPairedWithAmount,
            at -> owner(at).isEmpty(),
            at -> !isAnothers(at))) {
      int[] fewer = IntStream.of(found).filter(better).toArray();
      found = fewer.length == 0 ? found : fewer;
    }
    named = found.length == 1 ? found[0] : NO_COLUMN;
    // Beside "original_currency", a plain "currency" may not be that of "original_amount".
    int[] paired = where(this::isPairedWithAmount);
    settled =
        named != NO_COLUMN
            && (isPairedWithAmount(named) || (owner(named).isEmpty() && paired.length == 0));
  }

  private CurrencyColumns(List<String> header, int field) {
    this.header = header;
    unused = new int[0];
    amount = NO_COLUMN;
    named = field;
    settled = true;
  }

  /** The user has named this field, or {@link Currencies#NO_COLUMN}. */
  public static CurrencyColumns chosen(List<String> header, int field) {
    return new CurrencyColumns(header, field);
  }

  /** The column that is set aside by its name, even if it is another amount's. */
  public int named() {
    return named;
  }

  /** The column to read each row's currency from, or {@link Currencies#NO_COLUMN}. */
  public int taken() {
    return settled || named == NO_COLUMN || !isAnothers(named) ? named : NO_COLUMN;
  }

  /** For the columns whose values may still name the currency. */
  List<CurrencyWatch> watches() {
    return IntStream.of(where(at -> !settled && (!isAnothers(at) || amountOf(at) != NO_COLUMN)))
        .mapToObj(at -> new CurrencyWatch(at, hint(at), amount, amountOf(at)))
        .toList();
  }

  /**
   * For the columns of other amounts that are mostly in this one's currency, as fees are. Several
   * currencies there suggest several here.
   */
  List<CurrencyWatch> watchesOfOthers() {
    IntPredicate converted = at -> BEFORE_CONVERSION.test(owner(at)) && amountOf(at) != NO_COLUMN;
    return IntStream.of(where(at -> !settled && isAnothers(at) && !converted.test(at)))
        .mapToObj(at -> new CurrencyWatch(at, hint(at), amount, NO_COLUMN))
        .toList();
  }

  Misread whichOf(List<CurrencyWatch> watches) {
    String names =
        watches.stream().map(watch -> Misread.show(header.get(watch.field))).collect(joining(", "));
    return new Misread(
        Doubt.CURRENCY_COLUMN,
        Math.max(1, watches.getFirst().named.firstLine()),
        "the amount's currency could be in " + (watches.size() > 1 ? "any of " : "") + names);
  }

  private CurrencyWatch.Hint hint(int field) {
    Matcher parts = NAME.matcher(name(field));
    if (!parts.matches()) {
      return CurrencyWatch.Hint.NONE;
    }
    return parts.group("english") == null ? CurrencyWatch.Hint.LIKELY : CurrencyWatch.Hint.PLAIN;
  }

  private boolean isAnothers(int field) {
    String owner = owner(field);
    return !isPairedWithAmount(field)
        && (amountOf(field) != NO_COLUMN || BEFORE_CONVERSION.test(owner) || A_COST.test(owner));
  }

  private boolean isPairedWithAmount(int field) {
    return !owner(field).isEmpty() && owner(field).equals(withoutAmount(name(amount)));
  }

  /** The other amount that goes by this currency's name, as "fee_amount" by "fee_currency". */
  private int amountOf(int field) {
    String owner = owner(field);
    IntPredicate isItsAmount =
        at ->
            withoutAmount(name(at)).equals(owner)
                && (AMOUNT.matcher(name(at)).find() || A_COST.test(owner));
    return owner.isEmpty() || isPairedWithAmount(field)
        ? NO_COLUMN
        : IntStream.of(unused).filter(isItsAmount).findFirst().orElse(NO_COLUMN);
  }

  /** Whose currency the name says it is, or "". */
  private String owner(int field) {
    Matcher parts = NAME.matcher(name(field));
    return parts.matches() ? withoutAmount(parts.group("before") + parts.group("after")) : "";
  }

  private static String withoutAmount(String name) {
    return AMOUNT.matcher(name).replaceAll("");
  }

  private String name(int field) {
    String name = Currencies.apart(header.get(field)).strip();
    return A_FLAG.test(name)
        ? ""
        : Row.simplify(AMOUNT_IN_ONE.matcher(name).replaceFirst("$1amount"));
  }

  private int[] where(IntPredicate test) {
    return IntStream.of(unused).filter(test).toArray();
  }
}
