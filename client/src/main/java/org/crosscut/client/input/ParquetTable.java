package org.crosscut.client.input;

import blue.strategic.parquet.Hydrator;
import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterators;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.crosscut.base.codec.Sha256;
import org.crosscut.base.files.ContentName;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Only the columns in use are decoded. */
final class ParquetTable implements Table {
  private final Path file;
  private final MessageType schema;
  private final Layout layout;
  private final ParquetReader<String[], String[], Integer> reader;
  private final Iterator<String[]> rows;
  private long row;

  ParquetTable(Path file, InputOptions options, boolean hasHolder) throws IOException {
    this.file = file;
    schema = readSchema(file);
    layout =
        new Layout(schema.getFields().stream().map(Type::getName).toList(), options, hasHolder);
    for (Column column : Column.values()) {
      if (layout.field(column) != Layout.ABSENT) {
        checkType(column, schema.getType(layout.field(column)));
      }
    }
    reader = ParquetReader.spliterator(file.toFile(), new AsText(), this::fieldInUse);
    rows = Spliterators.iterator(reader);
  }

  private static MessageType readSchema(Path file) throws IOException {
    try {
      return ParquetReader.readMetadata(file.toFile()).getFileMetaData().getSchema();
    } catch (RuntimeException damaged) {
      throw new BadInput("this is not a whole Parquet file.");
    }
  }

  private static void checkType(Column column, Type type) {
    String name = BadInput.show(type.getName());
    if (!type.isPrimitive() || type.isRepetition(Type.Repetition.REPEATED)) {
      throw new BadInput("column " + name + " is nested, but " + column + " is a single value.");
    }
    boolean floating =
        List.of(PrimitiveTypeName.FLOAT, PrimitiveTypeName.DOUBLE)
            .contains(type.asPrimitiveType().getPrimitiveTypeName());
    if (floating && column != Column.AMOUNT) {
      throw new BadInput(
          "column " + name + " holds floating-point numbers, which round ids. Save it as text.");
    }
  }

  private @Nullable Integer fieldInUse(String[] path) {
    int field = schema.getFieldIndex(path[0]);
    return layout.uses(field) ? field : null;
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public String @Nullable [] next() {
    row++;
    try {
      return rows.hasNext() ? rows.next() : null;
    } catch (RuntimeException | LinkageError unreadable) {
      // The library links its codecs by name, so one that it lacks shows as a missing class.
      throw new BadInput("the data is damaged, or compressed with other than Snappy or Zstandard.");
    }
  }

  /** Other columns may be of types that cannot be decoded here, so the bytes stand in for them. */
  @Override
  public String digestOfOtherColumns() throws IOException {
    return layout.unusedFields().length == 0 ? new Sha256().hex() : ContentName.of(file);
  }

  @Override
  public String place() {
    return "row " + row;
  }

  @Override
  public boolean suggestsDecimalComma() {
    return false;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private final class AsText implements Hydrator<String[], String[], Integer> {
    @Override
    public String[] start() {
      String[] fields = new String[schema.getFieldCount()];
      Arrays.fill(fields, "");
      return fields;
    }

    @Override
    public String[] add(String[] fields, Integer field, @Nullable Object value) {
      // The library leaves decimals that are stored in integers unscaled.
      fields[field] =
          switch (value) {
            case null -> "";
            case Integer number ->
                schema.getType(field).asPrimitiveType().stringifier().stringify(number.intValue());
            case Long number ->
                schema.getType(field).asPrimitiveType().stringifier().stringify(number.longValue());
            case Double number when Double.isFinite(number) ->
                BigDecimal.valueOf(number).toString();
            default -> value.toString();
          };
      return fields;
    }

    @Override
    public String[] finish(String[] fields) {
      return fields;
    }
  }
}
