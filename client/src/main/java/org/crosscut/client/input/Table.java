package org.crosscut.client.input;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;

/** The rows below a file's header, as text. */
interface Table extends Closeable {
  /**
   * @param holder the bank whose own file it is, if it is one's
   * @param partition further columns, after the file's own, which the caller fills
   * @param backslashes see {@link Backslashes}
   */
  static Table open(
      Path file,
      InputOptions options,
      @Nullable String holder,
      List<String> partition,
      boolean backslashes,
      Dossier dossier)
      throws IOException {
    return switch (Format.of(file)) {
      case TEXT -> TextTable.open(file, options, holder != null, partition, backslashes);
      case PARQUET -> ParquetTable.open(file, options, holder != null, partition);
      case XML -> MessageTable.open(file, options.profile(), holder, partition, dossier);
    };
  }

  /** A file's columns and then its folders'. Some writers keep a partition's in the file too. */
  static List<String> header(List<String> own, List<String> partition) {
    List<String> simple = own.stream().map(Row::simplify).toList();
    Stream<String> more =
        partition.stream()
            .map(name -> simple.contains(Row.simplify(name)) ? name + " (folder)" : name);
    return Stream.concat(own.stream(), more).toList();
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

  /** Whether its bytes are decoded as the user says. */
  default boolean isText() {
    return false;
  }

  /** What the last row is, if it is on a statement. */
  default Entry entry() {
    return Entry.NONE;
  }

  /** What its user should know of the rows read so far, in sentences. */
  default List<String> remarks() {
    return List.of();
  }

  /** What else the last row is known by, if it is of a message. */
  default @Nullable Reference reference() {
    return null;
  }
}
