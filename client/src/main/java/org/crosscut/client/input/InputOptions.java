package org.crosscut.client.input;

import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about files that cannot speak for themselves.
 *
 * @param columns the file's name for each column; an empty name says that there is no such column
 * @param bank the bank whose own export a single file is
 * @param bankNames the member that each of the file's names for a bank stands for
 * @param decimalMark the mark before the fraction in amounts
 * @param rates what one unit of each currency is worth
 * @param skip the kinds of row to leave out and count, instead of refusing the file
 * @param encoding of text files that have no byte-order mark
 * @param literalIds whether ids that look like placeholders, or damaged, are taken as they are
 * @param credits what a row that is marked as a credit stands for
 */
public record InputOptions(
    Map<Column, String> columns,
    @Nullable String bank,
    Map<String, String> bankNames,
    @Nullable DecimalMark decimalMark,
    Map<String, BigDecimal> rates,
    Set<Skip> skip,
    Charset encoding,
    boolean literalIds,
    @Nullable Credits credits) {

  /** Says nothing, so anything ambiguous is refused. */
  public static final InputOptions DEFAULT =
      new InputOptions(
          Map.of(), null, Map.of(), null, Map.of(), Set.of(), StandardCharsets.UTF_8, false, null);

  /** The mark before the fraction; the other one may group thousands. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** The things that a credit can be. */
  public enum Credits {
    /** Money that went from {@code to_account} to {@code from_account}. */
    INCOMING,
    /** The same, in a statement that also writes each debit with a minus. */
    SIGNED,
    /** The same, in a statement that instead writes each credit with a minus. */
    NEGATIVE,
    /** The reversal of a payment from {@code from_account} to {@code to_account}. */
    REVERSALS,
    /** A payment like any other: the columns already say who paid. */
    PAYMENTS
  }

  /** Rows that cannot become transfers. */
  public enum Skip {
    /** A row that names a bank outside the consortium. */
    OUTSIDERS,
    /** A row with an empty bank, account or amount, such as a line of totals. */
    INCOMPLETE,
    /** A row with an account such as NULL or N/A. */
    PLACEHOLDERS,
    /** A row marked as a credit, as where the file has each transfer's debit too. */
    CREDITS
  }

  /** Whether the user has asked for something to be done with the rows that are credits. */
  boolean actsOnCredits() {
    return skip.contains(Skip.CREDITS) || (credits != null && credits != Credits.PAYMENTS);
  }

  /** Whether a {@linkplain PlainLines plain} file's lines mean just what they say. */
  boolean leavesPlainLines() {
    return columns.isEmpty()
        && bankNames.isEmpty()
        && decimalMark != DecimalMark.COMMA
        && rates.isEmpty()
        && credits != Credits.SIGNED
        && credits != Credits.NEGATIVE
        && encoding.equals(StandardCharsets.UTF_8);
  }
}
