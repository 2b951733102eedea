package org.crosscut.lab.verify;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.crosscut.client.Failure;
import org.crosscut.lab.central.Vertices;
import org.crosscut.ledger.rows.Cells;

/** Reads exported files and truth files. */
public final class ResultFiles {
  static final int UNLABELLED = -1;

  private ResultFiles() {}

  /**
   * A {@code labels.csv}.
   *
   * @param byVertex {@link #UNLABELLED} where no row names the vertex
   * @param strayRows rows that name no vertex, repeat one, or give an impossible cluster
   */
  record Labels(int[] byVertex, long strayRows) {
    long missing() {
      return Arrays.stream(byVertex).filter(label -> label == UNLABELLED).count();
    }
  }

  static Labels labels(Path folder, Vertices vertices) {
    int[] label = new int[vertices.count()];
    Arrays.fill(label, UNLABELLED);
    long[] stray = {0};
    read(
        folder.resolve("labels.csv"),
        List.of("bank", "account", "cluster"),
        row -> {
          int vertex = vertices.find(row[0], row[1]);
          int cluster = Integer.parseInt(row[2]);
          boolean isPossible = cluster >= 0 && cluster < label.length;
          if (vertex == Vertices.ABSENT || label[vertex] != UNLABELLED || !isPossible) {
            stray[0]++;
          } else {
            label[vertex] = cluster;
          }
        });
    return new Labels(label, stray[0]);
  }

  /** Gives {@code sink} the named columns of each row below the header. The array is reused. */
  public static void read(Path file, List<String> names, Consumer<String[]> sink) {
    read(file, names, List.of(), sink);
  }

  /** The same, followed by columns that read as empty if the file lacks them. */
  static void read(Path file, List<String> names, List<String> optional, Consumer<String[]> sink) {
    long line = 1;
    try (InputStream bytes = open(file);
        CsvReader<CsvRecord> csv = CsvReader.builder().ofCsvRecord(bytes)) {
      Iterator<CsvRecord> rows = csv.iterator();
      List<String> header = rows.hasNext() ? rows.next().getFields() : List.of();
      if (!header.containsAll(names)) {
        throw new Failure(file + " needs the columns " + String.join(",", names) + ".");
      }
      int[] columns =
          Stream.concat(names.stream(), optional.stream()).mapToInt(header::indexOf).toArray();
      String[] fields = new String[columns.length];
      while (rows.hasNext()) {
        CsvRecord row = rows.next();
        line = row.getStartingLineNumber();
        Arrays.setAll(
            fields,
            column -> columns[column] < 0 ? "" : Cells.exact(row.getField(columns[column])));
        sink.accept(fields);
      }
    } catch (NumberFormatException failure) {
      throw new Failure(file + ": line " + line + ": not a number. " + failure.getMessage());
    } catch (CsvParseException failure) {
      throw new Failure(file + " is damaged after line " + line + ": " + failure.getMessage());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static InputStream open(Path file) throws IOException {
    InputStream bytes = Files.newInputStream(file);
    return file.toString().endsWith(".gz") ? new GZIPInputStream(bytes) : bytes;
  }
}
