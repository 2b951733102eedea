package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.crosscut.client.input.Options.declaring;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.crosscut.client.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The sample is from PyArrow: one uncompressed row, with page checksums, no statistics, ids as
 * unmarked bytes, a list column, and its currency in a column called "moneda".
 */
class ParquetTableTest {
  private static final Path SAMPLE = Path.of("src/test/resources/unmarked-ids.parquet");

  @Test
  void readsUnmarkedBytesAsTextAndFindsTheCurrency() {
    List<Transfer> transfers = new ArrayList<>();
    assertEquals("MXN", file(SAMPLE).read(transfers::add).currency());
    assertEquals(List.of(new Transfer(0, "000731", 1, "0xFF00", "25")), transfers);
  }

  @Test
  void readsGzip() {
    List<Transfer> transfers = new ArrayList<>();
    file(SAMPLE.resolveSibling("gzip.parquet")).read(transfers::add);
    assertEquals(List.of(new Transfer(0, "007", 1, "x", "12.5")), transfers);
  }

  @Test
  void anUnusableTemporaryFolderIsNoDamage() {
    InputFile file = file(SAMPLE.resolveSibling("snappy.parquet"));
    String usable = System.setProperty("java.io.tmpdir", SAMPLE.toString());
    try {
      Failure refusal = assertThrows(Failure.class, () -> file.read(_ -> {}));
      assertTrue(String.valueOf(refusal.getMessage()).contains("TMPDIR"), refusal.getMessage());
    } finally {
      System.setProperty("java.io.tmpdir", usable);
    }
    assertEquals(1, file.read(_ -> {}).rows());
  }

  @Test
  void refusesAPageWhoseChecksumFails(@TempDir Path folder) throws IOException {
    String damaged = Files.readString(SAMPLE, ISO_8859_1).replace("000731", "000730");
    Path copy = Files.writeString(folder.resolve("all.parquet"), damaged, ISO_8859_1);
    Failure refusal = assertThrows(Failure.class, () -> file(copy).read(_ -> {}));
    assertTrue(String.valueOf(refusal.getMessage()).contains("checksum"), refusal.getMessage());
  }

  @Test
  void withoutChecksumsItSaysSoAndRefusesAnAmountBeyondTheFootersRange(@TempDir Path folder)
      throws IOException {
    assertEquals(List.of(), file(SAMPLE).read(_ -> {}).remarks());
    Path unchecked = SAMPLE.resolveSibling("no-checksums.parquet");
    assertTrue(file(unchecked).read(_ -> {}).remarks().getFirst().contains("no checksums"));
    // The amount is 0x434241, and its page comes before the footer.
    String damaged =
        Files.readString(unchecked, ISO_8859_1).replaceFirst("(?s)(\\x02\\x01)ABC", "$1ABG");
    Path copy = Files.writeString(folder.resolve("all.parquet"), damaged, ISO_8859_1);
    Failure refusal = assertThrows(Failure.class, () -> file(copy).read(_ -> {}));
    assertTrue(String.valueOf(refusal.getMessage()).contains("outside"), refusal.getMessage());
  }

  @Test
  void aDecimalCommaDoesNotConcernNumbers(@TempDir Path folder) throws IOException {
    var comma = declaring("'decimal': 'comma'");
    List<Transfer> transfers = new ArrayList<>();
    TransferInput.open(write(folder, 0, "EUR"), comma).files().getFirst().read(transfers::add);
    assertEquals(List.of(new Transfer(0, "101", 1, "x", "12.500")), transfers);
  }

  @Test
  void refusesIdsWithDecimalPlaces(@TempDir Path folder) throws IOException {
    Path path = write(folder, 10, "EUR");
    Failure refusal = assertThrows(Failure.class, () -> file(path).read(_ -> {}));
    assertTrue(
        String.valueOf(refusal.getMessage()).contains("decimal places"), refusal.getMessage());
  }

  @Test
  void findsACurrencyInsideANestedColumn(@TempDir Path folder) throws IOException {
    assertEquals("JPY", file(write(folder, 0, "JPY")).read(_ -> {}).currency());
    Path mixed = write(folder, 0, "EUR", "JPY");
    assertThrows(Failure.class, () -> file(mixed).read(_ -> {}));
  }

  @Test
  void aPartOfANestedColumnMayBeTheId(@TempDir Path folder) throws IOException {
    var options = declaring("'columns': {'transaction_id': 'money.code'}");
    List<Transfer> transfers = new ArrayList<>();
    Path path = write(folder, 0, "ref-1", "ref-2", "ref-1");
    TransferInput.open(path, options).files().getFirst().read(transfers::add);
    assertEquals(2, transfers.size());
    Reading.assertRefused(write(folder, 0, "ref-1   "), options, "has spaces or NULs");
  }

