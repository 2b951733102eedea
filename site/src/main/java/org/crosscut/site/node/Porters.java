package org.crosscut.site.node;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.net.gateway.Gateway;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Tally;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A rank's way to the bodies that the hub's followers have carried.
 *
 * <pre>
 * site.porter-fetch    a {@link Ticket}, as JSON    replies with the body
 * </pre>
 */
final class Porters {
  private static final Logger LOG = LoggerFactory.getLogger(Porters.class);
  private static final String FETCH = "site.porter-fetch";
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(10);

  /** Below this the leader carries all in about a second, and handshakes would be wasted. */
  private static final long LEAST_ACCOUNTS = 20_000_000;

  /** One failure may be a broken connection. After these, each try would only add its wait. */
  private static final int MOST_FAILURES = 3;

  private final Node node;
  private final Map<String, Integer> failures = new ConcurrentHashMap<>();

  Porters(Node node) {
    this.node = node;
  }

  /** The voter's end. */
  static void serve(Rpc rpc, Gateway gateway) {
    rpc.handle(FETCH, (_, ticket) -> gateway.fetch(Json.read(ticket, Ticket.class)));
  }

  /** The round in which a follower of the hub should carry, or 0. */
  static long roundToCarry(Tally.@Nullable Count count) {
    return count != null && Objects.requireNonNullElse(count.mostVertices(), 0L) >= LEAST_ACCOUNTS
        ? count.round()
        : 0;
  }

  /** Empty if the porter fails, and the body must come by the leader. */
  Optional<byte[]> fetch(byte[] ticket) {
    String porter = Json.read(ticket, Ticket.class).porter();
    if (failures.getOrDefault(porter, 0) >= MOST_FAILURES) return Optional.empty();
    try {
      byte[] body = node.callUnlessDown(porter, FETCH, ticket, FETCH_LIMIT).join();
      failures.remove(porter);
      return Optional.of(body);
    } catch (CompletionException e) {
      LOG.info("{} cannot give a body that it carried: {}", porter, e.getMessage());
      failures.merge(porter, 1, Integer::sum);
      return Optional.empty();
    }
  }
}
