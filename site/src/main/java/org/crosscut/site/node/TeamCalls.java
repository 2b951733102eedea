package org.crosscut.site.node;

import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;

/**
 * A rank's calls to the nodes that serve its team. Each is harmless if made twice, so it is
 * repeated until it is answered or the rank is stopped, and has no time limit.
 *
 * <pre>
 * Tag = team, space, the method's own arguments
 * </pre>
 */
final class TeamCalls {
  static final byte[] NOTHING = {};

  private static final Duration NO_LIMIT = Duration.ofDays(365);
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Threads.POOL);

  /** Answers one method. It may block. */
  interface Service {
    byte[] answer(String arguments, byte[] body);
  }

  private final Rpc rpc;
  private final String team;
  private final CompletableFuture<String> stopped = new CompletableFuture<>();
  private final Set<CompletableFuture<byte[]>> open = ConcurrentHashMap.newKeySet();

  TeamCalls(Rpc rpc, String team) {
    this.rpc = rpc;
    this.team = team;
  }

  /** From now on this node serves the method to this team, and refuses any other. */
  static void serve(Rpc rpc, String team, String method, Service service) {
    rpc.handleTagged(
        method,
        (_, tag, body) -> {
          if (!tag.startsWith(team + ' ')) throw new Aborted("a newer attempt has begun");
          return service.answer(tag.substring(team.length() + 1), body);
        });
  }

  /** Fails with {@link Refusal} if the service threw one, and otherwise with {@link Aborted}. */
  CompletableFuture<byte[]> start(String node, String method, String arguments, byte[] body) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    open.add(result);
    var _ = result.whenComplete((_, _) -> open.remove(result));
    if (stopped.isDone()) result.completeExceptionally(new Aborted(stopped.join()));
    tryOnce(node, method, team + ' ' + arguments, body, result);
    return result;
  }

  /** The same, waiting for the reply. */
  byte[] call(String node, String method, String arguments, byte[] body) {
    return await(start(node, method, arguments, body));
  }

  /** An interrupt cancels the call. */
  static byte[] await(CompletableFuture<byte[]> call) {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    } catch (InterruptedException e) {
      call.cancel(false);
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for the site's leader", e);
    }
  }

  /** Ends every call, present and future. The first reason counts. */
  void stop(String reason) {
    stopped.complete(reason);
    open.forEach(call -> call.completeExceptionally(new Aborted(stopped.join())));
  }

  private void tryOnce(
      String node, String method, String tag, byte[] body, CompletableFuture<byte[]> result) {
    if (result.isDone()) return;
    CompletableFuture<byte[]> call = rpc.call(node, method, tag, body, NO_LIMIT);
    var _ = result.whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.whenComplete((reply, failure) -> {
          if (failure == null) {
            result.complete(reply);
          } else if (failure instanceof RpcException thrown && thrown.remote()) {
            String reason = String.valueOf(thrown.getMessage());
            boolean refused = thrown.remoteType().equals(Refusal.class.getSimpleName());
            result.completeExceptionally(refused ? new Refusal(reason) : new Aborted(reason));
          } else {
            AFTER_A_PAUSE.execute(() -> tryOnce(node, method, tag, body, result));
          }
        });
  }
}
