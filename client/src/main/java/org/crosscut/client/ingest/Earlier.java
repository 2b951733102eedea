package org.crosscut.client.ingest;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.crosscut.ledger.Load;

/** A load that {@code ingest} made, as one bank knows it. */
record Earlier(Load load, Note note) {
  KnownFile file() {
    return note.file();
  }

  List<Load.Rows> missing() {
    return load.missing(note.own());
  }

  /** For a message. */
  String describe(String bank) {
    Instant began = Instant.ofEpochMilli(load.beganMillis());
    return "%s, which %s saved at %s"
        .formatted(file().path(), bank, began.truncatedTo(ChronoUnit.SECONDS));
  }
}
