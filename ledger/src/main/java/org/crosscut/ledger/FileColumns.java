package org.crosscut.ledger;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The columns that only a file's batches have, because they take the whole file to fill in. No
 * profile applies to such a batch.
 *
 * <pre>
 * written_amount   the amount and currency before --rates, which is compared in the amount's place
 * copy             with no ids: this is the file's k-th equal row, so the bank is to have k
 * again            with no ids: "true" adds the row on top of equal ones, once for this file's id
 * payees_entry     with ids by account: "true" if the id is a number in the payee's statement
 * inserted         of a change: "true" if the file has its row's insert too
 * </pre>
 */
final class FileColumns {
  private static final Pattern COPY = Pattern.compile("[1-9][0-9]{0,8}");

  private final int writtenAmount;
  private final int copy;
  private final int again;
  private final int payeesEntry;
  private final int inserted;

  /**
   * @param file null if the batch is no file's, and so has none of these columns
   */
  FileColumns(List<String> columns, @Nullable FileLoad file) {
    List<String> header = file == null ? List.of() : columns;
    inserted = header.indexOf("inserted");
    writtenAmount = header.indexOf("written_amount");
    copy = header.indexOf("copy");
    again = header.indexOf("again");
    payeesEntry = header.indexOf("payees_entry");
  }

  /** How many it has of those that say nothing of the transfer itself. */
  int counters() {
    return (copy < 0 ? 0 : 1) + (again < 0 ? 0 : 1);
  }

  /** The amount and its currency before they were converted, or "" if they were not. */
  String writtenAmount(CsvScanner row) {
    return row.bare(writtenAmount);
  }

  /** See {@link Transfer#copy}. */
  int copy(CsvScanner row) {
    String text = row.bare(copy);
    if (!text.isEmpty() && !COPY.matcher(text).matches()) {
      throw row.bad("copy " + row.quote(copy) + " is not a number from 1 to 999999999");
    }
    return text.isEmpty() ? 1 : Integer.parseInt(text);
  }

  /** See {@link Transfer#again}. */
  boolean again(CsvScanner row) {
    return isTrue(row, again, "again");
  }

  /** {@code otherwise} is the answer if there is no such column. */
  boolean isPayeesEntry(CsvScanner row, boolean otherwise) {
    return payeesEntry < 0 ? otherwise : isTrue(row, payeesEntry, "payees_entry");
  }

  boolean wasInserted(CsvScanner row) {
    return isTrue(row, inserted, "inserted");
  }

  private static boolean isTrue(CsvScanner row, int field, String name) {
    String text = row.bare(field);
    if (!text.isEmpty() && !text.equals("true")) {
      throw row.bad(name + " " + row.quote(field) + " is neither true nor empty");
    }
    return !text.isEmpty();
  }
}
