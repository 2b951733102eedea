package org.crosscut.client.input;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The rows below a file's header, as text. */
interface Table extends Closeable {
  static Table open(Path file, InputOptions options, boolean hasHolder) throws IOException {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet")
        ? ParquetTable.open(file, options, hasHolder)
        : TextTable.open(file, options, hasHolder);
  }

  Layout layout();

  /** Gives other fields from now on as that release and earlier ones digested them. */
  default void readAsRelease03() {}

  /** Reads on as release 0.2 would, and says whether that may give other account ids. */
  default boolean readAsRelease02() {
    return false;
  }

  /** The next row, or null at the end. */
  @Nullable TableRow next() throws IOException;

  /** A digest of what the columns that are not in use held. Ask after the last row. */
  String digestOfOtherColumns() throws IOException;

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
