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
 * @param literalIds whether ids that look damaged by a spreadsheet are taken as they are
 */
public record InputOptions(
    Map<Column, String> columns,
    @Nullable String bank,
    Map<String, String> bankNames,
    @Nullable DecimalMark decimalMark,
    Map<String, BigDecimal> rates,
    Set<Skip> skip,
    Charset encoding,
    boolean literalIds) {

  /** Says nothing, so anything ambiguous is refused. */
  public static final InputOptions DEFAULT =
      new InputOptions(
          Map.of(), null, Map.of(), null, Map.of(), Set.of(), StandardCharsets.UTF_8, false);

  /** The mark before the fraction; the other one may group thousands. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** Rows that cannot become transfers. */
  public enum Skip {
    /** A row that names a bank outside the consortium. */
    OUTSIDERS,
    /** A row with an empty bank, account or amount, such as a line of totals. */
    INCOMPLETE
  }
}
