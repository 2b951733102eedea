package org.crosscut.site.node;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.protocol.Json;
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
  static final String FETCH = "site.porter-fetch";
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(10);

  /**
   * A porter that fails for less is probably only busy, and its bodies would cross a link again.
   */
  private static final long GRACE_MILLIS = 5000;

  /** How long a porter that was given up is left alone, since each try may add its whole limit. */
  private static final long SHUNNED_MILLIS = 20_000;

  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Routes routes;
  private final Set<String> used = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> givenUpMillis = new ConcurrentHashMap<>();

  Porters(Routes routes) {
    this.routes = routes;
  }

  /** Empty if no porter has the body, or that one fails: it must then come by the leader. */
  Optional<byte[]> fetch(Ticket ticket) {
    String porter = ticket.porter();
    long beganMillis = Node.monotonicMillis();
    while (porter != null && !isShunned(porter)) {
      try {
        byte[] body = routes.call(porter, FETCH, Json.write(ticket), FETCH_LIMIT).join();
        if (used.add(porter)) LOG.info("fetching uploads from the porter {}", porter);
        return Optional.of(body);
      } catch (CompletionException e) {
        RpcException failure = e.getCause() instanceof RpcException thrown ? thrown : null;
        if (failure != null && failure.remote()) {
          // It has answered, so its other bodies need not cross a link again.
          LOG.info("{} cannot give one body: {}", porter, failure.getMessage());
          break;
        }
        boolean dead = failure != null && failure.refused();
        long failedMillis =
            Math.max(Node.monotonicMillis() - beganMillis, routes.downMillis(porter));
        if (!dead && failedMillis < GRACE_MILLIS) {
          LockSupport.parkNanos(PAUSE.toNanos());
        } else {
          LOG.info("{} cannot give what it has carried: {}", porter, e.getMessage());
          givenUpMillis.put(porter, Node.monotonicMillis());
        }
      }
    }
    return Optional.empty();
  }

  private boolean isShunned(String porter) {
    Long since = givenUpMillis.get(porter);
    return since != null && Node.monotonicMillis() - since < SHUNNED_MILLIS;
  }
}
