package org.crosscut.site.node;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Json;

/**
 * A rank's use of one leader's gateway. A message's key is its site, a space and its topic. A body
 * is a call's whole body or reply, so it is never copied to put a header before it.
 *
 * <pre>
 * site.relay-send      key    the body; replies once the gateway has it
 * site.relay-await     as in {@link Arrivals}; the whereabouts are a {@link Ticket}
 * site.relay-receive   key    the body, wherever it went first
 * </pre>
 */
final class CourierRelay {
  static final String SEND = "site.relay-send";
  static final String AWAIT = "site.relay-await";
  static final String RECEIVE = "site.relay-receive";

  /**
   * Sends, and likewise fetches: enough to hide the round trips. Each holds a connection, and a
   * body in a voter's heap.
   */
  private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private final TeamCalls calls;
  private final Function<Ticket, Optional<byte[]>> porters;
  private final Consumer<Throwable> onFailure;
  private final Semaphore fetches = new Semaphore(AT_ONCE, true);
  private final Arrivals arrivals;
  private final Queue<Map.Entry<String, Supplier<byte[]>>> unsent = new ArrayDeque<>();
  private int sending;
  private CompletableFuture<Void> flushed = CompletableFuture.allOf();

  /** {@code onFailure} hears why a send failed, since its caller has gone on. */
  CourierRelay(
      TeamCalls calls,
      int seat,
      Function<Ticket, Optional<byte[]>> porters,
      Consumer<Throwable> onFailure) {
    this.porters = porters;
    this.calls = calls;
    this.arrivals = new Arrivals(seat, question -> calls.start(AWAIT, "", question));
    this.onFailure = onFailure;
  }

  /** The gateway's end. */
  static void serve(TeamDesk desk, AttemptCourier courier, HomeMail home) {
    BiFunction<Integer, String, Ticket> locate =
        (site, topic) -> site == Courier.HOME ? home.locate(topic) : courier.locate(site, topic);
    BiFunction<Integer, String, byte[]> receive =
        (site, topic) -> site == Courier.HOME ? home.receive(topic) : courier.receive(site, topic);
    desk.serveBulk(
        SEND,
        _ -> 0,
        (key, body) ->
            split(
                key,
                (site, topic) -> {
                  if (site == Courier.HOME) home.send(topic, body);
                  else courier.send(site, topic, body);
                  return TeamCalls.NOTHING;
                }));
    desk.serveBulk(RECEIVE, key -> split(key, locate).length(), (key, _) -> split(key, receive));
    Arrivals.Desk arrivals = new Arrivals.Desk(key -> Json.write(split(key, locate)));
    desk.serve(AWAIT, (_, question) -> arrivals.apply(question));
  }

  static String key(int site, String topic) {
    return site + " " + topic;
  }

  private static <T> T split(String key, BiFunction<Integer, String, T> use) {
    String[] siteAndTopic = key.split(" ", 2);
    return use.apply(Integer.parseInt(siteAndTopic[0]), siteAndTopic[1]);
  }

  /** Queues the message. */
  synchronized void send(String key, Supplier<byte[]> body) {
    if (sending == 0) flushed = new CompletableFuture<>();
    unsent.add(Map.entry(key, body));
    if (sending < AT_ONCE) sendNext();
  }

  private void sendNext() {
    Map.Entry<String, Supplier<byte[]>> next = unsent.remove();
    sending++;
    var _ =
        CompletableFuture.supplyAsync(next.getValue(), Threads.POOL)
            .thenCompose(body -> calls.start(SEND, next.getKey(), body))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) sent();
                  else onFailure.accept(failure);
                },
                Threads.POOL);
  }

  private synchronized void sent() {
    sending--;
    if (!unsent.isEmpty()) sendNext();
    if (sending == 0) flushed.complete(null);
  }

  /** Completes once the gateway has all that was queued, and never if a send fails. */
  synchronized CompletableFuture<Void> flushed() {
    return flushed;
  }

  /** Completes once the message has come. */
  CompletableFuture<Ticket> locate(String key) {
    return arrivals.await(key).thenApply(whereabouts -> Json.read(whereabouts, Ticket.class));
  }

  byte[] fetch(String key, Ticket ticket) {
    fetches.acquireUninterruptibly();
    try {
      return porters.apply(ticket).orElseGet(() -> calls.call(RECEIVE, key, TeamCalls.NOTHING));
    } finally {
      fetches.release();
    }
  }
}
