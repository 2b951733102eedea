package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.marks.Marker;
import org.crosscut.ledger.marks.ReferenceKey;
import org.crosscut.ledger.marks.RowDigest;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Marks} of a posted batch whose rows have a date or a code, just as {@code
 * ingest} would for a file, so that it knows them if a file has them too.
 */
final class FeedMarker {
  /** Columns are judged by so many rows. */
  private static final int SAMPLE_ROWS = 256;

  private record Row(Ends ends, String amount, String[] values) {}

  private final List<String> header;
  private final List<Row> sample = new ArrayList<>();
  private final RowDigest digest = new RowDigest();
  private final ByteWriter marked = new ByteWriter();
  private final ByteWriter keys = new ByteWriter();
  private @Nullable Marker marker;
  private ReferenceKey key = ReferenceKey.none();
  private boolean wantsRows;
  private long rows;

  /** {@code header} names the further columns. */
  FeedMarker(List<String> header) {
    this.header = header;
    wantsRows = !header.isEmpty();
  }

  /** False once it is clear that no column tells rows apart. */
  boolean wantsRows() {
    return wantsRows;
  }

  void add(Ends ends, String amount, String[] values) {
    if (marker == null) {
      sample.add(new Row(ends, amount, values));
      if (sample.size() == SAMPLE_ROWS) {
        endSample();
      }
      return;
    }
    int[] marks = marker.marks(values);
    marked.writeLong(digest.of(ends, amount));
    for (int mark : marks) {
      marked.writeInt(mark);
    }
    if (key.exists() && !amount.startsWith("-")) {
      ReferenceKey.write(key.of(ends, amount, values, marks), keys);
    }
    rows++;
  }

  /** After the last row: the encoded marks, or no bytes. */
  byte[] finish() {
    if (marker == null && !sample.isEmpty()) {
      endSample();
    }
    if (marker == null || rows == 0) {
      return new byte[0];
    }
    marked.writeRaw(keys.toArray(), 0, keys.size());
    return Marks.ofFeed(marker.clues(), marked.toArray()).encode();
  }

  private void endSample() {
    marker = new Marker(header, sample.stream().map(Row::values).toList(), false);
    List<Clue> clues = marker.clues();
    key = new ReferenceKey(marker);
    wantsRows = clues.stream().anyMatch(clue -> clue.isCode() || clue.kind() == Clue.Kind.DATE);
    if (wantsRows) {
      sample.forEach(row -> add(row.ends, row.amount, row.values));
    }
    sample.clear();
  }
}
