package org.crosscut.site.node;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A round that this site's nodes could not compute. The next would fare no better, so that is a
 * trouble until a round is published, or a node joins, recovers or restarts, which may have mended
 * it. The leader tells its voters, so that the next leader knows.
 */
final class LastRefusal {
  /** {@code able} are the nodes that the round could have had, each with its process. */
  record Note(long round, String reason, Map<String, Long> able) {}

  private @Nullable Note note;

  synchronized void note(long round, String reason, Map<String, Long> able) {
    note = new Note(round, reason, able);
  }

  synchronized @Nullable Note get() {
    return note;
  }

  synchronized void set(@Nullable Note newest) {
    note = newest;
  }

  /** Takes the nodes that could compute now. */
  synchronized void review(Map<String, Long> able) {
    if (note != null && !note.able.entrySet().containsAll(able.entrySet())) note = null;
  }

  synchronized Optional<String> trouble(long publishedRound) {
    return Optional.ofNullable(note)
        .filter(last -> last.round > publishedRound)
        .map(last -> "round %d was refused: %s".formatted(last.round, last.reason));
  }
}
