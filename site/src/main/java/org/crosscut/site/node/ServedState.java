package org.crosscut.site.node;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.SiteState;
import org.jspecify.annotations.Nullable;

/**
 * The state that a voter answers reads from: the newest whose latest clustering has its files on
 * this disk. The log names a file once a majority holds it, and this voter may not be among them.
 *
 * <p>There is none until the process has once caught up, since its disk may be an old one. After
 * that there always is one, whatever happens to the log or to the other voters.
 */
final class ServedState<S extends SiteState> implements AutoCloseable {
  private static final long RETRY_MILLIS = 200;

  private final Supplier<S> logged;
  private final BooleanSupplier caughtUp;
  private final FileStore files;
  private final Semaphore changes = new Semaphore(0);
  private volatile boolean closed;
  private @Nullable S served;

  /** {@code logged} gives the state as the log has it, and {@code caughtUp} whether to trust it. */
  ServedState(Supplier<S> logged, BooleanSupplier caughtUp, FileStore files) {
    this.logged = logged;
    this.caughtUp = caughtUp;
    this.files = files;
  }

  void start() {
    Thread.ofPlatform().daemon().name("stock").start(this::run);
  }

  /** Says that the logged state has changed. */
  void wake() {
    changes.release();
  }

  /** What to serve now. This never waits for a disk or a peer. */
  synchronized Optional<S> served() {
    if (served != null) {
      S state = logged.get();
      if (state.latestAttempt().equals(served.latestAttempt())
          || latestFiles(state).stream().allMatch(files::holds)) {
        offer(state);
      }
    }
    return Optional.ofNullable(served);
  }

  /** Waits until the latest logged clustering is served, unless nothing is served yet. */
  synchronized void awaitFiles(long deadlineMillis) throws InterruptedException {
    while (served().filter(state -> state.version() < logged.get().version()).isPresent()) {
      long leftMillis = deadlineMillis - Node.monotonicMillis();
      if (leftMillis <= 0) return;
      wait(leftMillis);
    }
  }

  /** Fetches what the logged state lacks, and frees the files that nothing names any more. */
  void refill() {
    if (!caughtUp.getAsBoolean()) return;
    S state = logged.get();
    S before = served().orElse(null);
    if (before == null) {
      // Whoever sees this voter ready may empty the next disk, so older clusterings matter too.
      state.files().forEach(files::fetch);
    }
    if (!state.equals(before) && latestFiles(state).stream().allMatch(files::fetch)) {
      offer(state);
    }
    if (before != null && before.version() > state.version()) {
      forgetOverruled();
    }
    if (served().isPresent()) {
      files.retain(namesIn(state, served().orElseThrow()));
    }
  }

  /** A log that is being replayed passes through older states, which are not served again. */
  private synchronized void offer(S state) {
    if (served == null || state.version() > served.version()) {
      served = state;
      notifyAll();
    }
  }

  /** A log that has caught up and is still behind has given up its end, on an operator's order. */
  private synchronized void forgetOverruled() {
    if (served != null && served.version() > logged.get().version() && caughtUp.getAsBoolean()) {
      served = null;
    }
  }

  private static List<String> latestFiles(SiteState state) {
    return state.latest().stream().flatMap(latest -> latest.files().names()).toList();
  }

  private static Set<String> namesIn(SiteState one, SiteState other) {
    return Stream.concat(one.files().stream(), other.files().stream()).collect(Collectors.toSet());
  }

  private void run() {
    try {
      while (!closed) {
        refill();
        if (changes.tryAcquire(RETRY_MILLIS, TimeUnit.MILLISECONDS)) changes.drainPermits();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
  }
}
