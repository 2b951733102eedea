package org.crosscut.client.export;

import static org.junit.jupiter.api.Assertions.assertEquals;

import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiesTest {
  @TempDir Path folder;

  @BeforeEach
  void export() throws IOException {
    Files.writeString(
        folder.resolve(Export.LABELS), "bank,account,cluster\na,007,1\na,\"=\"\"x\"\"&1\",2\n");
    Files.writeString(folder.resolve(Export.CLUSTERS), "cluster,conductance\n1,1.0E-9\n");
  }

  @Test
  void spreadsheetsGetEachIdAsOneStringLiteral() throws IOException {
    Copies.writeForSpreadsheets(folder);
    try (var rows = CsvFiles.rows(folder.resolve(Copies.SPREADSHEET_LABELS))) {
      assertEquals(
          List.of("=\"007\"", "=\"=\"\"x\"\"&1\""),
          rows.stream().map(row -> row.getField(1)).toList());
    }
  }

  @Test
  void parquetKeepsIdsAsTextAndNumbersAsNumbers() throws IOException {
    Copies.writeParquet(folder);
    assertEquals(List.of("bank=a", "account=007", "cluster=1"), firstRow(Copies.PARQUET_LABELS));
    assertEquals(List.of("cluster=1", "conductance=1.0E-9"), firstRow(Copies.PARQUET_CLUSTERS));
  }

  private List<String> firstRow(String name) throws IOException {
    try (Stream<String[]> rows =
        ParquetReader.streamContentToStrings(folder.resolve(name).toFile())) {
      return List.of(rows.findFirst().orElseThrow());
    }
  }
}
