package org.crosscut.site.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Json;
import org.crosscut.site.team.Ending;
import org.jspecify.annotations.Nullable;

/**
 * All of one seat's dealings with its site's leader, which may change while the program runs on.
 *
 * <p>To other sites a new leader makes a new attempt, which must send and receive all that its
 * result rests on. So the seat keeps what it has sent, and sends that again. It also asks again for
 * its brief and for the names of the bodies that it has read. Its result counts only if those are
 * the same: it is then what a run from the beginning could have given.
 *
 * <pre>
 * site.brief   rank                            replies with the brief
 * site.stage   name                            from rank 0
 * site.vouch   rank, space, vertices           as in {@link Courier#vouch}
 * site.ended   seat, space, Ending as JSON     the rank's result
 * </pre>
 */
final class Liaison implements Courier {
  static final String BRIEF = "site.brief";
  static final String STAGE = "site.stage";
  static final String VOUCH = "site.vouch";
  static final String ENDED = "site.ended";

  private final Rpc rpc;
  private final Seat seat;
  private final SentBodies bodies;
  private final Function<Ticket, Optional<byte[]>> porters;
  private final Consumer<String> onFailure;
  private final AtomicInteger receiving = new AtomicInteger();

  // What a new leader must hear, or confirm.
  private final Map<String, Supplier<byte[]>> sent = new LinkedHashMap<>();
  private final Map<String, Ticket> received = new LinkedHashMap<>();
  private byte @Nullable [] brief;
  private @Nullable String stage;
  private long vouched;
  private Consumer<Line> ending = _ -> {};

  private volatile Line line;

  /** The way to one desk. */
  private final class Line {
    final String desk;
    final TeamCalls calls;
    final CourierRelay relay;
    CompletableFuture<?> confirmed = CompletableFuture.allOf();
    CompletableFuture<?> settled = confirmed;

    Line(String leader, String desk) {
      this.desk = desk;
      calls = new TeamCalls(rpc, leader, desk, TeamCalls.PATIENCE);
      relay = new CourierRelay(calls, seat.id(), porters, this::failed);
    }

    void failed(@Nullable Throwable failure) {
      if (failure == null || this != line) return;
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      onFailure.accept(String.valueOf(Objects.requireNonNull(cause).getMessage()));
    }

    CompletableFuture<byte[]> brief() {
      return calls.start(BRIEF, Integer.toString(seat.rank()), TeamCalls.NOTHING);
    }

    <T> CompletableFuture<?> confirm(CompletableFuture<T> input, Predicate<T> same, String what) {
      return input
          .thenAccept(now -> {
            if (!same.test(now)) throw new Aborted(what + " changed with the site's leader");
          })
          .whenCompleteAsync((_, failure) -> failed(failure), Threads.POOL);
    }

    void vouch(long vertices) {
      var _ = calls.start(VOUCH, seat.rank() + " " + vertices, TeamCalls.NOTHING);
    }

    void report(Ending end, byte[] result) {
      var _ = calls.start(ENDED, seat.id() + " " + Json.MAPPER.writeValueAsString(end), result);
    }
  }

  /** {@code onFailure} hears of what goes wrong while the program is not in a call here. */
  Liaison(
      Rpc rpc,
      Seat seat,
      SentBodies bodies,
      Function<Ticket, Optional<byte[]>> porters,
      String leader,
      String desk,
      Consumer<String> onFailure) {
    this.rpc = rpc;
    this.seat = seat;
    this.bodies = bodies;
    this.porters = porters;
    this.onFailure = onFailure;
    this.line = new Line(leader, desk);
  }

