package org.crosscut.client.input;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.crosscut.ledger.rows.Layout;
import org.jspecify.annotations.Nullable;

/** The rows below a file's header, as text. */
interface Table extends Closeable {
  static Table open(Path file, InputOptions options, boolean hasHolder) throws IOException {
    return isParquet(file)
        ? ParquetTable.open(file, options, hasHolder)
        : TextTable.open(file, options, hasHolder);
  }

  static boolean isParquet(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet");
  }

  Layout layout();

  /** The next row, or null at the end. */
  @Nullable TableRow next() throws IOException;

  /** The last row's {@link TableRow#line}. */
  long line();

  /** Where a row is, for messages: "line 7". */
  String place(long line);

  /** Whether the file's form hints that it was saved where commas mark decimals. */
  boolean suggestsDecimalComma();

  /** Whether amounts are stored as numbers, so that no option about their marks concerns them. */
  default boolean hasTypedAmounts() {
    return false;
  }
}
