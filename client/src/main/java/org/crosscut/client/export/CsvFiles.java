package org.crosscut.client.export;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Path;

/** The dialect of exported files: UTF-8, commas, line feeds, and quotes only where needed. */
final class CsvFiles {
  private CsvFiles() {}

  static CsvWriter writer(Path file) throws IOException {
    return CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file);
  }

  /** The rows below the header. */
  static CsvReader<CsvRecord> rows(Path file) throws IOException {
    CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(file);
    reader.skipLines(1);
    return reader;
  }
}
