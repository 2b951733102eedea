package org.crosscut.net.raft;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Paces a {@link Voter}'s work on its disk, and its surveys. One is under way at a time. */
final class Chores {
  static final Duration LONGEST_BACKOFF = Duration.ofSeconds(5);

  private final LogConfig config;
  private final Host host;
  private final Consumer<Throwable> onFailure;

  /** The first load is the voter's caller's. */
  private boolean busy = true;

  private boolean closed;
  private long dueNanos;
  private long keptIndex = Long.MIN_VALUE;
  private long keptNanos;
  private Duration backoff;

  Chores(LogConfig config, Host host, Consumer<Throwable> onFailure) {
    this.config = config;
    this.host = host;
    this.onFailure = onFailure;
    backoff = config.heartbeat();
    dueNanos = host.nanos();
  }

  boolean isDue() {
    return !busy && host.nanos() - dueNanos >= 0;
  }

  /**
   * A replica that is current, and has applied nothing since its last upkeep, seldom needs another.
   */
  boolean isUpkeepDue(Replica replica) {
    boolean idle = replica.isCaughtUp() && replica.appliedIndex() == keptIndex;
    if (idle && host.nanos() - keptNanos < config.contactTimeout().toNanos()) return false;
    keptIndex = replica.appliedIndex();
    keptNanos = host.nanos();
    return true;
  }

  <T> void run(Callable<T> work, Consumer<T> onDone) {
    host.work(
        Host.Lane.CHORES,
        work,
        result -> resume(onDone, result),
        cause -> resume(onFailure, cause));
    busy = true;
  }

  void run(Run.Task work, Runnable onDone) {
    run(Run.resultless(work), _ -> onDone.run());
  }

  /** Begins no chore until the result has been called. */
  <T> Consumer<T> await(Consumer<T> onDone) {
    busy = true;
    return result -> resume(onDone, result);
  }

  /** Rests after a failure, and twice as long as the last time if it is a repeated one. */
  void backOff(boolean repeated) {
    backoff =
        repeated
            ? Collections.min(List.of(backoff.multipliedBy(2), LONGEST_BACKOFF))
            : config.heartbeat();
    dueNanos = host.nanos() + backoff.toNanos();
  }

  /** No callback comes after this. */
  void close() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  private <T> void resume(Consumer<T> step, T result) {
    busy = false;
    if (host.nanos() - dueNanos >= 0) dueNanos = host.nanos() + config.heartbeat().toNanos();
    if (!closed) step.accept(result);
  }
}
