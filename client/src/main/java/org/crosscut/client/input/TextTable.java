package org.crosscut.client.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Medium;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Row;
import org.crosscut.ledger.rows.RowShape;
import org.jspecify.annotations.Nullable;

/** Separated values, perhaps gzipped, with any title lines above the header skipped. */
final class TextTable implements Table {
  private static final String SEPARATORS = ",;\t|";
  private static final int MAX_ROWS_ABOVE_HEADER = 100;

  /** A row that names this many of the five columns is a header, and no title. */
  private static final int HEADER_SCORE = 3;

  private static final int GZIP_BUFFER_BYTES = 1 << 16;

  private static final String ONE_TABLE = "Save each table as its own file, with its header first.";

  private final Fields fields = new Fields();
  private final LastByte bytes;
  private final CsvReader<TableRow> reader;
  private final Iterator<TableRow> rows;
  private final Header header;
  private final Layout layout;
  private final RowShape shape;
  private final InputOptions options;
  private boolean lastWasChecked;
  private boolean hasRows;
  private long lastLine;
  private boolean ended;
  private final LastField lastField;

  /** Gives the bytes from their start. */
  private interface Text {
    InputStream open() throws IOException;
  }

  /** A row that may be the header, if {@code separator} is the file's. */
  private record Header(
      char separator, List<TableRow> above, long line, List<String> names, int score) {
    boolean beats(@Nullable Header other) {
      return other == null
          || score > other.score
          || (score == 0 && other.score == 0 && names.size() > other.names.size());
    }
  }

  private TextTable(Text text, InputOptions options, Header header, Layout layout)
      throws IOException {
    this.header = header;
    this.layout = layout;
    this.options = options;
    shape = layout.shape(header.separator, header.names.size());
    lastField = new LastField(layout, header.names.size() - 1);
    bytes = new LastByte(text.open());
    reader = reader(bytes, options, header.separator, fields);
    rows = reader.iterator();
    for (int row = 0; row <= header.above.size(); row++) {
      rows.next();
    }
  }

  static TextTable open(
      Path file,
      InputOptions options,
      boolean hasHolder,
      List<String> partition,
      boolean backslashes)
      throws IOException {
    Text text = () -> backslashes ? new Backslashes(bytesOf(file)) : bytesOf(file);
    Header best = null;
    for (char separator : SEPARATORS.toCharArray()) {
      Header candidate = findHeader(text, options, separator);
      if (candidate != null && candidate.beats(best)) {
        best = candidate;
      }
    }
    if (best == null) {
      throw new BadInput(
          "there is no header. The first line should be"
              + " from_bank,from_account,to_bank,to_account,amount");
    }
    List<String> names = Table.header(best.names, partition);
    Layout layout = new Layout(names, best.line, options.profile(), Medium.FILE, hasHolder);
    for (TableRow title : best.above) {
      if (isHeader(title, options)
          || layout.shape(best.separator).readsAsTransfer(List.of(title.values()))) {
        throw new BadInput(
            "line %d: this reads as part of a table, but the header is below it, on line %d. %s"
                .formatted(title.line(), best.line, ONE_TABLE));
      }
    }
    return new TextTable(text, options, best, layout);
  }

  private static boolean isHeader(TableRow row, InputOptions options) {
    return Layout.score(List.of(row.values()), options.profile()) >= HEADER_SCORE;
  }

  private static @Nullable Header findHeader(Text text, InputOptions options, char separator)
      throws IOException {
    Fields fields = new Fields();
    Header best = null;
    try (CsvReader<TableRow> reader = reader(text.open(), options, separator, fields)) {
      Iterator<TableRow> rows = reader.iterator();
      List<TableRow> above = new ArrayList<>();
      while (above.size() <= MAX_ROWS_ABOVE_HEADER && rows.hasNext()) {
        TableRow row = rows.next();
        List<String> names = List.of(row.values());
        var candidate =
            new Header(
                separator,
                List.copyOf(above),
                row.line(),
                names,
                Layout.score(names, options.profile()));
        if (candidate.beats(best)) {
          best = candidate;
        }
        above.add(row);
      }
      return best;
    } catch (CsvParseException wrongSeparatorOrBadRow) {
      // A bad row below the header is reported when the rows are read.
      return best;
    }
  }

