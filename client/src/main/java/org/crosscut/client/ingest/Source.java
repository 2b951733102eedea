package org.crosscut.client.ingest;

import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.Feed;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.RowDigest;

/**
 * A file, as the loads that came from it remember it.
 *
 * @param loadId a digest of its {@code --load-id}
 * @param content a digest of all its rows in order, with their further columns
 * @param spelling a digest of how its transfers were written
 * @param firstRow the digest of its first transfer
 * @param lastRow and of its last
 * @param exporters the banks whose own export it may be, as bits
 * @param guessed whether it was read as a file for all banks because nobody said otherwise
 */
record Source(
    String path,
    long loadId,
    long content,
    long spelling,
    long rows,
    long firstRow,
    long lastRow,
    long exporters,
    boolean guessed,
    List<Clue> clues) {
  static final long NO_LOAD_ID = RowDigest.ofText("");

  /** Posted rows, which are at no path and have no ends. */
  static Source of(Feed feed) {
    return new Source(
        "", NO_LOAD_ID, 0, 0, 0, 0, 0, 0, false, Clue.read(new ByteReader(feed.clues())));
  }

  boolean isFeed() {
    return path.isEmpty();
  }

  /** Compressing a file, or saving it in another format, does not move it. */
  boolean isAt(String other) {
    String endings = "(?i)(\\.(csv|tsv|txt|gz|parquet))+$";
    return path.replaceFirst(endings, "").equals(other.replaceFirst(endings, ""));
  }

  boolean isBeside(String other) {
    return folder(path).equals(folder(other));
  }

  /** Whether loading the two is one job, run twice. */
  boolean isSameJob(Source other) {
    return content == other.content && loadId == other.loadId && isAt(other.path);
  }

  /**
   * Of a file with the other's transfers: whether it is beside it and spelled otherwise. The
   * program that wrote the other would have spelled another night's rows the same.
   */
  boolean isResaved(Source other) {
    return rows == other.rows && spelling != other.spelling && isBeside(other.path);
  }

  /** Whether it is longer than the other, and begins or ends as that did. */
  boolean mayHaveGrownFrom(Source other) {
    return rows > other.rows && (firstRow == other.firstRow || lastRow == other.lastRow);
  }

  /** Whether the two may be two banks' exports, of which one went to both. */
  boolean isPeerOf(Source other) {
    return (guessed || other.guessed)
        && exporters != 0
        && other.exporters != 0
        && Long.bitCount(exporters | other.exporters) > 1
        && !isAt(other.path);
  }

  boolean endsIn(long digest) {
    return digest == firstRow || digest == lastRow;
  }

  boolean hasIds() {
    return clues.stream().anyMatch(Clue::isLastingId);
  }

  boolean dated() {
    return !clues.isEmpty() && clues.getFirst().kind() == Clue.Kind.DATE;
  }

  /** Another machine may have written the path. */
  private static String folder(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }
}
