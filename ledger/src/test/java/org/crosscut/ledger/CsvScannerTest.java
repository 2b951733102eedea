package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CsvScannerTest {
  private static final List<String> PIECES =
      List.of(",", ",", "\n", "\r", "\r\n", "\"", "\"\"", "a", " ", "+", "é", "😀", "AC0123456789");
  private static final String MALFORMED = "malformed";

  @Test
  void readsAnyTextAsTheCsvLibraryDoes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 50_000; trial++) {
      StringBuilder text = new StringBuilder();
      for (int left = random.nextInt(14); left > 0; left--) {
        text.append(PIECES.get(random.nextInt(PIECES.size())));
      }
      byte[] csv = text.toString().getBytes(UTF_8);
      assertEquals(byTheLibrary(text.toString()), scanned(csv), text::toString);
      assertEquals(text.toString(), new String(csv, UTF_8));
    }
  }

  private static List<String> scanned(byte[] csv) {
    List<String> rows = new ArrayList<>();
    try {
      for (CsvScanner row = new CsvScanner(csv); row.next(); ) {
        List<String> fields = IntStream.range(0, row.fields()).mapToObj(row::text).toList();
        rows.add(row.bad(String.join("|", fields)).getMessage());
      }
    } catch (BadBatch e) {
      rows.add(MALFORMED);
    }
    return rows;
  }

  private static List<String> byTheLibrary(String text) {
    List<String> rows = new ArrayList<>();
    try {
      for (CsvRecord row :
          CsvReader.builder()
              .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
              .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
              .allowUnclosedQuote(false)
              .skipEmptyLines(false)
              .ofCsvRecord(text)) {
        String fields = String.join("|", row.getFields());
        rows.add(new BadBatch(row.getStartingLineNumber(), fields).getMessage());
      }
    } catch (CsvParseException e) {
      rows.add(MALFORMED);
    }
    return rows;
  }
}
