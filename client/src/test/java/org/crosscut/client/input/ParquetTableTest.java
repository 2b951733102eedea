package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.client.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void refusesAPageWhoseChecksumFails(@TempDir Path folder) throws IOException {
    String damaged = Files.readString(SAMPLE, ISO_8859_1).replace("000731", "000730");
    Path copy = Files.writeString(folder.resolve("all.parquet"), damaged, ISO_8859_1);
    Failure refusal = assertThrows(Failure.class, () -> file(copy).read(_ -> {}));
    assertTrue(String.valueOf(refusal.getMessage()).contains("checksum"), refusal.getMessage());
  }

  private static InputFile file(Path path) {
    return TransferInput.open(path, InputOptions.DEFAULT, List.of("a", "b")).files().getFirst();
  }
}
