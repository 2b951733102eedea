package org.crosscut.client.export;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import blue.strategic.parquet.Hydrator;
import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Cells;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiesTest {
  private static final Pattern FORMULA = Pattern.compile("(\\A|[;\t\r\n])[ \"]*[=+@-]");

  @TempDir Path folder;

  @BeforeEach
  void export() throws IOException {
    Files.writeString(
        folder.resolve("labels.csv"), "bank,account,cluster\na,007,1\na,\"=\"\"x\"\"&1\",2\n");
    Files.writeString(folder.resolve("clusters.csv"), "cluster,conductance\n1,1.0E-9\n");
  }

  @Test
  void spreadsheetsGetEachIdAsTextBehindAnApostrophe() throws IOException {
    Copies.writeForSpreadsheets(folder.resolve("labels.csv"), folder.resolve("guarded"));
    try (var rows = CsvFiles.rows(folder.resolve("guarded"))) {
      assertEquals(
          List.of("'007", "'=\"x\"&1"), rows.stream().map(row -> row.getField(1)).toList());
    }
  }

  @Test
  void noCellOfTheSpreadsheetIsAFormulaAndEveryIdComesBack() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String characters = "=+-@\"';,\t\r\n &(a1";
    List<String> ids = new ArrayList<>();
    try (var labels = CsvFiles.writer(folder.resolve("labels.csv"))) {
      labels.writeRecord("bank", "account", "cluster");
      while (ids.size() < 5000) {
        StringBuilder id = new StringBuilder();
        random
            .ints(random.nextInt(1, 6), 0, characters.length())
            .forEach(at -> id.append(characters.charAt(at)));
        ids.add(id.toString());
        labels.writeRecord("a", Cells.inert(ids.getLast()), "1");
      }
    }
    Copies.writeForSpreadsheets(folder.resolve("labels.csv"), folder.resolve("guarded"));
    try (var rows = CsvFiles.rows(folder.resolve("guarded"))) {
      List<String> cells = rows.stream().map(row -> row.getField(1)).toList();
      assertEquals(ids.size(), cells.size());
      for (int row = 0; row < ids.size(); row++) {
        String cell = cells.get(row);
        assertTrue(cell.startsWith("'") && !FORMULA.matcher(cell).find(), cell);
        assertEquals("x" + ids.get(row), Cells.exact("x" + cell.substring(1)));
      }
    }
  }

  @Test
  void parquetKeepsIdsAsTextAndNumbersAsNumbers() throws IOException {
    assertEquals(List.of("bank=a", "account=007", "cluster=1"), firstRow("labels.csv"));
    assertEquals(List.of("cluster=1", "conductance=1.0E-9"), firstRow("clusters.csv"));
  }

  @Test
  void parquetHasTheExactIdOfAGuardedCell() throws IOException {
    Files.writeString(folder.resolve("labels.csv"), "bank,account,cluster\na,'@home,1\n");
    assertEquals(List.of("bank=a", "account=@home", "cluster=1"), firstRow("labels.csv"));
  }

  @Test
  void parquetHasNumbersAndMomentsOrNullsWhereCellsMayBeEmpty() throws IOException {
    Path csv = folder.resolve("candidates.csv");
    Files.writeString(
        csv, "first_clustering,first_at,earlier_rank,joined,left\n3,1970-01-01T00:00:02Z,,1,0\n");
    assertEquals(
        List.of("first_clustering=3", "first_at=2000", "earlier_rank=null", "joined=1", "left=0"),
        firstRow("candidates.csv"));
    assertTrue(
        ParquetReader.readMetadata(folder.resolve("candidates.csv.parquet").toFile())
            .getFileMetaData()
            .getSchema()
            .getColumns()
            .stream()
            .allMatch(
                column -> column.getPrimitiveType().getPrimitiveTypeName().javaType == long.class));
  }

  private List<String> firstRow(String name) throws IOException {
    Path copy = folder.resolve(name + Copies.PARQUET);
    Copies.writeParquet(folder.resolve(name), copy);
    Hydrator<List<String>, List<String>, String[]> cells =
        new Hydrator<>() {
          @Override
          public List<String> start() {
            return new ArrayList<>();
          }

          @Override
          public List<String> add(List<String> row, String[] column, Object value) {
            row.add(column[0] + "=" + value);
            return row;
          }

          @Override
          public List<String> finish(List<String> row) {
            return row;
          }
        };
    try (Stream<List<String>> rows = ParquetReader.streamContent(copy.toFile(), cells)) {
      return rows.findFirst().orElseThrow();
    }
  }
}
