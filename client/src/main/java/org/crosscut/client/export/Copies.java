package org.crosscut.client.export;

import blue.strategic.parquet.ParquetWriter;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Other forms of the exported CSV files, written beside them. */
final class Copies {
  static final String SPREADSHEET_LABELS = "labels.spreadsheet.csv";
  static final String PARQUET_LABELS = "labels.parquet";
  static final String PARQUET_CLUSTERS = "clusters.parquet";

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Every other column is text, account ids above all. */
  private static final Map<String, PrimitiveTypeName> NUMBERS =
      Map.of(
          "cluster", PrimitiveTypeName.INT64,
          "accounts", PrimitiveTypeName.INT64,
          "banks", PrimitiveTypeName.INT64,
          "volume", PrimitiveTypeName.DOUBLE,
          "cut", PrimitiveTypeName.DOUBLE,
          "conductance", PrimitiveTypeName.DOUBLE);

  private Copies() {}

  /**
   * A spreadsheet drops leading zeros even inside quotes, rounds long numbers, and runs what begins
   * with "=". A formula that is one string literal prevents all three.
   */
  static void writeForSpreadsheets(Path folder) throws IOException {
    try (CsvReader<CsvRecord> rows = CsvFiles.rows(folder.resolve(Export.LABELS));
        CsvWriter copy = CsvFiles.writer(folder.resolve(SPREADSHEET_LABELS))) {
      copy.writeRecord(BYTE_ORDER_MARK + "bank", "account", "cluster");
      for (CsvRecord row : rows) {
        copy.writeRecord(literal(row.getField(0)), literal(row.getField(1)), row.getField(2));
      }
    }
  }

  private static String literal(String text) {
    return "=\"" + text.replace("\"", "\"\"") + '"';
  }

  static void writeParquet(Path folder) throws IOException {
    toParquet(folder.resolve(Export.LABELS), folder.resolve(PARQUET_LABELS));
    toParquet(folder.resolve(Export.CLUSTERS), folder.resolve(PARQUET_CLUSTERS));
  }

  private static void toParquet(Path csv, Path parquet) throws IOException {
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(csv)) {
      Iterator<CsvRecord> rows = reader.iterator();
      List<String> names = rows.next().getFields();
      MessageType schema = new MessageType("row", names.stream().map(Copies::typeOf).toList());
      try (ParquetWriter<CsvRecord> writer =
          ParquetWriter.writeFile(
              schema,
              parquet.toFile(),
              (row, out) -> {
                for (int field = 0; field < names.size(); field++) {
                  out.write(names.get(field), valueOf(names.get(field), row.getField(field)));
                }
              })) {
        while (rows.hasNext()) {
          writer.write(rows.next());
        }
      }
    }
  }

  private static Type typeOf(String column) {
    PrimitiveTypeName number = NUMBERS.get(column);
    return number == null
        ? Types.required(PrimitiveTypeName.BINARY)
            .as(LogicalTypeAnnotation.stringType())
            .named(column)
        : Types.required(number).named(column);
  }

  private static Object valueOf(String column, String text) {
    return switch (NUMBERS.getOrDefault(column, PrimitiveTypeName.BINARY)) {
      case INT64 -> Long.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      default -> text;
    };
  }
}
