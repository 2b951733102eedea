package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.ledger.rows.Misread.show;

import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReadStore;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Medium;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/**
 * A Parquet file, with its pages' checksums verified. A nested column reads as empty, and each part
 * of it as a further column, with a name such as {@code money.currency}.
 */
final class ParquetTable implements Table {
  /** Bytes that are shown as hexadecimal only because of the NULs at their end. */
  private static final Predicate<String> TEXT_AND_NULS =
      Pattern.compile("0x(?:(?:[2-7]\\p{XDigit})+(?:00){2,}|(?:[2-7]\\p{XDigit}){7,}00)")
          .asMatchPredicate();

  private final ParquetFileReader reader;
  private final MessageType schema;
  private final Layout layout;
  private final List<Leaf> leaves = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private final boolean literalIds;
  private List<ColumnReader> columns = List.of();
  private final Iterator<BlockMetaData> groups;

  /** For each leaf that is used, what the footer says of it in the present group. */
  private @Nullable ParquetRange[] ranges = {};

  private long leftInGroup;
  private long row;
  private boolean lacksChecksums;

  /** A column of values, and the field that shows it. */
  private record Leaf(int field, ColumnDescriptor column) {}

  private ParquetTable(
      ParquetFileReader reader, InputOptions options, boolean hasHolder, List<String> partition) {
    this.reader = reader;
    groups = reader.getRowGroups().stream().filter(group -> group.getRowCount() > 0).iterator();
    schema = reader.getFileMetaData().getSchema();
    schema.getFields().forEach(field -> names.add(field.getName()));
    for (ColumnDescriptor column : schema.getColumns()) {
      String[] path = column.getPath();
      boolean repeated = column.getMaxRepetitionLevel() > 0;
      if (path.length == 1 && !repeated) {
        leaves.add(new Leaf(schema.getFieldIndex(path[0]), column));
      } else {
        leaves.add(new Leaf(names.size(), column));
        names.add(String.join(".", path) + (repeated ? " (list)" : ""));
      }
    }
    literalIds = options.profile().literalIds();
    layout =
        withoutUndeclaredParts(() ->
            new Layout(
                Table.header(names, partition), 0, options.profile(), Medium.FILE, hasHolder));
    for (Column column : Column.values()) {
      if (layout.has(column) && layout.field(column) < names.size()) {
        checkType(column, options);
      }
    }
    reader.setRequestedSchema(leaves.stream().map(Leaf::column).toList());
  }

  /** A part such as {@code settlement.status} may be of something else than the transfer. */
  private Layout withoutUndeclaredParts(Supplier<Layout> byNames) {
    Layout found = byNames.get();
    IntPredicate isPart = field -> field >= schema.getFieldCount() && field < names.size();
    for (Column column : EnumSet.range(Column.TRANSACTION_ID, Column.OPERATION)) {
      if (found.profile().columns().containsKey(column)) continue;
      for (int[] parts; (parts = found.fieldsOf(column).filter(isPart).toArray()).length > 0; ) {
        String name = names.set(parts[0], names.get(parts[0]) + " (nested)");
        found = byNames.get();
        if (found.fieldsOf(column).noneMatch(found::needs)) {
          throw new BadInput(
              "the nested %s may be the transfer's %s. If it is, add --columns %2$s=%3$s. If not, add --columns %2$s=."
                  .formatted(show(name), column, name));
        }
      }
    }
    return found;
  }

  static ParquetTable open(
      Path file, InputOptions options, boolean hasHolder, List<String> partition)
      throws IOException {
    ParquetFileReader reader;
    try {
      reader =
          ParquetFileReader.open(
              ParquetReader.makeInputFile(file.toFile()),
              ParquetReadOptions.builder(new PlainParquetConfiguration())
                  .usePageChecksumVerification(true)
                  .withCodecFactory(new ParquetCodecs())
                  .build());
    } catch (RuntimeException damaged) {
      throw new BadInput("this is not a whole Parquet file.");
    }
    try {
      ParquetFooter.requireConsistent(file, reader.getFileMetaData().getSchema().getColumns());
      ParquetTable table = new ParquetTable(reader, options, hasHolder, partition);
      table.lacksChecksums = ParquetFooter.lacksChecksums(file, reader);
      return table;
    } catch (IOException | RuntimeException refused) {
      reader.close();
      throw refused;
    }
  }

