package org.crosscut.hub.node;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.crosscut.base.Unavailable;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Office;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.CatchingUp;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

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
        request ->
            Api.json(
                request.status(202),
                Map.of("hub_epoch", promote(voter, request.queryParam("without")))));
  }

  /** {@code without} names the banks that the operator vouches to be stopped for good. */
  private static long promote(Voter<HubState, ?, ?> voter, @Nullable String without) {
    Health health =
        voter.bulletin().filter(_ -> voter.ready()).orElseThrow(CatchingUp::new).health();
    voter.tryToCatchUp();
    if (without == null) return claim(voter, health);
    List<Integer> lost =
        Stream.of(without.split(",", -1)).map(bank -> lost(voter, health, bank.strip())).toList();

    long epoch = claim(voter, health);
    log(voter, new HubEvent.GivenUp(lost));
    return epoch;
  }

  private static int lost(Voter<HubState, ?, ?> voter, Health health, String bank) {
    int number = voter.members().numberOf(bank);
    if (!voter.members().has(number)) {
      throw new ApiError(
          400,
          "without must name members, which are " + String.join(", ", voter.members().names()));
    }
    if (!health.unreachable().contains(number)) {
      throw new ApiError(409, bank + " is not lost: this hub reaches it");
    }
    return number;
  }

  /** The hub's epoch. Asking again changes nothing. */
  private static long claim(Voter<HubState, ?, ?> voter, Health health) {
    NodeConfig config = voter.node().config();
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
    log(voter, claim);
    return claim.epoch();
  }

  private static void log(Voter<HubState, ?, ?> voter, HubEvent event) {
    try {
      voter.log().appendControl(RoundState.encode(event)).join();
    } catch (CompletionException e) {
      throw new Unavailable("the hub could not log the promotion; it may yet take effect");
    }
  }
}