  @Test
  void aNestedStatusGivesWayToThePlainOneOrIsAskedAbout(@TempDir Path folder) throws IOException {
    for (String plain : List.of("status", "memo")) {
      MessageType schema =
          MessageTypeParser.parseMessageType(
              """
              message row {
                required binary from_bank; required binary from_account; required binary to_bank;
                required binary to_account; required binary amount; required binary %s;
                required group settlement { required binary status; }
              }\
              """
                  .formatted(plain));
      Group row = new SimpleGroup(schema);
      row.append("from_bank", "a").append("from_account", "x").append("to_bank", "b");
      row.append("to_account", "y").append("amount", "1").append(plain, "booked");
      row.addGroup("settlement").append("status", "pending");
      Path path = write(folder, schema, List.of(row));
      if (plain.equals("status")) {
        assertEquals(List.of("a/x>b/y 1"), Reading.rows(path, InputOptions.DEFAULT));
      } else {
        Reading.assertRefused(path, InputOptions.DEFAULT, "--columns status=settlement.status");
      }
    }
  }

  @Test
  void refusesAmountsThatHaveLostTheirCents(@TempDir Path folder) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            """
            message row {
              required binary from_bank; required binary from_account; required binary to_bank;
              required binary to_account; required float amount;
            }\
            """);
    Group row = new SimpleGroup(schema);
    row.append("from_bank", "a").append("from_account", "x").append("to_bank", "b");
    row.append("to_account", "y").append("amount", (float) 1234567.89);
    Path path = write(folder, schema, List.of(row));
    Failure refusal = assertThrows(Failure.class, () -> file(path).read(_ -> {}));
    assertTrue(String.valueOf(refusal.getMessage()).contains("lose cents"), refusal.getMessage());
  }

  @ParameterizedTest
  @ValueSource(strings = {"007   ", "007\0\0", "0x3030370000"})
  void refusesIdsThatMayBePadded(String id, @TempDir Path folder) throws IOException {
    var options = declaring("'columns': {'to_account': 'money.code'}");
    Path path = write(folder, 0, id);
    Failure refusal = assertThrows(Failure.class, () -> TransferInput.open(path, options));
    assertTrue(String.valueOf(refusal.getMessage()).contains("padding"), refusal.getMessage());
  }

  @Test
  void sparksTimesAreDatesAndAnEmptyColumnOfPandasIsNoCurrency(@TempDir Path folder)
      throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            """
            message row {
              required binary from_bank; required binary from_account; required binary to_bank;
              required binary to_account; required int64 amount;
              required int96 booked_at; required double original_currency;
            }\
            """);
    Group row = new SimpleGroup(schema);
    row.append("from_bank", "a").append("from_account", "x").append("to_bank", "b");
    row.append("to_account", "y").append("amount", 5L).append("original_currency", Double.NaN);
    row.append("booked_at", new NanoTime(2_461_420, 3_723_000_000_000L));
    InputFile file = file(write(folder, schema, List.of(row)));
    List<LocalDate> days = new ArrayList<>();
    assertEquals(
        "",
        file.readPostings(read -> days.add(LocalDate.ofEpochDay(read.facts().day()))).currency());
    assertEquals(List.of(LocalDate.of(2027, 1, 14)), days);
  }

  /** One row for each currency, with typed numbers as its payer and amount. */
  private static Path write(Path folder, int idScale, String... currencies) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            """
            message row {
              required binary from_bank (STRING); required int64 from_account (DECIMAL(18,%d));
              required binary to_bank (STRING); required binary to_account (STRING);
              required int64 amount (DECIMAL(18,3));
              optional group money { optional binary code (STRING); repeated int32 tags; }
            }\
            """
                .formatted(idScale));
    List<Group> rows = new ArrayList<>();
    for (String currency : currencies) {
      Group row = new SimpleGroup(schema);
      row.append("from_bank", "a").append("from_account", 101L).append("to_bank", "b");
      row.append("to_account", "x").append("amount", 12_500L);
      row.addGroup("money").append("code", currency).append("tags", 1).append("tags", 2);
      rows.add(row);
    }
    return write(folder, schema, rows);
  }

  private static Path write(Path folder, MessageType schema, List<Group> rows) throws IOException {
    Path path = Files.createTempDirectory(folder, "").resolve("all.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .build()) {
      for (Group row : rows) {
        writer.write(row);
      }
    }
    return path;
  }

  private static InputFile file(Path path) {
    return TransferInput.open(path, InputOptions.DEFAULT, List.of("a", "b")).files().getFirst();
  }
}
