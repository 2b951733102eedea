package org.crosscut.client.input;

import static org.crosscut.client.input.InputOptions.DEFAULT;
import static org.crosscut.client.input.Reading.assertRefused;
import static org.crosscut.client.input.Reading.rows;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartsTest {
  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";
  private static final Path PARQUET = Path.of("src/test/resources/gzip.parquet");

  @TempDir Path folder;

  private Path write(String name, String text) throws IOException {
    return Reading.write(folder.resolve(name), text);
  }

  private static List<Transfer> transfers(Path input) {
    List<Transfer> all = new ArrayList<>();
    TransferInput.open(input, DEFAULT).files().forEach(file -> file.read(all::add));
    return all;
  }

  @Test
  void partitionsAreColumnsAndMarkersAreNoData() throws IOException {
    String header = "from_account,to_bank,to_account,amount\n";
    write("_SUCCESS", "");
    write(
        "from_bank=a/booked_at=2027-03-01 10%3A00%3A00/part-00000-c000.csv", header + "x,b,y,1\n");
    write("from_bank=a/booked_at=2027-03-02/.part-00000-c000.csv.crc", "junk");
    write("from_bank=a/booked_at=2027-03-02/part-00000-c000.csv", "");
    write("from_bank=a/booked_at=2027-03-02/part-00001-c000.csv", header);
    write("from_bank=b/booked_at=2027-03-02/000000_0", header + "y,a,x,2\ny,b,z,3\n");
    assertEquals(
        List.of("a/x>b/y 1 2027-03-01", "b/y>a/x 2 2027-03-02", "b/y>b/z 3 2027-03-02"),
        rows(folder, DEFAULT));
    assertEquals(Reading.BANKS, TransferInput.open(folder, DEFAULT).banks());
  }

  @Test
  void aPartitionsColumnMayBeInItsPartsToo() throws IOException {
    write("from_bank=a/data_0.csv", HEADER + "a,x,b,y,1\n");
    assertEquals(List.of("a/x>b/y 1"), rows(folder, DEFAULT));
  }

  @Test
  void aBanksFolderOfPartsIsItsOwnFile() throws IOException {
    for (String name :
        List.of("one/a.csv", "one/b", "two/bank=a", "two/bank=b", "three/seen=a", "three/seen=b")) {
      write(name + "/part-0.csv", HEADER + "a,x,b,y,1\n");
    }
    for (String input : List.of("one", "two")) {
      assertEquals(List.of("a/x>b/y 1", "~a/x>b/y 1"), rows(folder.resolve(input), DEFAULT));
      assertEquals(Reading.BANKS, TransferInput.open(folder.resolve(input), DEFAULT).banks());
    }
    assertEquals(List.of("~a/x>b/y 1"), rows(folder.resolve("one/b"), DEFAULT));
    assertRefused(folder.resolve("three"), DEFAULT, "would count twice");
  }

  @Test
  void aRefusalNamesThePartAndTheLineInIt() throws IOException {
    String header = HEADER.strip() + ",tx_id\n";
    write("part-0.csv", header + "a,x,b,y,1,T1\na,x,b,y,1,T2\n");
    write("part-1.csv", header + "a,x,b,y,oops,T3\n");
    assertRefused(folder, DEFAULT, "part-1.csv, line 2: ");
    write("part-1.csv", header + "a,x,b,y,1,234,T3\n");
    assertRefused(folder, DEFAULT, "part-1.csv: line 2: ");
    write("part-1.csv", header + "a,x,b,y,7,T2\n");
    assertRefused(folder, DEFAULT, "part-1.csv, line 2: it has the id of part-0.csv, line 3");
    write("part-1.csv", HEADER + "a,x,b,y,7\n");
    assertRefused(folder, DEFAULT, "are not those of");
  }

  @Test
  void aTableWhoseFilesMayNotAllCountIsRefused() throws IOException {
    for (String extra : List.of("_temporary", "_delta_log", "old")) {
      write("t" + extra + "/part-0.csv", HEADER + "a,x,b,y,1\n");
      write("t" + extra + "/" + extra + "/0", "");
      assertRefused(
          folder.resolve("t" + extra),
          DEFAULT,
          extra.equals("old") ? "Move it out" : " has " + extra);
    }
  }

  @Test
  void aTablesLogIsHeededWhereverTheInputPoints() throws IOException {
    write("delta/_delta_log/0.json", "{}");
    write("ice/metadata/v1.metadata.json", "{}");
    for (String part : List.of("delta/bank=a/dt=1/part-0.csv", "ice/data/dt=1/part-0.csv")) {
      Path input = write(part, HEADER + "a,x,b,y,1\n");
      for (; !input.equals(folder); input = Objects.requireNonNull(input.getParent())) {
        assertRefused(input, DEFAULT, "only the table's log says");
      }
    }
  }

  @Test
  void aPartitionOrPartByItselfKeepsItsColumnsAndItsBank() throws IOException {
    Path input =
        write("bank=b/status=paid/booking_date=2027-03-01/part-0.csv", HEADER + "a,x,b,y,1\n");
    for (; !input.equals(folder); input = Objects.requireNonNull(input.getParent())) {
      assertEquals(List.of("~a/x>b/y 1 2027-03-01"), rows(input, DEFAULT));
    }
  }

  @Test
  void onlyCommittedPartsAreRead() throws IOException {
    for (int id = 1; id <= 3; id++) {
      write("_started_" + id, "");
      write("part-0-tid-%d-c000.csv".formatted(id), HEADER + "a,x,b,y," + id + "\n");
    }
    String commit =
        "{\"added\": [\"part-0-tid-%d-c000.csv\"], \"removed\": [\"part-0-tid-%d-c000.csv\"]}";
    write("_committed_1", commit.formatted(1, 0));
    write("_committed_3", commit.formatted(3, 1));
    assertEquals(List.of("a/x>b/y 3"), rows(folder, DEFAULT));
    assertRefused(folder.resolve("part-0-tid-2-c000.csv"), DEFAULT, "uncommitted");
    Files.delete(folder.resolve("part-0-tid-3-c000.csv"));
    assertRefused(folder, DEFAULT, "lacks part-0-tid-3");
  }

  @Test
  void aCopyOrAnEmptiedPartIsRefused() throws IOException {
    write("part-0.csv", HEADER + "a,x,b,y,1\n");
    for (String name : List.of("part-1.csv._COPYING_", "part-0 (1).csv", "part-1.csv.6eEf3a1B")) {
      Path copy = write(name, HEADER);
      assertRefused(folder, DEFAULT, "copy of a part");
      Files.delete(copy);
    }
    for (String name : List.of("part-1.csv.gz", "part-1.parquet", "part-1.xml")) {
      Path emptied = write(name, "");
      assertRefused(folder, DEFAULT, name);
      Files.delete(emptied);
    }
    write("part-1.csv", HEADER + "a,x,b,y,1");
    assertRefused(folder, DEFAULT, "part-1.csv has no last line end");
    write("part-1.csv", "");
    write(".part-1.csv.crc", "crc\0\0\0\2\0sums");
    assertRefused(folder, DEFAULT, "is not as long as");
  }

  @Test
  void partsMayHaveSparksQuotesAndFurtherColumnsInAnyOrder() throws IOException {
    write("to_bank=b/part-0.csv", "memo," + HEADER + "\"24\\\", wide\",a,\"x\\\"\\\\\",b,y,1\n");
    write(
        "to_bank=b/part-1.csv",
        "amount,To_Bank,to_account,from_bank,from_account,note\n2,b,y,a,x,\"c:\\\"\n");
    assertEquals(List.of("a/x\"\\>b/y 1", "a/x>b/y 2"), rows(folder, DEFAULT));
  }

  @Test
  void aTextThatIsCutInsideItsLastFieldIsRefused() throws IOException {
    List<String> names =
        new ArrayList<>(List.of((HEADER.strip() + ",booking_date,tx_id").split(",")));
    for (int turn = 0; turn < names.size(); turn++) {
      StringBuilder text = new StringBuilder(String.join(",", names));
      List<String> values = new ArrayList<>();
      for (int row = 10; row < 13; row++) {
        values =
            Arrays.asList("a", "x" + row, "b", "y" + row, "25.00", "2027-03-" + row, "T" + row);
        Collections.rotate(values, turn);
        text.append('\n').append(String.join(",", values));
      }
      assertEquals(3, rows(write("a.csv", text.toString()), DEFAULT).size());
      for (int cut = 1; cut <= values.getLast().length(); cut++) {
        assertRefused(write("a.csv", text.substring(0, text.length() - cut)), DEFAULT, "line 4");
      }
      Collections.rotate(names, 1);
    }
  }

  @Test
  void hivesParquetHasNoExtension() throws IOException {
    Files.copy(PARQUET, folder.resolve("000000_0"));
    Files.copy(PARQUET, folder.resolve("000001_0"));
    List<Transfer> twice = new ArrayList<>(transfers(PARQUET));
    twice.addAll(transfers(PARQUET));
    assertEquals(twice, transfers(folder));
  }

  @Test
  void standardInputReadsAsItsFileDoes() throws IOException {
    Path text = write("all.csv", HEADER + "a,x,b,y,1\n");
    Path packed = folder.resolve("all.csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(text, out);
    }
    InputStream real = System.in;
    try {
      for (Path file : List.of(text, packed, PARQUET)) {
        System.setIn(Files.newInputStream(file));
        assertEquals(transfers(file), transfers(Piped.kept(Path.of("-"))));
      }
    } finally {
      System.setIn(real);
    }
  }

  @Test
  void aPartWithOnlyItsHeaderSaysNothingOfLineEnds() throws IOException {
    write("part-0.csv", HEADER + "a,x,b,y,1");
    write("part-1.csv", HEADER.strip());
    assertEquals(List.of("a/x>b/y 1"), rows(folder, DEFAULT));
  }
}
