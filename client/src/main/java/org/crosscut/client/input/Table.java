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
        ? new ParquetTable(file, options, hasHolder)
        : TextTable.open(file, options, hasHolder);
  }

  Layout layout();

  /** The next row's fields in the header's order, or null at the end. */
  String @Nullable [] next() throws IOException;

  /** A digest of what the columns that are not in use held. Ask after the last row. */
  String digestOfOtherColumns() throws IOException;

  /** Where the last row is, for messages: "line 7". */
  String place();

  /** Whether the file's form hints that it was saved where commas mark decimals. */
  boolean suggestsDecimalComma();
}
