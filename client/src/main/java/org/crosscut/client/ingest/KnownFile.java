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
 * @param landmarks see {@link RowDigests}
 * @param dateForm a digest of how its first row writes its date; 0 if it has none
 * @param days those of its rows
 */
record KnownFile(
    String path,
    long loadId,
    long spelling,
    Sums sums,
    long firstRow,
    long lastRow,
    List<Integer> openings,
    List<Long> landmarks,
    long dateForm,
    Exporter exporter,
    Days days) {

  long rows() {
    return sums.rows();
  }

  /** Whether its rows have dates, so that equal rows cannot be of another night. */
  boolean dated() {
    return dateForm != 0;
  }

  /** Whether a row of this file, with that day, may be one of the other's. */
  boolean mayShareDay(int day, KnownFile other) {
    return !dated() || dateForm != other.dateForm || other.days.mayHave(day);
  }

  /** The same, of any of its rows. */
  boolean mayShareDays(KnownFile other) {
    return !dated() || dateForm != other.dateForm || days.mayMeet(other.days);
  }

  /** Whether the two may be two banks' views of the same transfers, and not two nights'. */
  boolean isPeerOf(KnownFile other) {
    boolean anotherNight =
        !dated() && sums.transfers() == other.sums.transfers() && sums.form() == other.sums.form();
    return !anotherNight && exporter.doubles(other.exporter, dated() && dateForm == other.dateForm);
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
