package org.crosscut.site.node;

import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.base.Aborted;
import org.crosscut.base.Refusal;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;

/**
 * A rank's calls to one {@link TeamDesk}. Each is harmless if made twice, so it is repeated until
 * it is answered or these calls are stopped: the leader replaces a seat that cannot reach it. One
 * connection may go silent on a route that works, so a try is abandoned in time, each later than
 * the last.
 *
 * <pre>
 * Tag = desk, space, the method's own arguments
 * </pre>
 */
final class TeamCalls {
  static final byte[] NOTHING = {};

  /** For the first try of a call. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration NO_LIMIT = Duration.ofDays(365);
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Threads.POOL);

  /** What a leader answers once it has been deposed, and once it has been started again. */
  private static final Set<String> NOT_SERVED =
      Set.of(TeamDesk.Closed.class.getSimpleName(), RpcException.class.getSimpleName());

  private final Rpc rpc;
  private final String leader;
  private final String desk;
  private final Duration patience;
  private final CompletableFuture<String> stopped = new CompletableFuture<>();
  private final Set<CompletableFuture<byte[]>> open = ConcurrentHashMap.newKeySet();
  private final LongAdder answers = new LongAdder();

  TeamCalls(Rpc rpc, String leader, String desk, Duration patience) {
    this.rpc = rpc;
    this.leader = leader;
    this.desk = desk;
    this.patience = leader.equals(rpc.self()) ? NO_LIMIT : patience;
  }

  /** Fails with {@link Refusal} if the service threw one, and otherwise with {@link Aborted}. */
  CompletableFuture<byte[]> start(String method, String arguments, byte[] body) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    open.add(result);
    var _ = result.whenComplete((_, _) -> open.remove(result));
    if (stopped.isDone()) result.completeExceptionally(new Aborted(stopped.join()));
    tryOnce(method, desk + ' ' + arguments, body, patience, result);
    return result;
  }

  /** The same, waiting for the reply. */
  byte[] call(String method, String arguments, byte[] body) {
    return await(start(method, arguments, body));
  }

  /** An interrupt cancels the call. */
  static <T> T await(CompletableFuture<T> call) {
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

  /** Waits for something that only these calls can bring about. */
  void awaitUnlessStopped(CompletableFuture<?> event) {
    var _ = await(CompletableFuture.anyOf(event, stopped));
    checkRunning();
  }

  String leader() {
    return leader;
  }

  boolean waiting() {
    return !open.isEmpty();
  }

  long answers() {
    return answers.sum();
  }

  void checkRunning() {
    if (stopped.isDone()) throw new Aborted(stopped.join());
  }

  /** Ends every call, present and future. The first reason counts. */
  void stop(String reason) {
    stopped.complete(reason);
    open.forEach(call -> call.completeExceptionally(new Aborted(stopped.join())));
  }

  private void tryOnce(
      String method, String tag, byte[] body, Duration limit, CompletableFuture<byte[]> result) {
    if (result.isDone()) return;
    long dueMillis = Node.monotonicMillis() + limit.toMillis();
    CompletableFuture<byte[]> call = rpc.call(leader, method, tag, body, limit);
    var _ = result.whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.whenComplete((reply, failure) -> {
          if (failure == null) {
            answers.increment();
            result.complete(reply);
          } else if (failure instanceof RpcException thrown
              && thrown.remote()
              && !NOT_SERVED.contains(thrown.remoteType())) {
            String reason = thrown.reason();
            result.completeExceptionally(
                thrown.isRefusal() ? new Refusal(reason) : new Aborted(reason));
          } else {
            Duration next = Node.monotonicMillis() < dueMillis ? limit : limit.plus(patience);
            AFTER_A_PAUSE.execute(() -> tryOnce(method, tag, body, next, result));
          }
        });
  }
}
