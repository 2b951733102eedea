package org.crosscut.site.node;

import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * A round that this site's nodes could not compute. The next would fare no better, so that is a
 * trouble until a round is published, or the site gains or regains a node, which may have mended
 * it.
 */
final class LastRefusal {
  private final Set<String> unchanged = new HashSet<>();
  private long round;
  private String reason = "";

  /** {@code able} are the nodes that the round could have had. */
  synchronized void note(long refusedRound, String why, Collection<String> able) {
    round = refusedRound;
    reason = why;
    unchanged.clear();
    unchanged.addAll(able);
  }

  /** Takes the nodes that could compute now, and those that are gone. */
  synchronized void review(Collection<String> able, Collection<String> lost) {
    unchanged.removeAll(lost);
    if (!unchanged.containsAll(able)) round = 0;
  }

  synchronized Optional<String> trouble(long publishedRound) {
    return round > publishedRound
        ? Optional.of("round %d was refused: %s".formatted(round, reason))
        : Optional.empty();
  }
}
