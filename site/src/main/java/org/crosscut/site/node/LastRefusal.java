package org.crosscut.site.node;

import java.util.Map;
import java.util.Optional;
import org.crosscut.base.Method;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * A round that this site's nodes could not compute. The next would fare no better, so that is a
 * trouble until a round is published, or a node joins, recovers or restarts, which may have mended
 * it. The leader tells its voters, so that the next leader knows.
 */
final class LastRefusal {
  /** A k up to this many times the published one is taken to be an ordinary request. */
  private static final int ORDINARY_GROWTH = 2;

  /** {@code able} are the nodes that the round could have had, each with its process. */
  record Note(long round, String reason, Map<String, Long> able) {}

  private @Nullable Note note;

  /**
   * Whether the request asked much more of the hub than the published round did, so that its
   * refusal says nothing of the next. Banks do the same work for any k and method.
   */
  static boolean isExceptional(RoundSpec spec, int site, Manifest published) {
    return site == spec.hub()
        && (spec.k() > ORDINARY_GROWTH * published.k()
            || (spec.method() == Method.TEXTBOOK
                && !spec.method().toString().equals(published.method())));
  }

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
