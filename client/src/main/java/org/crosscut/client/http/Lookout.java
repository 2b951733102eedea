package org.crosscut.client.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Ends the wait for a node that has stopped with its sockets open. A request may rightly take long,
 * so its own time tells nothing, and the node is examined instead. All requests share one look.
 */
final class Lookout {
  /** Most replies have come by then. It is also the pause between looks. */
  private static final Duration GRACE = Duration.ofMillis(500);

  private static final Executor AFTER_GRACE =
      CompletableFuture.delayedExecutor(
          GRACE.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final Predicate<String> isLeftBehind;
  private final Map<String, CompletableFuture<Boolean>> looks = new HashMap<>();

  /** The test may block. */
  Lookout(Predicate<String> isLeftBehind) {
    this.isLeftBehind = isLeftBehind;
  }

  /** Runs {@code giveUp} if the node is found left behind before the reply has come. */
  void watch(String node, CompletableFuture<?> reply, Runnable giveUp) {
    AFTER_GRACE.execute(() -> {
      if (reply.isDone()) return;
      if (look(node).join()) giveUp.run();
      else watch(node, reply, giveUp);
    });
  }

  private synchronized CompletableFuture<Boolean> look(String node) {
    return looks.compute(
        node,
        (_, last) ->
            last != null && !last.isDone()
                ? last
                : CompletableFuture.supplyAsync(
                        () -> isLeftBehind.test(node), Thread::startVirtualThread)
                    .exceptionally(_ -> false));
  }
}
