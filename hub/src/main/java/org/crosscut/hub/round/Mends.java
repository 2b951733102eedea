package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadTerms;

/** The weights that banks have {@linkplain UploadTerms#mends changed} since their pages left. */
record Mends(List<Entry> entries) {
  /** An edge as one end sees it, by global ids. */
  record Entry(int vertex, int neighbour, int step) {}

  /** The indexes are by bank. */
  static Mends of(List<Upload> indexes) {
    List<Entry> entries = new ArrayList<>();
    int first = 0;
    for (Upload index : indexes) {
      for (UploadTerms.Mend mend : index.terms().mends()) {
        entries.add(new Entry(first + mend.row(), first + mend.target(), mend.step()));
        entries.add(new Entry(first + mend.target(), first + mend.row(), mend.step()));
      }
      first += index.header().vertices();
    }
    return new Mends(entries);
  }

  /** Those of the vertices in {@code [from, to)}. */
  List<Entry> at(int from, int to) {
    return entries.stream().filter(entry -> entry.vertex >= from && entry.vertex < to).toList();
  }
}
