package org.crosscut.client.export;

import blue.strategic.parquet.ParquetWriter;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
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
      Set.of("cluster", "candidate", "rank", "accounts", "banks");
  private static final Set<String> REAL_NUMBERS =
      Set.of("volume", "cut", "conductance", "cross_bank_share", "links", "score");

  private Copies() {}

  /**
   * A spreadsheet drops leading zeros even inside quotes, and rounds long numbers. An apostrophe
   * before each id prevents both, and unlike {@code ="007"} is no formula.
   */
  static void writeForSpreadsheets(Path csv, Path guarded) throws IOException {
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(csv);
        CsvWriter copy = CsvFiles.writer(guarded)) {
      Iterator<CsvRecord> rows = reader.iterator();
      copy.writeRecord(BYTE_ORDER_MARK + "bank", "account", rows.next().getField(2));
      rows.forEachRemaining(row -> {
        String bank = row.getField(0);
        copy.writeRecord(
            Character.isLetter(bank.charAt(0)) ? bank : text(bank),
            text(row.getField(1)),
            row.getField(2));
      });
    }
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
    if (WHOLE_NUMBERS.contains(column)) {
      return Types.required(PrimitiveTypeName.INT64).named(column);
    }
    return REAL_NUMBERS.contains(column)
        ? Types.required(PrimitiveTypeName.DOUBLE).named(column)
        : Types.required(PrimitiveTypeName.BINARY)
            .as(LogicalTypeAnnotation.stringType())
            .named(column);
  }

  private static Object valueOf(String column, String text) {
    if (WHOLE_NUMBERS.contains(column)) {
      return Long.valueOf(text);
    }
    return REAL_NUMBERS.contains(column) ? Double.valueOf(text) : Cells.exact(text);
  }
}