  private static CsvReader<TableRow> reader(
      InputStream bytes, InputOptions options, char separator, Fields fields) throws IOException {
    try {
      return grammar(separator).build(fields, bytes, options.encoding());
    } catch (RuntimeException failure) {
      bytes.close();
      throw failure;
    }
  }

  static CsvReader.CsvReaderBuilder grammar(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /** The file's bytes, uncompressed. The JDK's gzip would pass over a last member that is cut. */
  static InputStream bytesOf(Path file) throws IOException {
    InputStream bytes = new BufferedInputStream(Files.newInputStream(file), GZIP_BUFFER_BYTES);
    try {
      bytes.mark(2);
      boolean hasMagic = bytes.read() == 0x1f && bytes.read() == 0x8b;
      bytes.reset();
      boolean gzipped = hasMagic || file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
      return gzipped ? new GzipCompressorInputStream(bytes, true) : bytes;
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
  public @Nullable TableRow next() {
    try {
      while (rows.hasNext()) {
        TableRow row = rows.next();
        lastLine = row.line();
        lastWasChecked = !row.isBlank() && !repeatsTheTop(row);
        if (lastWasChecked) {
          hasRows = true;
          shape.check(row);
          lastField.see(row);
          return row;
        }
      }
      finish();
      return null;
    } catch (CsvParseException malformed) {
      Throwable cause = malformed.getCause() == null ? malformed : malformed.getCause();
      if (cause instanceof Misread misread) {
        throw misread;
      }
      if (cause instanceof IOException unreadable) {
        throw new UncheckedIOException(unreadable);
      }
      throw new BadInput("the quotes are malformed (" + cause.getMessage() + ").");
    }
  }

  /** Whether it is the header or a title again, as in joined files. Another header is refused. */
  private boolean repeatsTheTop(TableRow row) {
    List<String> values = Arrays.asList(row.values());
    if (shape.readsAsTransfer(values)) {
      return false;
    }
    if (!isHeader(row, options)) {
      return header.above.stream().anyMatch(title -> Arrays.equals(title.values(), row.values()));
    }
    if (!simplified(values).equals(simplified(header.names))
        || !Currencies.inHeading(row.text(layout.field(Column.AMOUNT)))
            .equals(layout.currencyOfHeading())) {
      throw new BadInput("this is a second header, with other columns. " + ONE_TABLE);
    }
    return true;
  }

  private static List<String> simplified(List<String> names) {
    return names.stream().map(Row::simplify).toList();
  }

  boolean hasRows() {
    return hasRows;
  }

  /** Ask after the last row. */
  boolean endsLine() {
    return !lastWasChecked || bytes.endsLine(options.encoding());
  }

  private void finish() {
    ended = true;
    boolean lineEnds = endsLine();
    shape.finish(lineEnds);
    if (!lineEnds && !bytes.endsQuote()) lastField.requireWhole();
  }

  @Override
  public long line() {
    return ended ? lastLine : fields.line();
  }

  @Override
  public String place(long line) {
    return "line " + line;
  }

  @Override
  public boolean suggestsDecimalComma() {
    return header.separator != ',';
  }

  @Override
  public boolean isText() {
    return true;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /** Collects a row. Spaces around a field are padding unless they are inside its quotes. */
  static final class Fields extends AbstractBaseCsvCallbackHandler<TableRow> {
    private static final String HOLE = "\0".repeat(RowShape.SECTOR_BYTES);

    private String[] row = new String[8];
    private boolean spansLines;

    long line() {
      return getStartingLineNumber();
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      if (index == row.length) {
        row = Arrays.copyOf(row, 2 * index);
      }
      String field = new String(buffer, offset, length);
      if (length >= HOLE.length() && field.contains(HOLE)) {
        throw RowShape.hole(line());
      }
      spansLines |= quoted && (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0);
      row[index] = quoted ? field : Ids.unpadded(field);
    }

    @Override
    protected void handleEmpty() {
      row[0] = "";
    }

    @Override
    protected TableRow buildRecord() {
      TableRow built = new TableRow(Arrays.copyOf(row, getFieldCount()), line(), spansLines);
      spansLines = false;
      return built;
    }
  }
}