  /** Deals with this desk from now on. Naming the same again costs nothing. */
  synchronized void follow(String leader, String desk) {
    Line last = line;
    if (last.desk.equals(desk)) return;
    Line next = new Line(leader, desk);
    line = next;
    last.calls.stop("the site's leader has changed");
    List<CompletableFuture<?>> inputs = new ArrayList<>();
    byte[] known = brief;
    if (known != null) {
      inputs.add(next.confirm(next.brief(), now -> Arrays.equals(known, now), "the brief"));
    }
    received.forEach((key, ticket) ->
        inputs.add(next.confirm(next.relay.locate(key), ticket::namesSameBody, "a message")));
    next.confirmed = CompletableFuture.allOf(inputs.toArray(CompletableFuture[]::new));
    if (vouched > 0) next.vouch(vouched);
    sent.forEach(next.relay::send);
    next.settled = CompletableFuture.allOf(next.confirmed, next.relay.flushed());
    if (stage != null) {
      var _ = next.calls.start(STAGE, stage, TeamCalls.NOTHING);
    }
    ending.accept(next);
  }

  byte[] brief() {
    return ask(at -> TeamCalls.await(at.brief()), answer -> brief = answer);
  }

  void stage(String name) {
    ask(at -> at.calls.call(STAGE, name, TeamCalls.NOTHING), _ -> stage = name);
  }

  @Override
  public void send(int site, String topic, byte[] body) {
    String key = CourierRelay.key(site, topic);
    Supplier<byte[]> kept = bodies.keep(body);
    synchronized (this) {
      line.calls.checkRunning();
      sent.put(key, kept);
      line.relay.send(key, kept);
    }
  }

  @Override
  public void flush() {
    ask(
        at -> {
          at.calls.awaitUnlessStopped(at.relay.flushed());
          return true;
        },
        _ -> {});
  }

  @Override
  public synchronized void vouch(long vertices) {
    if (vertices <= vouched) return;
    vouched = vertices;
    line.vouch(vertices);
  }

  @Override
  public byte[] receive(int site, String topic) {
    String key = CourierRelay.key(site, topic);

    receiving.incrementAndGet();
    try {
      return ask(
              at -> {
                Ticket ticket = TeamCalls.await(at.relay.locate(key));
                return Map.entry(ticket, at.relay.fetch(key, ticket));
              },
              message -> note(key, message.getKey()))
          .getValue();

    } finally {
      receiving.decrementAndGet();
    }
  }

  private void note(String key, Ticket ticket) {
    if (!received.computeIfAbsent(key, _ -> ticket).namesSameBody(ticket)) {
      throw new Aborted("a message changed with the site's leader");
    }
  }

  /** Repeats the question until a desk answers while it is still the seat's, and notes that. */
  private <T> T ask(Function<Line, T> question, Consumer<T> note) {
    while (true) {
      Line at = line;
      try {
        T answer = question.apply(at);
        synchronized (this) {
          if (at == line) {
            note.accept(answer);
            return answer;
          }
        }
      } catch (Aborted e) {
        if (at == line || Thread.currentThread().isInterrupted()) throw e;
      }
    }
  }

  /**
   * Tells this leader, and each later one, how the program has ended. A result waits until the
   * leader has all that was sent, and has confirmed all that was read.
   */
  synchronized void report(Ending end, byte[] result) {
    ending =
        to -> {
          CompletableFuture<?> due =
              end.kind() == Ending.Kind.DONE
                  ? CompletableFuture.allOf(to.confirmed, to.relay.flushed())
                  : CompletableFuture.allOf();
          var _ = due.thenRun(() -> to.report(end, result));
        };
    ending.accept(line);
  }

  /** Ends every call, present and future. */
  synchronized void stop(String reason) {
    line.calls.stop(reason);
    Threads.POOL.execute(bodies::close);
  }

  /** Whether it waits for a message of another site, if only to confirm it. */
  synchronized boolean receiving() {
    return receiving.get() > 0 || !line.confirmed.isDone();
  }

  /** The present desk, once it has all that earlier ones were sent, and has confirmed the rest. */
  synchronized @Nullable String settledAt() {
    return line.settled.state() == Future.State.SUCCESS ? line.desk : null;
  }

  /** Its calls to the present leader. */
  TeamCalls calls() {
    return line.calls;
  }

  boolean sending() {
    return !line.relay.flushed().isDone();
  }
}