  @Override
  public List<String> remarks() {
    return lacksChecksums
        ? List.of(
            "its Parquet pages have no checksums, so a flipped bit may go unnoticed. PyArrow writes"
                + " them with write_page_checksum=True.")
        : List.of();
  }

  private PrimitiveType typeOf(Column column) {
    return leaves.stream()
        .filter(
            leaf -> leaf.field == layout.field(column) && leaf.column.getMaxRepetitionLevel() == 0)
        .findFirst()
        .orElseThrow(() ->
            new BadInput(
                "column %s is nested, but %s is a single value. Name its part, as in --columns %2$s=%s.PART."
                    .formatted(nameOf(column), column, names.get(layout.field(column)))))
        .column
        .getPrimitiveType();
  }

  private String nameOf(Column column) {
    return show(names.get(layout.field(column)));
  }

  private void checkType(Column column, InputOptions options) {
    PrimitiveType type = typeOf(column);
    boolean floating =
        List.of(PrimitiveTypeName.FLOAT, PrimitiveTypeName.DOUBLE)
            .contains(type.getPrimitiveTypeName());
    if (column == Column.AMOUNT && type.getPrimitiveTypeName() == PrimitiveTypeName.FLOAT) {
      throw new BadInput(
          "column "
              + nameOf(column)
              + " holds 32-bit floating-point numbers, whose seven digits lose cents. Export it"
              + " again from its source, as decimals, doubles or text.");
    }
    // Pandas gives this type to a column with no values, and to flags with gaps.
    if (floating
        && !List.of(Column.AMOUNT, Column.CURRENCY, Column.DIRECTION, Column.STATUS)
            .contains(column)) {
      throw new BadInput(
          "column "
              + nameOf(column)
              + " holds floating-point numbers, which round ids. Save it as text.");
    }
    if ((column == Column.FROM_ACCOUNT || column == Column.TO_ACCOUNT)
        && type.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation decimal
        && decimal.getScale() > 0
        && !options.profile().literalIds()) {
      throw new BadInput(
          ("column %s holds numbers with %d decimal places, which are no ids. Save it as text or as"
                  + " integers, or take ids with all those places with --literal-ids.")
              .formatted(nameOf(column), decimal.getScale()));
    }
  }

