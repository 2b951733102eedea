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
import java.util.List;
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
}
