package org.crosscut.hub.round;

import java.util.List;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.hub.analysis.Incumbents;
import org.crosscut.hub.analysis.Shortlist;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.Watchlist;
import org.jspecify.annotations.Nullable;

/**
 * Sends the banks the groups to score. If all have been quiet, it first asks them where payments
 * have changed, and leaves the choice to the {@link Incumbents}. All methods are collective.
 */
final class Proposing {
  private final Solving.Solved solved;
  private final Courier courier;
  private final Shortlist empty;
  private final boolean isQuiet;

  /** At rank 0, if all banks have been quiet. */
  private final @Nullable Incumbents incumbents;

  /** Of the probe if they have, and else of the groups to score. */
  private final RingPost first;

  Proposing(Solving.Solved solved, Shortlist fresh, @Nullable Outcome previous, Courier courier) {
    this.solved = solved;
    this.courier = courier;
    this.empty = new Shortlist(List.of(), fresh.banks());
    Team team = solved.merged().graph().team();
    List<EarlierRings> told =
        team.rank() == 0
            ? solved.history().earlierRings(courier, fresh.banks().ranks(), previous)
            : List.of();
    this.isQuiet = Collectives.sum(team, told.size()) > 0;
    this.incumbents =
        told.isEmpty() || previous == null
            ? null
            : new Incumbents(previous.candidates(), told, fresh);
    if (isQuiet) {
      first = send(incumbents == null ? empty : incumbents.probe(), Watchlist.PROBE_TOPIC);
    } else {
      if (solved.history().isKnown()) send(empty, Watchlist.PROBE_TOPIC);
      first = send(fresh, Watchlist.TOPIC);
    }
  }

  /** Banks answer a probe only once they have sent their changes. */
  RingPost finish() {
    if (!isQuiet) {
      return first;
    }
    return send(
        incumbents == null
            ? empty
            : incumbents.choose(first.receiveTouched(courier), empty.banks().total()),
        Watchlist.TOPIC);
  }

  private RingPost send(Shortlist list, String topic) {
    RingPost post = new RingPost(solved.merged(), list);
    post.send(courier, topic);
    return post;
  }
}
