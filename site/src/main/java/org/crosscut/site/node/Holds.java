package org.crosscut.site.node;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.SiteState;
import org.jspecify.annotations.Nullable;

/**
 * Releases stored files once no entry can come to name them. A file is stored only for a round that
 * the log has opened. So a state that is proved current after the file has arrived knows its round,
 * and once that round is over the log names the file or never will. Not thread-safe.
 */
final class Holds {
  /** All that had arrived by a moment is for this round or an earlier one. */
  private record Bound(long moment, long round) {}

  private final Supplier<OptionalLong> heldSoFar;
  private final LongConsumer release;
  private final Supplier<? extends SiteState> current;
  private @Nullable CompletableFuture<Bound> bound;

  /**
   * The first two are the {@link FileStore}'s. {@code current} waits for a state with all that was
   * committed before the call, or throws.
   */
  Holds(
      Supplier<OptionalLong> heldSoFar,
      LongConsumer release,
      Supplier<? extends SiteState> current) {
    this.heldSoFar = heldSoFar;
    this.release = release;
    this.current = current;
  }

  /** Takes a state whose files have just been retained. It does not block. */
  void step(SiteState retained) {
    if (bound == null || bound.isCompletedExceptionally()) {
      heldSoFar
          .get()
          .ifPresent(moment ->
              bound =
                  CompletableFuture.supplyAsync(
                      () -> new Bound(moment, current.get().attempt().round()), Threads.POOL));
    } else if (bound.state() == Future.State.SUCCESS
        && retained.newestRoundOver() >= bound.resultNow().round) {
      release.accept(bound.resultNow().moment);
      bound = null;
    }
  }
}
