package org.crosscut.site.node;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.base.Troubles;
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
  private static final long REST_MILLIS = 1000;

  private final Supplier<S> logged;
  private final BooleanSupplier caughtUp;
  private final FileStore files;
  private final Holds holds;
  private final Loop loop = new Loop("stock", this::pauseMillis);
  private @Nullable S served;

  /**
   * @param logged gives the state as the log has it
   * @param caughtUp whether to trust that
   * @param awaitCurrent returns once that has all that was committed before the call
   */
  ServedState(
      Supplier<S> logged, BooleanSupplier caughtUp, Runnable awaitCurrent, FileStore files) {
    this.logged = logged;
    this.caughtUp = caughtUp;
    this.files = files;
    this.holds =
        new Holds(
            files::heldSoFar,
            files::release,
            () -> {
              awaitCurrent.run();
              return logged.get();
            });
  }

  void start(Troubles troubles, Runnable afterEachStep) {
    troubles.watch("files", this::lackedFiles);
    troubles.watch("bug", loop::trouble);
    loop.start(
        Thread.ofPlatform().daemon(),
        () -> {
          refill();
          afterEachStep.run();
        });
  }

  private long pauseMillis() {
    return served().equals(Optional.of(logged.get())) ? REST_MILLIS : RETRY_MILLIS;
  }

  /** Says that the logged state has changed. */
  void wake() {
    loop.wake();
  }

  /** Only the latest clustering counts, since a round mends that. Its blocks only save time. */
  private Optional<String> lackedFiles() {
    return logged
        .get()
        .latest()
        .filter(latest ->
            latest.files().withBlocks(List.of()).withGroups(null).names().anyMatch(files::lacks))
        .map(latest ->
            ("a file of clustering %d is damaged or missing, and no other voter has given a copy."
                    + " If none can, run a round")
                .formatted(latest.manifest().id()));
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

  /** The newest state that is not merely being replayed, whether or not its files are here. */
  Optional<S> known() {
    return caughtUp.getAsBoolean() ? Optional.of(logged.get()) : served();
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
      holds.step(state);
    }
  }

  /** A log that is being replayed passes through older states, which are not served again. */
  private synchronized void offer(S state) {
    // Some events leave the version as it is.
    if (served == null || state.version() >= served.version()) {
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
    // No publication waits for the files of groups, which a reader fetches if it must.
    return state.latest().stream()
        .flatMap(latest -> latest.files().withGroups(null).names())
        .toList();
  }

  private static Set<String> namesIn(SiteState one, SiteState other) {
    return Stream.concat(one.files().stream(), other.files().stream()).collect(Collectors.toSet());
  }

  @Override
  public void close() {
    loop.close();
  }
}
