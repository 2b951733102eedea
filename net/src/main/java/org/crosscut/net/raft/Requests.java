package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.net.raft.Message.Confirmed;
import org.crosscut.net.socket.Threads;

/**
 * Takes appends and read barriers to the leader, wherever it is. A request waits out an election,
 * but an entry that may have reached a log is never sent again.
 */
final class Requests {
  enum Kind {
    DATA,
    CONTROL,
    /** Has no body. Its reply is {@code index:signed-varlong}. */
    BARRIER,
    /** A {@link VoterChange}. Its reply is what that waits for, in UTF-8, or nothing. */
    VOTERS
  }

  /** For a leader that stays in contact but does not finish. One that is lost fails much sooner. */
  static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  private static final long RETRY_NANOS = Duration.ofMillis(10).toNanos();

  private record Open(CompletableFuture<byte[]> sent, String leader, long deadlineNanos) {}

  private final LogConfig config;
  private final LiveVoter voter;
  private final Forwarder forwarder;
  private final Executor afterRetryPause =
      CompletableFuture.delayedExecutor(RETRY_NANOS, NANOSECONDS, Threads.POOL);

  /** Guarded by this. A look at them is due whenever there are any. */
  private List<Open> watched = new ArrayList<>();

  private volatile Supplier<Optional<String>> objection = Optional::empty;

  Requests(LogConfig config, Peers peers, LiveVoter voter) {
    this.config = config;
    this.voter = voter;
    forwarder = new Forwarder(peers, (kind, body) -> send(kind, body, false), this::doubtLeader);
  }

  void holdDataWhile(Supplier<Optional<String>> reason) {
    objection = reason;
  }

  /** The result fails only with {@link Unavailable}, and never completes in the voter's turn. */
  CompletableFuture<byte[]> submit(Kind kind, byte[] body) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    attempt(kind, body, deadlineNanos(), result);
    return result;
  }

  /** Returns once this voter has applied all that was acknowledged before the call. */
  void awaitCurrent() {
    awaitApplied(submit(Kind.BARRIER, Peers.EMPTY), patience());
  }

  /** The same, but each of its two steps gives up that soon. */
  void awaitCurrent(Duration patience) {
    awaitApplied(
        submit(Kind.BARRIER, Peers.EMPTY).orTimeout(patience.toNanos(), NANOSECONDS), patience);
  }

  private void awaitApplied(CompletableFuture<byte[]> barrier, Duration patience) {
    try {
      long index = new ByteReader(barrier.get()).readSignedVarLong();
      if (!voter.await(
          own -> own.replica().filter(each -> each.appliedIndex() >= index).isPresent(),
          patience)) {
        throw new Unavailable(config.self() + " is catching up");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted while waiting for the log", e);
    } catch (ExecutionException e) {
      throw unavailable(Objects.requireNonNull(e.getCause()));
    }
  }

  private long deadlineNanos() {
    return System.nanoTime() + patience().toNanos();
  }

  private Duration patience() {
    return config.electionTimeout().multipliedBy(5);
  }

  private void attempt(
      Kind kind, byte[] body, long deadlineNanos, CompletableFuture<byte[]> result) {
    var _ =
        send(kind, body, true)
            .whenCompleteAsync(
                (reply, failure) -> {
                  if (failure == null) {
                    result.complete(reply);
                  } else if (canRetry(kind, Peers.causeOf(failure))
                      && System.nanoTime() - deadlineNanos < 0) {
                    afterRetryPause.execute(() -> attempt(kind, body, deadlineNanos, result));
                  } else {
                    result.completeExceptionally(unavailable(Peers.causeOf(failure)));
                  }
                },
                kind == Kind.DATA ? voter::outsideTurn : Threads.POOL);
  }

  private CompletableFuture<byte[]> send(Kind kind, byte[] body, boolean mayForward) {
    try {
      Optional<String> known =
          voter.ask(
              own -> own.replica().orElseThrow(() -> new NotSubmitted(own.waitingFor())).leader());
      checkRoom(kind, body);
      String leader =
          known.orElseThrow(() -> new NotSubmitted("no majority of voters is reachable"));
      if (!leader.equals(config.self()) && !mayForward) throw notLeading();
      CompletableFuture<byte[]> sent =
          leader.equals(config.self()) ? lead(kind, body) : forwarder.forward(leader, kind, body);
      watch(new Open(sent, leader, System.nanoTime() + COMMIT_TIMEOUT.toNanos()));
      return sent;
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<byte[]> lead(Kind kind, byte[] body) {
    Optional<String> held = kind == Kind.DATA ? objection.get() : Optional.empty();
    if (held.isPresent()) throw new NotSubmitted(held.get());
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    Consumer<Voter> request =
        own -> {
          Leadership leader = own.replica().flatMap(Replica::leadership).orElse(null);
          if (leader == null) {
            result.completeExceptionally(notLeading());
          } else if (kind == Kind.BARRIER) {
            leader.confirm(reply -> answerBarrier(reply, result));
          } else if (kind == Kind.VOTERS) {
            result.complete(leader.pursue(VoterChange.decode(body)).orElse("").getBytes(UTF_8));
          } else {
            leader.submit(body, kind == Kind.CONTROL, result);
          }
        };
    // A barrier's caller may be a round or a read, whose threads can be refused memory at any
    // point.
    if (kind == Kind.BARRIER) Threads.POOL.execute(() -> voter.tell(request));
    else voter.tell(request);
    return result;
  }

  private void answerBarrier(Message reply, CompletableFuture<byte[]> result) {
    if (reply instanceof Confirmed(long index)) {
      result.complete(new ByteWriter().writeSignedVarLong(index).toArray());
    } else {
      result.completeExceptionally(notLeading());
    }
  }

  private NotSubmitted notLeading() {
    return new NotSubmitted(config.self() + " does not lead");
  }

  private void doubtLeader() {
    voter.tell(own -> own.replica().ifPresent(replica -> replica.contact().doubtLeader()));
  }

  private void checkRoom(Kind kind, byte[] body) {
    boolean room =
        switch (kind) {
          case DATA -> config.hasRoomForData();
          case CONTROL, VOTERS -> config.hasRoomForControl(body.length);
          case BARRIER -> true;
        };
    if (!room) throw new Unavailable("the disk of " + config.self() + " is nearly full");
  }

  private synchronized void watch(Open request) {
    if (watched.isEmpty()) {
      CompletableFuture.delayedExecutor(config.heartbeat().toNanos(), NANOSECONDS, Threads.POOL)
          .execute(this::look);
    }
    watched.add(request);
  }

  /** Gives requests up once their leader is gone. A paused one would keep the connection open. */
  private void look() {
    List<Open> all;
    synchronized (this) {
      all = watched;
      watched = new ArrayList<>();
    }
    Optional<String> leader = voter.ask(own -> own.replica().flatMap(Replica::leader));
    for (Open each : all) {
      if (each.sent.isDone()) continue;
      if (!leader.equals(Optional.of(each.leader))) {
        each.sent.completeExceptionally(new Unavailable("the leader was lost before it answered"));
      } else if (System.nanoTime() - each.deadlineNanos > 0) {
        each.sent.completeExceptionally(new Unavailable("the leader could not commit in time"));
      } else {
        watch(each);
      }
    }
  }

  private boolean canRetry(Kind kind, Throwable failure) {
    return !voter.isClosed()
        && (kind == Kind.BARRIER || kind == Kind.VOTERS || failure instanceof NotSubmitted);
  }

  private static Unavailable unavailable(Throwable cause) {
    return new Unavailable(String.valueOf(cause.getMessage()), cause);
  }
}