  @Override
  public boolean hasTypedAmounts() {
    PrimitiveType type = typeOf(Column.AMOUNT);
    return type.getPrimitiveTypeName().javaType != Binary.class
        || type.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation;
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public @Nullable TableRow next() throws IOException {
    TableRow next = readRow();
    if (next != null && !literalIds) {
      refusePadding("account", next.text(layout.field(Column.FROM_ACCOUNT)));
      refusePadding("account", next.text(layout.field(Column.TO_ACCOUNT)));
      refusePadding("id", next.text(layout.field(Column.TRANSACTION_ID)));
    }
    return next;
  }

  /** Text shows by its quotes whether spaces belong to an id. Parquet does not. */
  private static void refusePadding(String what, String id) {
    if ((id.trim().length() != id.length() && !id.isBlank())
        || (id.endsWith("00") && TEXT_AND_NULS.test(id))) {
      throw new BadInput(
          "the "
              + what
              + " "
              + show(id)
              + " has spaces or NULs around it, which may be a fixed-width column's padding."
              + " Trim them in the export, or take ids as they are with --literal-ids.");
    }
  }

  private @Nullable TableRow readRow() throws IOException {
    row++;
    try {
      while (leftInGroup == 0) {
        PageReadStore group = reader.readNextRowGroup();
        if (group == null) {
          return null;
        }
        begin(group);
      }
      leftInGroup--;
      String[] values = new String[names.size()];
      Arrays.fill(values, "");
      for (int column = 0; column < leaves.size(); column++) {
        int field = leaves.get(column).field;
        ParquetRange range = ranges[column];
        if (range != null) {
          range.see(columns.get(column));
          if (leftInGroup == 0) range.finish();
        }
        values[field] = take(columns.get(column));
      }
      return new TableRow(values, row, false);
    } catch (ExceptionInInitializerError | UnsatisfiedLinkError | SnappyError noLibrary) {
      throw ParquetCodecs.noNativeCode();
    } catch (BadInput explained) {
      throw explained;
    } catch (RuntimeException | LinkageError unreadable) {
      // The library links its codecs by name, so one that it lacks shows as a missing class.
      throw new BadInput(
          String.valueOf(unreadable.getMessage()).contains("CRC")
              ? "a page's checksum fails, so the file is damaged. Copy or export it again."
              : "the data is damaged, or compressed with other than Snappy, Zstandard or gzip.");
    }
  }

  private void begin(PageReadStore group) {
    ColumnReadStore store =
        new ColumnReadStoreImpl(
            group,
            new DummyRecordConverter(schema).getRootConverter(),
            schema,
            reader.getFileMetaData().getCreatedBy());
    columns = leaves.stream().map(Leaf::column).map(store::getColumnReader).toList();
    leftInGroup = group.getRowCount();
    List<ColumnChunkMetaData> chunks = groups.next().getColumns();
    ranges = new ParquetRange[leaves.size()];
    for (int column = 0; column < ranges.length; column++) {
      int field = leaves.get(column).field;
      if (!layout.uses(field)) continue;
      ranges[column] =
          ParquetRange.of(
              names.get(field),
              chunks.get(column).getStatistics(),
              reader.getFileMetaData().getCreatedBy(),
              field == layout.field(Column.AMOUNT));
    }
  }

  /** The row's value, or its list of them. */
  private String take(ColumnReader values) {
    String first = textOf(values);
    values.consume();
    if (values.getDescriptor().getMaxRepetitionLevel() == 0) {
      return first;
    }
    StringBuilder list = new StringBuilder(first);
    for (; values.getCurrentRepetitionLevel() > 0; values.consume()) {
      list.append(',').append(textOf(values));
    }
    return list.toString();
  }

  private String textOf(ColumnReader value) {
    ColumnDescriptor column = value.getDescriptor();
    if (value.getCurrentDefinitionLevel() < column.getMaxDefinitionLevel()) {
      return "";
    }
    PrimitiveType type = column.getPrimitiveType();
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> String.valueOf(value.getBoolean());
      case INT32 -> type.stringifier().stringify(value.getInteger());
      case INT64 -> type.stringifier().stringify(value.getLong());
      case FLOAT -> String.valueOf(value.getFloat());
      case DOUBLE ->
          Double.isFinite(value.getDouble())
              ? BigDecimal.valueOf(value.getDouble()).toString()
              : String.valueOf(value.getDouble());
      case INT96 -> timeOf(value.getBinary());
      case BINARY, FIXED_LEN_BYTE_ARRAY ->
          type.getLogicalTypeAnnotation() == null
              ? textOf(value.getBinary().getBytes())
              : type.stringifier().stringify(value.getBinary());
    };
  }

  /** Spark and Impala write a time as the nanoseconds of a Julian day. */
  private static String timeOf(Binary bytes) {
    NanoTime time = NanoTime.fromBinary(bytes);
    return LocalDate.EPOCH
        .with(JulianFields.JULIAN_DAY, time.getJulianDay())
        .atStartOfDay()
        .plusNanos(time.getTimeOfDayNanos())
        .toString();
  }

  /**
   * Many writers leave strings unmarked. Bytes that are no text, as in a hash, stay hexadecimal.
   */
  private static String textOf(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return text.chars().anyMatch(each -> each == '\uFFFD' || each < ' ')
        ? "0x" + HexFormat.of().withUpperCase().formatHex(bytes)
        : text;
  }

  @Override
  public long line() {
    return row;
  }

  @Override
  public String place(long line) {
    return "row " + line;
  }

  @Override
  public boolean suggestsDecimalComma() {
    return false;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
