package org.crosscut.hub.node;

import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.crosscut.base.Unavailable;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Office;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.CatchingUp;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Voter;

/**
 * {@code POST /v1/promote}: has a hub that stands by claim the next epoch. Any voter may be asked.
 */
final class Promotion {
  private Promotion() {}

  static void add(Api api, Voter<HubState, ?, ?> voter) {
    api.post(
        "/v1/promote",
        Api.ADMIN,
        Action.PROMOTE,
        request -> Api.json(request.status(202), Map.of("hub_epoch", claim(voter))));
  }

  /** The hub's epoch. Asking again changes nothing. */
  private static long claim(Voter<HubState, ?, ?> voter) {
    NodeConfig config = voter.node().config();
    Health health =
        voter.bulletin().filter(_ -> voter.ready()).orElseThrow(CatchingUp::new).health();
    voter.tryToCatchUp();
    HubState state = voter.state();
    if (state.office().duty() != Office.Duty.STANDING_BY) {
      return state.epoch();
    }
    if (!health.promotable()) {
      throw new Unavailable(
          "%s could run no round, and the other hub may: %s"
              .formatted(config.site(), voter.node().keys().whyUnreachable(health.unreachable())));
    }
    var claim = HubEvent.NewEpoch.claim(config.hub().orElseThrow(), state.epoch(), Instant.now());
    try {
      voter.log().appendControl(RoundState.encode(claim)).join();
    } catch (CompletionException e) {
      throw new Unavailable("the hub could not log the promotion; it may yet take effect");
    }
    return claim.epoch();
  }
}
