package org.crosscut.hub.timeline;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.node.Node;

/**
 * A round's request, from which its times count.
 *
 * @param atMillis the same moment by {@link Node#monotonicMillis}
 */
record Request(long round, Instant at, long atMillis) {
  /** Of the running round, or else the last that ended. */
  static Optional<Request> newest(HubState state) {
    HubState.Current running = state.current();
    if (running != null) return Optional.of(of(running.spec().round(), running.requestedAt()));
    return state.ended().reversed().stream()
        .findFirst()
        .flatMap(last -> Optional.ofNullable(last.requestedAt()).map(at -> of(last.round(), at)));
  }

  private static Request of(long round, Instant at) {
    long ageMillis = Math.max(0, Duration.between(at, Instant.now()).toMillis());
    return new Request(round, at, Node.monotonicMillis() - ageMillis);
  }

  long ageMillis() {
    return Node.monotonicMillis() - atMillis;
  }
}
