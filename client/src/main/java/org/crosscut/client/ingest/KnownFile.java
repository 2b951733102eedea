package org.crosscut.client.ingest;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.crosscut.client.ingest.Fingerprint.Sums;

/**
 * What is remembered of a file, to tell it and its longer or shorter versions from others.
 *
 * @param path where it was
 * @param loadId a digest of its {@code --load-id}; files with different ones have nothing in common
 * @param spelling a digest of its transfers as they were written
 * @param firstRow a digest of its first transfer
 * @param lastRow and of its last
 * @param openings digests of its first 1, 2, 4... rows, with their other columns
 * @param sample digests of a few whole rows, if the first has a date; otherwise empty
 */
record KnownFile(
    String path,
    long loadId,
    long spelling,
    Sums sums,
    long firstRow,
    long lastRow,
    List<Integer> openings,
    List<Long> sample) {

  long rows() {
    return sums.rows();
  }

  /** Whether its rows have dates, so that equal rows cannot be of another night. */
  boolean dated() {
    return !sample.isEmpty();
  }

  /** Whether both have the same dated rows. One alone may be a payment made twice in a day. */
  boolean overlaps(KnownFile other) {
    return sample.stream().filter(other.sample::contains).count() > 1;
  }

  /** Compressing a file, or saving it in another format, does not move it. */
  boolean isAt(KnownFile other) {
    String endings = "(?i)(\\.(csv|tsv|txt|gz|parquet))+$";
    return path.replaceFirst(endings, "").equals(other.path.replaceFirst(endings, ""));
  }

  /**
   * Of a file with the other's rows: whether it is beside it and spelled otherwise. The program
   * that wrote the other would have spelled another night's rows the same.
   */
  boolean isResaved(KnownFile other) {
    return spelling != other.spelling
        && Objects.equals(Path.of(path).getParent(), Path.of(other.path).getParent());
  }

  /** Whether it is shorter than the other, and over half of it is how the other begins. */
  boolean opens(KnownFile other) {
    return rows() < other.rows() && openings.equals(other.openings.subList(0, openings.size()));
  }
}
