package org.crosscut.client.input;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileReader;

/** No checksum covers a Parquet file's footer, but it gives each type and count twice. */
final class ParquetFooter {
  /** The footer's length, and "PAR1". */
  private static final int TAIL_BYTES = 8;

  private ParquetFooter() {}

  static BadInput damage(String sign) {
    return new BadInput(sign + ", so the file is damaged. Copy or export it again.");
  }

  /** The library keeps only one of each two, so this reads the footer again. */
  static void requireConsistent(Path file, List<ColumnDescriptor> columns) throws IOException {
    ParquetMetadataConverter types = new ParquetMetadataConverter();
    for (RowGroup group : groupsOf(file)) {
      boolean agrees = group.getColumnsSize() == columns.size();
      for (int at = 0; agrees && at < columns.size(); at++) {
        ColumnMetaData chunk = requireNonNull(group.getColumns()).get(at).getMeta_data();
        ColumnDescriptor column = columns.get(at);
        agrees =
            chunk != null
                && types.getPrimitive(chunk.getType())
                    == column.getPrimitiveType().getPrimitiveTypeName()
                && (column.getMaxRepetitionLevel() > 0
                    || chunk.getNum_values() == group.getNum_rows());
      }
      boolean isEmpty = group.getNum_rows() == 0 && group.getColumnsSize() == 0;
      if (!agrees && !isEmpty) throw damage("its footer contradicts itself");
    }
  }

  private static List<RowGroup> groupsOf(Path file) throws IOException {
    long end = Files.size(file) - TAIL_BYTES;
    try (DataInputStream tail = from(end, file);
        DataInputStream footer = from(end - Integer.reverseBytes(tail.readInt()), file)) {
      return requireNonNull(Util.readFileMetaData(footer).getRow_groups());
    }
  }

  /** A writer gives all pages a checksum or none, so the first tells. */
  static boolean lacksChecksums(Path file, ParquetFileReader reader) {
    if (reader.getRecordCount() == 0) return false;
    try (DataInputStream page = from(reader.getRowGroups().getFirst().getStartingPos(), file)) {
      return !Util.readPageHeader(page).isSetCrc();
    } catch (IOException | RuntimeException _) {
      // Reading it will say what is wrong.
      return false;
    }
  }

  private static DataInputStream from(long offset, Path file) throws IOException {
    DataInputStream bytes =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    try {
      bytes.skipNBytes(offset);
      return bytes;
    } catch (IOException tooShort) {
      bytes.close();
      throw tooShort;
    }
  }
}
