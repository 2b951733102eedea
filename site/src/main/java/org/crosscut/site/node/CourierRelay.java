package org.crosscut.site.node;

import static org.crosscut.site.node.TeamCalls.NOTHING;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * A rank's courier, which borrows its site's gateway. A body is a call's whole body or reply, so it
 * is never copied to put a header before it.
 *
 * <pre>
 * site.relay-send      site, space, topic    the body; replies once the gateway has it
 * site.relay-await     as in {@link Arrivals}; the whereabouts are a porter's ticket, or nothing
 * site.relay-receive   site, space, topic    the body, wherever it went first
 * </pre>
 */
final class CourierRelay implements Courier {
  private static final String SEND = "site.relay-send";
  private static final String AWAIT = "site.relay-await";
  private static final String RECEIVE = "site.relay-receive";

  /**
   * Sends, and likewise fetches: enough to hide the round trips. Each holds a connection, and a
   * body in a voter's heap.
   */
  private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private final TeamCalls calls;
  private final String gateway;
  private final Porters porters;
  private final Consumer<String> onFailure;
  private final Semaphore sends = new Semaphore(AT_ONCE);
  private final Semaphore fetches = new Semaphore(AT_ONCE, true);
  private final Arrivals arrivals;
  private final AtomicInteger receiving = new AtomicInteger();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();
  private volatile @Nullable Throwable failure;

  /** {@code onFailure} hears at once why a send failed, since its caller has gone on. */
  CourierRelay(
      TeamCalls calls, int seat, String gateway, Porters porters, Consumer<String> onFailure) {
    this.porters = porters;
    this.calls = calls;
    this.arrivals = new Arrivals(seat, question -> calls.start(gateway, AWAIT, "", question));
    this.gateway = gateway;
    this.onFailure = onFailure;
  }

  /** The gateway's end. */
  static void serve(Rpc rpc, String team, AttemptCourier courier) {
    TeamCalls.serve(
        rpc,
        team,
        SEND,
        (arguments, body) -> {
          String[] siteAndTopic = arguments.split(" ", 2);
          courier.send(Integer.parseInt(siteAndTopic[0]), siteAndTopic[1], body);
          return NOTHING;
        });
    TeamCalls.serve(rpc, team, RECEIVE, (arguments, _) -> read(arguments, courier::receive));
    Arrivals.Desk desk =
        new Arrivals.Desk(key -> read(key, courier::locate).map(Json::write).orElse(NOTHING));
    TeamCalls.serve(rpc, team, AWAIT, (_, question) -> desk.apply(question));
  }

  private static <T> T read(String arguments, BiFunction<Integer, String, T> reading) {
    String[] siteAndTopic = arguments.split(" ", 2);
    return reading.apply(Integer.parseInt(siteAndTopic[0]), siteAndTopic[1]);
  }

  @Override
  public void send(int site, String topic, byte[] body) {
    acquire(1);
    sentBytes.add(body.length);
    var _ =
        calls
            .start(gateway, SEND, site + " " + topic, body)
            .whenComplete((_, thrown) -> {
              if (thrown != null) failure = thrown;
              sends.release();
              if (thrown != null) onFailure.accept(String.valueOf(thrown.getMessage()));
            });
  }

  @Override
  public byte[] receive(int site, String topic) {
    long startNanos = System.nanoTime();
    receiving.incrementAndGet();
    try {
      byte[] body = collect(site + " " + topic);
      receivedBytes.add(body.length);
      return body;
    } finally {
      receiving.decrementAndGet();
      waitedNanos.add(System.nanoTime() - startNanos);
    }
  }

  private byte[] collect(String siteAndTopic) {
    byte[] ticket = TeamCalls.await(arrivals.await(siteAndTopic).copy());
    fetches.acquireUninterruptibly();
    try {
      return (ticket.length == 0 ? Optional.<byte[]>empty() : porters.fetch(ticket))
          .orElseGet(() -> calls.call(gateway, RECEIVE, siteAndTopic, NOTHING));
    } finally {
      fetches.release();
    }
  }

  /** Waits until the gateway has all that was sent. */
  void flush() {
    acquire(AT_ONCE);
    sends.release(AT_ONCE);
  }

  boolean waiting() {
    return receiving.get() > 0;
  }

  long sentBytes() {
    return sentBytes.sum();
  }

  long receivedBytes() {
    return receivedBytes.sum();
  }

  /** Summed over threads. */
  long waitedNanos() {
    return waitedNanos.sum();
  }

  private void acquire(int permits) {
    long startNanos = System.nanoTime();
    try {
      sends.acquire(permits);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for " + gateway, e);
    }
    waitedNanos.add(System.nanoTime() - startNanos);
    Throwable failed = failure;
    if (failed != null) {
      sends.release(permits);
      throw new Aborted(String.valueOf(failed.getMessage()), failed);
    }
  }
}
