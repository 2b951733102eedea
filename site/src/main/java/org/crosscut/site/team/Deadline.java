package org.crosscut.site.team;

import java.util.List;
import java.util.Optional;

/**
 * The time that a team has for each step. No rank can keep it alone, since a peer may be waiting
 * for another site, which has its own limits, or may be computing.
 */
final class Deadline {
  /** When every rank waits for another, only a message on its way can end that. */
  static final long ALL_WAITING_MILLIS = 30_000;

  /** No step at full size computes for a twentieth of this. */
  static final long STEP_MILLIS = 20 * 60_000;

  private long movedMillis;
  private long busyMillis;

  Deadline(long nowMillis) {
    moved(nowMillis);
  }

  /** Some seat has sent or received a message. */
  void moved(long nowMillis) {
    movedMillis = nowMillis;
    busyMillis = nowMillis;
  }

  /** Why the team should be given up, if so. One rank alone has no steps. */
  Optional<String> missed(List<Host> hosts, long nowMillis) {
    List<Host> running = hosts.stream().filter(host -> !host.done()).toList();
    boolean awaitsSite = running.stream().anyMatch(Host::awaitsSite);
    if ((awaitsSite && running.stream().allMatch(Host::idle))
        || running.stream().allMatch(host -> host.awaited() == null)) {
      moved(nowMillis);
    }
    Optional<Host> busy = running.stream().filter(host -> host.awaited() == null).findFirst();
    if (awaitsSite || busy.isPresent()) busyMillis = nowMillis;
    if (nowMillis - busyMillis >= ALL_WAITING_MILLIS) {
      return Optional.of("its ranks wait for each other");
    }
    return busy.filter(_ -> nowMillis - movedMillis >= STEP_MILLIS)
        .map(host -> host.node() + " took over " + STEP_MILLIS / 60_000 + " minutes for one step");
  }
}
