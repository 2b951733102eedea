package org.crosscut.client.export;

import blue.strategic.parquet.ParquetWriter;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.crosscut.ledger.rows.Cells;

/** Other forms of the exported CSV files, written beside them. */
final class Copies {
  static final String SPREADSHEET = ".spreadsheet.csv";
  static final String PARQUET = ".parquet";

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  // Every other column is text, account ids above all.
  private static final Set<String> WHOLE_NUMBERS =
      Set.of(
          "cluster",
          "candidate",
          "rank",
          "accounts",
          "banks",
          "pairs",
          "cross_bank_pairs",
          "clustering");
  private static final Set<String> REAL_NUMBERS =
      Set.of("volume", "cut", "conductance", "cross_bank_share", "links", "score", "kept");

  /** These may be empty, which is null in Parquet. */
  private static final Set<String> WHOLE_IF_KNOWN =
      Set.of(
          "first_clustering",
          "earlier_rank",
          "joined",
          "left",
          "transfers",
          "node",
          "from_node",
          "to_node");

  private static final String AMOUNT = "amount";
  private static final Set<String> MOMENTS = Set.of("first_at", "at");
  private static final String DAY = "date";

  private Copies() {}

  /**
   * A spreadsheet drops leading zeros even inside quotes, and rounds long numbers. An apostrophe
   * before each id prevents both, and unlike {@code ="007"} is no formula.
   */
  static void writeForSpreadsheets(Path csv, Path guarded) throws IOException {
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(csv);
        CsvWriter copy = CsvFiles.writer(guarded)) {
      Iterator<CsvRecord> rows = reader.iterator();
      List<String> names = rows.next().getFields();
      List<String> header = new ArrayList<>(names);
      header.set(0, BYTE_ORDER_MARK + names.getFirst());
      copy.writeRecord(header);
      rows.forEachRemaining(row ->
          copy.writeRecord(
              IntStream.range(0, names.size())
                  .mapToObj(field -> guarded(names.get(field), row.getField(field)))
                  .toList()));
    }
  }

  private static String guarded(String column, String cell) {
    if (cell.isEmpty()) return cell;
    boolean mayPassForNumber = column.endsWith("bank") && !Character.isLetter(cell.charAt(0));
    return column.endsWith("account") || mayPassForNumber ? text(cell) : cell;
  }

  /** Behind an apostrophe, the start of an id needs no other guard. */
  private static String text(String cell) {
    String placeholder = "x";
    return "'" + Cells.inert(placeholder + Cells.exact(cell)).substring(placeholder.length());
  }

  static void writeParquet(Path csv, Path parquet) throws IOException {
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(csv)) {
      Iterator<CsvRecord> rows = reader.iterator();
      List<String> names = rows.next().getFields();
      List<String> kinds = names.stream().map(name -> kindOf(name, names)).toList();
      MessageType schema =
          new MessageType(
              "row",
              IntStream.range(0, names.size())
                  .mapToObj(i -> typeOf(kinds.get(i), names.get(i)))
                  .toList());
      try (ParquetWriter<CsvRecord> writer =
          ParquetWriter.writeFile(
              schema,
              parquet.toFile(),
              (row, out) -> {
                for (int field = 0; field < names.size(); field++) {
                  String name = names.get(field);
                  if (!row.getField(field).isEmpty()
                      || schema.getType(field).isRepetition(Type.Repetition.REQUIRED)) {
                    out.write(name, valueOf(kinds.get(field), row.getField(field)));
                  }
                }
              })) {
        while (rows.hasNext()) {
          writer.write(rows.next());
        }
      }
    }
  }

  /** The column whose type this one has, in a table with those. */
  private static String kindOf(String name, List<String> names) {
    return switch (name) {
      case "candidate" -> names.contains("rank") ? "id" : name;
      // A case may be of a group that was not listed.
      case "rank", "banks" -> names.contains("case") ? "earlier_rank" : name;
      case "score" -> names.contains("case") ? AMOUNT : name;
      default -> name;
    };
  }

  private static Type typeOf(String column, String name) {
    if (WHOLE_IF_KNOWN.contains(column)) {
      return Types.optional(PrimitiveTypeName.INT64).named(name);
    }
    if (column.equals(AMOUNT)) {
      return Types.optional(PrimitiveTypeName.DOUBLE).named(name);
    }
    if (MOMENTS.contains(column)) {
      return Types.optional(PrimitiveTypeName.INT64)
          .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS))
          .named(name);
    }
    if (column.equals(DAY)) {
      return Types.optional(PrimitiveTypeName.INT32)
          .as(LogicalTypeAnnotation.dateType())
          .named(name);
    }
    if (WHOLE_NUMBERS.contains(column)) {
      return Types.required(PrimitiveTypeName.INT64).named(name);
    }
    return REAL_NUMBERS.contains(column)
        ? Types.required(PrimitiveTypeName.DOUBLE).named(name)
        : Types.required(PrimitiveTypeName.BINARY)
            .as(LogicalTypeAnnotation.stringType())
            .named(name);
  }

  private static Object valueOf(String column, String text) {
    if (MOMENTS.contains(column)) {
      return Instant.parse(text).toEpochMilli();
    }
    if (column.equals(DAY)) {
      return Math.toIntExact(LocalDate.parse(text).toEpochDay());
    }
    if (WHOLE_NUMBERS.contains(column) || WHOLE_IF_KNOWN.contains(column)) {
      return Long.valueOf(text);
    }
    return REAL_NUMBERS.contains(column) || column.equals(AMOUNT)
        ? Double.valueOf(text)
        : Cells.exact(text);
  }
}
