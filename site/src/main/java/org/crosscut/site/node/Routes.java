package org.crosscut.site.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.crosscut.base.Aborted;
import org.crosscut.base.Halt;
import org.crosscut.base.Refusal;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.rpc.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's ways to the others of its site, for calls that may take long. Only a probe can tell
 * such a call from one that is lost, so a route is probed while it is relied on, and until it works
 * again.
 *
 * <pre>
 * site.probe   replies with one byte if the callee's disk is in trouble, and otherwise with none
 * </pre>
 */
public final class Routes {
  private static final Logger LOG = LoggerFactory.getLogger(Routes.class);
  static final String PROBE = "site.probe";
  static final Duration STEP = Duration.ofSeconds(1);
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(3);

  /** A pause of this node fails one. */
  private static final int FAILURES_THAT_COUNT = 2;

  /** For a node that answers probes, but has let a call run out its time. */
  private static final long SHUNNED_MILLIS = 10 * 60_000;

  private static final long LOOK_MILLIS = 100;

  private static final class Route {
    boolean reliedOn;
    boolean probing;
    int failures;
    boolean unfit;
    long shunnedUntilMillis = Long.MIN_VALUE;
  }

  private record Call(String node, boolean byRank) {}

  private final Rpc rpc;
  private final Map<String, Route> routes = new LinkedHashMap<>();
  private final Map<CompletableFuture<byte[]>, Call> calls = new ConcurrentHashMap<>();
  private final LongAdder answers = new LongAdder();
  private final Map<String, Long> downSinceMillis = new ConcurrentHashMap<>();
  private volatile BooleanSupplier unfit = () -> false;

  Routes(Rpc rpc) {
    this.rpc = rpc;
    rpc.handle(PROBE, (_, _) -> new byte[unfit.getAsBoolean() ? 1 : 0]);
  }

  /** Has other nodes prefer another to this one while the condition holds. */
  void unfitWhile(BooleanSupplier condition) {
    unfit = condition;
  }

  /** A call that fails as soon as the leader finds the other node down. */
  CompletableFuture<byte[]> call(String node, String method, byte[] body, Duration limit) {
    long dueMillis = Node.monotonicMillis() + limit.toMillis();
    CompletableFuture<byte[]> sent = rpc.call(node, method, body, limit);
    CompletableFuture<byte[]> call = sent.copy();
    Call made = new Call(node, Halt.governs());
    calls.put(call, made);
    var _ =
        call.whenComplete((_, failure) -> {
          calls.remove(call);
          sent.cancel(false);
          if (failure == null) {
            if (made.byRank) answers.increment();
          } else if (!call.isCancelled()) {
            LOG.info("{} failed {}: {}", node, method, failure.getMessage());
            if (Node.monotonicMillis() >= dueMillis) shun(node);
          }
        });
    failCallsToThoseDown();
    return call;
  }

