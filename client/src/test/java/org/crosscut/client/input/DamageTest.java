package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.client.input.InputOptions.DEFAULT;
import static org.crosscut.client.input.Reading.assertRefused;
import static org.crosscut.client.input.Reading.rows;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.crosscut.client.Failure;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that were cut or changed on their way. */
class DamageTest {
  private static final String ONE_ROW = PlainLines.HEADER + "\na,x,b,y,1\n";
  private static final String ANOTHER = "a,x,b,y,2\n";
  private static final int FIRST_PAGES_HEADER = 24;
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message row {
            optional binary from_bank (STRING); optional binary from_account (STRING);
            optional binary to_bank (STRING); optional int64 to_account;
            optional fixed_len_byte_array(4) amount (DECIMAL(9, 2));
            optional int32 booking_date (DATE); optional binary tx_id (STRING);
          }
          """);

  @TempDir Path folder;

  private byte[] parquet(boolean withChecksums, int... cents) throws IOException {
    Path path = folder.resolve("whole.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withConf(new PlainParquetConfiguration())
            .withCodecFactory(new ParquetCodecs())
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withPageWriteChecksumEnabled(withChecksums)
            .withType(SCHEMA)
            .build()) {
      for (int at = 0; at < cents.length; at++) {
        byte[] amount = ByteBuffer.allocate(Integer.BYTES).putInt(cents[at]).array();
        Group row = new SimpleGroup(SCHEMA);
        row.append("from_bank", "a").append("from_account", "payer" + at % 2);
        row.append("to_bank", "b").append("to_account", 700L + at);
        row.append("amount", Binary.fromConstantByteArray(amount));
        writer.write(row.append("booking_date", 20_000 + at).append("tx_id", "T" + at));
      }
    }
    return Files.readAllBytes(path);
  }

  private Path saved(byte[] parquet) throws IOException {
    return Files.write(folder.resolve("a.parquet"), parquet);
  }

  @Test
  void noFlipInWhatChecksumsLeaveOutIsMisread() throws IOException {
    byte[] whole = parquet(true, 1000, 1100, 90_000, 2500, 700, 1300);
    List<String> right = rows(saved(whole), DEFAULT);
    int footer = ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(whole.length - 8);
    for (int at = 0; at < whole.length; at++) {
      if (at > FIRST_PAGES_HEADER && at < whole.length - footer) continue;
      byte[] copy = whole.clone();
      // In Thrift, these are a number's sign and its lowest bit.
      copy[at] ^= (byte) (at <= FIRST_PAGES_HEADER ? 1 : 2);
      try {
        assertEquals(right, rows(saved(copy), DEFAULT), "byte " + at);
      } catch (Failure refusal) {
        assertTrue(String.valueOf(refusal.getMessage()).contains("a.parquet"));
      }
    }
  }

  @Test
  void withoutChecksumsEachColumnIsHeldAgainstItsRange() throws IOException {
    String whole = new String(parquet(false, 1000, 0x4142, 90_000), ISO_8859_1);
    for (String change : List.of("T1 T9", "T2 T0", "\0\0AB \0\100AB")) {
      String[] texts = change.split(" ", 2);
      Path copy = saved(whole.replaceFirst(texts[0], texts[1]).getBytes(ISO_8859_1));
      assertRefused(copy, DEFAULT, "that the footer gives");
    }
  }

  @Test
  void aPartIsHeldAgainstHadoopsChecksums() throws IOException {
    CRC32 sum = new CRC32();
    sum.update((ONE_ROW + ANOTHER).getBytes(UTF_8));
    ByteBuffer sums = ByteBuffer.allocate(12).put("crc\0".getBytes(UTF_8)).putInt(512);
    Files.write(folder.resolve(".part-0.csv.crc"), sums.putInt((int) sum.getValue()).array());
    Path part = Reading.write(folder.resolve("part-0.csv"), ONE_ROW + ANOTHER);
    assertEquals(2, rows(folder, DEFAULT).size());
    for (String damaged : List.of(ONE_ROW, ONE_ROW + ANOTHER.replace('2', '3'))) {
      Reading.write(part, damaged);
      assertRefused(folder, DEFAULT, "is cut short or changed");
      assertRefused(part, DEFAULT, "is cut short or changed");
    }
  }

  @Test
  void aCutShowsInAnUnusedColumnOfOneWidth() throws IOException {
    String text = PlainLines.HEADER + ",exported" + "\na,x,b,y,1,12:30:00".repeat(40);
    Path file = folder.resolve("a.csv");
    assertEquals(40, rows(Reading.write(file, text), DEFAULT).size());
    assertRefused(Reading.write(file, text.substring(0, text.length() - 2)), DEFAULT, "cut short");
  }

  /** 0x4142 has become 0x4143. */
  private byte[] flippedWithinItsRange() throws IOException {
    String whole = new String(parquet(false, 1000, 0x4142, 90_000), ISO_8859_1);
    return whole.replace("\0\0AB", "\0\0AC").getBytes(ISO_8859_1);
  }

  @Test
  void someFlipsGiveTheVeryBytesOfAnotherWholeFile() throws IOException {
    assertArrayEquals(parquet(false, 1000, 0x4143, 90_000), flippedWithinItsRange());
  }

  @Test
  @KnownBug("without checksums, a flip within a column's range gives another whole file")
  void anyFlippedBitIsRefused() throws IOException {
    assertRefused(saved(flippedWithinItsRange()), DEFAULT, "damaged");
  }

  @Test
  @KnownBug("a plain text that is cut at a line's end is another whole file")
  void anyCutIsRefused() throws IOException {
    String cut = (ONE_ROW + ANOTHER).substring(0, ONE_ROW.length());
    assertRefused(Reading.write(folder.resolve("a.csv"), cut), DEFAULT, "cut short");
  }

  @Test
  void accountsThatASpreadsheetHasGroupedShowBesideWholeAmountsToo() throws IOException {
    Path file = folder.resolve("a.csv");
    Reading.write(file, ONE_ROW + "a,4 410 123,b,y,1 500\n");
    assertRefused(file, DEFAULT, "grouped in thousands");
    assertEquals(2, rows(Reading.write(file, ONE_ROW + "a,4.410.123,b,y,1.500\n"), DEFAULT).size());
  }
}
