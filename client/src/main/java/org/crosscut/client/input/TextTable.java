package org.crosscut.client.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import org.crosscut.base.codec.Sha256;
import org.jspecify.annotations.Nullable;

/** Separated values, perhaps gzipped, with any title lines above the header skipped. */
final class TextTable implements Table {
  private static final String SEPARATORS = ",;\t|";
  private static final int MAX_ROWS_ABOVE_HEADER = 100;
  private static final int GZIP_BUFFER_BYTES = 1 << 16;

  private final Fields fields = new Fields();
  private final CsvReader<String[]> reader;
  private final Iterator<String[]> rows;
  private final Header header;
  private final Layout layout;
  private final int[] otherFields;
  private final Sha256 otherColumns = new Sha256();

  /** A row that may be the header, if {@code separator} is the file's. */
  private record Header(char separator, int row, long line, List<String> names, int score) {
    boolean beats(@Nullable Header other) {
      return other == null
          || score > other.score
          || (score == 0 && other.score == 0 && names.size() > other.names.size());
    }
  }

  private TextTable(Path file, InputOptions options, Header header, Layout layout)
      throws IOException {
    this.header = header;
    this.layout = layout;
    otherFields = layout.unusedFields();
    reader = reader(file, options, header.separator, fields);
    rows = reader.iterator();
    for (int row = 0; row <= header.row; row++) {
      rows.next();
    }
  }

  static TextTable open(Path file, InputOptions options, boolean hasHolder) throws IOException {
    Header best = null;
    for (char separator : SEPARATORS.toCharArray()) {
      Header candidate = findHeader(file, options, separator);
      if (candidate != null && candidate.beats(best)) {
        best = candidate;
      }
    }
    if (best == null) {
      throw new BadInput(
          "there is no header. The first line should be"
              + " from_bank,from_account,to_bank,to_account,amount");
    }
    try {
      return new TextTable(file, options, best, new Layout(best.names, options, hasHolder));
    } catch (BadInput refused) {
      throw new BadInput("line " + best.line + ": " + refused.getMessage());
    }
  }

  private static @Nullable Header findHeader(Path file, InputOptions options, char separator)
      throws IOException {
    Fields fields = new Fields();
    Header best = null;
    try (CsvReader<String[]> reader = reader(file, options, separator, fields)) {
      Iterator<String[]> rows = reader.iterator();
      for (int row = 0; row <= MAX_ROWS_ABOVE_HEADER && rows.hasNext(); row++) {
        List<String> names = List.of(rows.next());
        var candidate =
            new Header(separator, row, fields.line(), names, Layout.score(names, options));
        if (candidate.beats(best)) {
          best = candidate;
        }
      }
      return best;
    } catch (CsvParseException wrongSeparatorOrBadRow) {
      // A bad row below the header is reported when the rows are read.
      return best;
    }
  }

  private static CsvReader<String[]> reader(
      Path file, InputOptions options, char separator, Fields fields) throws IOException {
    InputStream bytes = bytesOf(file);
    try {
      return CsvReader.builder()
          .fieldSeparator(separator)
          .detectBomHeader(true)
          .allowUnclosedQuote(false)
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .build(fields, bytes, options.encoding());
    } catch (RuntimeException failure) {
      bytes.close();
      throw failure;
    }
  }

  /** The file's bytes, uncompressed. */
  static InputStream bytesOf(Path file) throws IOException {
    InputStream bytes = Files.newInputStream(file);
    try {
      boolean gzipped = file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
      return gzipped ? new GZIPInputStream(bytes, GZIP_BUFFER_BYTES) : bytes;
    } catch (IOException failure) {
      bytes.close();
      throw failure;
    }
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public String @Nullable [] next() {
    try {
      if (!rows.hasNext()) {
        return null;
      }
      String[] row = rows.next();
      for (int field : otherFields) {
        if (field < row.length && !row[field].isEmpty()) {
          otherColumns.add(row[field]);
        }
      }
      return row;
    } catch (CsvParseException malformed) {
      Throwable cause = malformed.getCause() == null ? malformed : malformed.getCause();
      throw new BadInput("the quotes are malformed (" + cause.getMessage() + ").");
    }
  }

  @Override
  public String digestOfOtherColumns() {
    return otherColumns.hex();
  }

  @Override
  public String place() {
    return "line " + fields.line();
  }

  @Override
  public boolean suggestsDecimalComma() {
    return header.separator == ';';
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /** Collects a row. Spaces around a field are padding unless they are inside its quotes. */
  private static final class Fields extends AbstractBaseCsvCallbackHandler<String[]> {
    private String[] row = new String[8];

    long line() {
      return getStartingLineNumber();
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      if (index == row.length) {
        row = Arrays.copyOf(row, 2 * index);
      }
      String field = new String(buffer, offset, length);
      row[index] = quoted ? field : unpad(field);
    }

    /** Fixed-width exports pad with NUL too. The parser takes a quote after padding as text. */
    private static String unpad(String field) {
      String bare = field.trim().strip();
      boolean quoted = bare.length() > 1 && bare.startsWith("\"") && bare.endsWith("\"");
      return quoted ? bare.substring(1, bare.length() - 1).replace("\"\"", "\"") : bare;
    }

    @Override
    protected void handleEmpty() {
      row[0] = "";
    }

    @Override
    protected String[] buildRecord() {
      return Arrays.copyOf(row, getFieldCount());
    }
  }
}
