package org.crosscut.site.node;

import java.util.Objects;
import org.crosscut.net.gateway.Gateway;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.control.Tally;
import org.crosscut.site.NodeConfig;

/**
 * What a voter of the hub does in a large round. As a follower it carries a share of the uploads.
 * Those can hold up its heartbeats for seconds, so it is also slow to give up on its leader: an
 * election would restart the hub's work, and the hub has no ingest that waits for one.
 */
final class Porterage {
  /** Outlasts an election. A voter that hears no leader for longer is out of its ranks' reach. */
  private static final long OUT_OF_TOUCH_MILLIS = 10_000;

  private final NodeConfig.Policy policy;
  private final Gateway gateway;
  private final Tally tally;
  private volatile boolean heavy;

  Porterage(Node node, Gateway gateway, Tally tally) {
    this.policy = node.config().policy();
    this.gateway = gateway;
    this.tally = tally;
    node.rpc()
        .handleBulk(
            Porters.FETCH,
            (call, body) -> {
              Ticket ticket = Json.read(body, Ticket.class);
              call.awaitReply(ticket.length());
              return gateway.fetch(ticket);
            },
            node::tooSmall);
  }

  /** Whether such a round is running. */
  boolean heavy() {
    return heavy;
  }

  void step(SiteState state, boolean leads, long leaderSilentMillis, long nowMillis) {
    Tally.Count count = state instanceof HubState ? tally.count(nowMillis) : null;
    long accounts = count == null ? 0 : Objects.requireNonNullElse(count.mostVertices(), 0L);
    heavy = policy.callsLarge(accounts);
    boolean carries = heavy && !leads && leaderSilentMillis < OUT_OF_TOUCH_MILLIS;
    gateway.carry(carries ? Objects.requireNonNull(count).round() : 0, accounts);
  }
}
