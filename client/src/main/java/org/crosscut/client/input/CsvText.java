package org.crosscut.client.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Splits a short text by the rules for files. */
public final class CsvText {
  private CsvText() {}

  /**
   * The fields of each row that is not blank.
   *
   * @throws CsvParseException if the quotes are malformed
   */
  public static List<List<String>> rows(String text) {
    List<List<String>> rows = new ArrayList<>(2);
    for (TableRow row : TextTable.grammar(',').build(new TextTable.Fields(), text)) {
      if (!row.isBlank()) rows.add(Arrays.asList(row.values()));
    }
    return rows;
  }
}