  /**
   * The first answer to a call that any of the nodes can serve. They are tried in turn, but those
   * that are avoided last. A call to one that comes to be avoided is left running beside the next.
   *
   * @throws Refusal if all refuse
   * @throws Aborted if all fail otherwise
   */
  public byte[] callAny(List<String> nodes, String method, byte[] body, Duration limit) {
    List<String> untried = new ArrayList<>(nodes);
    Map<String, CompletableFuture<byte[]>> tried = new LinkedHashMap<>();
    try {
      while (true) {
        Halt.check();
        Map<String, CompletableFuture<byte[]>> open = new HashMap<>(tried);
        open.values().removeIf(Future::isDone);
        for (CompletableFuture<byte[]> call : tried.values()) {
          if (call.state() == Future.State.SUCCESS) return call.resultNow();
        }
        Optional<String> next = next(untried, open.keySet());
        if (next.isPresent()) {
          untried.remove(next.get());
          tried.put(next.get(), call(next.get(), method, body, limit));
        } else if (open.isEmpty()) {
          if (tried.values().stream()
              .allMatch(call -> call.exceptionNow() instanceof RpcException e && e.isRefusal())) {
            throw new Refusal(
                String.valueOf(tried.values().iterator().next().exceptionNow().getMessage()));
          }
          throw new Aborted("no voter answered %s (%s)".formatted(method, failures(tried)));
        } else {
          TeamCalls.await(
              CompletableFuture.anyOf(open.values().toArray(CompletableFuture[]::new))
                  .handle((_, _) -> true)
                  .completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS));
        }
      }
    } finally {
      tried.values().forEach(call -> call.cancel(false));
    }
  }

  private synchronized Optional<String> next(List<String> untried, Set<String> open) {
    return untried.stream()
        .min(Comparator.comparing(this::avoids))
        .filter(node -> open.isEmpty() || (!avoids(node) && open.stream().allMatch(this::avoids)));
  }

  private static String failures(Map<String, CompletableFuture<byte[]>> tried) {
    return tried.entrySet().stream()
        .map(call -> {
          Throwable cause = call.getValue().exceptionNow();
          String reason = cause instanceof RpcException thrown ? thrown.reason() : "no answer";
          return call.getKey() + ": " + reason;
        })
        .collect(Collectors.joining("; "));
  }

  /** Whether a call is better made to another node. */
  public synchronized boolean avoids(String node) {
    Route route = route(node);
    return isBroken(node) || route.unfit || Node.monotonicMillis() < route.shunnedUntilMillis;
  }

  synchronized boolean isBroken(String node) {
    return route(node).failures >= FAILURES_THAT_COUNT;
  }

  /** Has the route probed at the next step. */
  synchronized void relyOn(String node) {
    route(node).reliedOn = true;
  }

  /** Whether a rank waits for a call. */
  boolean calling() {
    return calls.values().stream().anyMatch(Call::byRank);
  }

  /** How many calls of ranks have been answered. */
  long answers() {
    return answers.sum();
  }

  /** Hears from the leader which nodes are down. */
  void failCallsTo(List<String> nowDown) {
    downSinceMillis.keySet().retainAll(nowDown);
    nowDown.forEach(node -> downSinceMillis.putIfAbsent(node, Node.monotonicMillis()));
    failCallsToThoseDown();
  }

  /** For how long the leader has called the node down. */
  long downMillis(String node) {
    long nowMillis = Node.monotonicMillis();
    return nowMillis - downSinceMillis.getOrDefault(node, nowMillis);
  }

  private void failCallsToThoseDown() {
    calls.forEach((call, made) -> {
      if (downSinceMillis.containsKey(made.node)) {
        call.completeExceptionally(new Aborted(made.node + " does not answer"));
      }
    });
  }

  /** To be called every {@link #STEP}. */
  synchronized void step() {
    calls.values().forEach(call -> relyOn(call.node));
    routes.forEach((node, route) -> {
      if (route.probing || !(route.reliedOn || route.failures > 0 || route.unfit)) return;
      route.reliedOn = false;
      route.probing = true;
      var _ =
          rpc.call(node, PROBE, TeamCalls.NOTHING, PROBE_LIMIT)
              .whenComplete(
                  (reply, _) -> probed(node, reply != null, reply != null && reply.length > 0));
    });
  }

  private synchronized void probed(String node, boolean answered, boolean inTrouble) {
    Route route = route(node);
    boolean avoided = avoids(node);
    route.probing = false;
    route.failures = answered ? 0 : Math.min(route.failures + 1, FAILURES_THAT_COUNT);
    route.unfit = inTrouble;
    if (avoided != avoids(node)) {
      LOG.info(
          "{} {}",
          node,
          avoided ? "is used again" : answered ? "has a bad disk" : "cannot be reached");
    }
  }

  private synchronized void shun(String node) {
    route(node).shunnedUntilMillis = Node.monotonicMillis() + SHUNNED_MILLIS;
  }

  private Route route(String node) {
    return routes.computeIfAbsent(node, _ -> new Route());
  }
}
