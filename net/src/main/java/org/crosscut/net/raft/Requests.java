package org.crosscut.net.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.apache.ratis.util.JavaUtils.unwrapCompletionException;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.net.socket.Threads;

/**
 * Takes appends and read barriers to the leader, wherever it is. A request waits out an election,
 * but an entry that may have reached a log is never sent again.
 */
final class Requests {
  enum Kind {
    DATA,
    CONTROL,
    /** Has no body. Its reply is a position: {@code term:varlong index:signed-varlong}. */
    BARRIER
  }

  /** For a leader that stays in contact but does not finish. One that is lost fails much sooner. */
  static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  private static final long RETRY_NANOS = Duration.ofMillis(10).toNanos();

  private final LogConfig config;
  private final Voter voter;
  private final Forwarder forwarder;
  private final Executor afterRetryPause =
      CompletableFuture.delayedExecutor(RETRY_NANOS, NANOSECONDS, Threads.POOL);

  Requests(LogConfig config, Peers peers, Voter voter) {
    this.config = config;
    this.voter = voter;
    forwarder = new Forwarder(peers, (kind, body) -> send(kind, body, false), this::doubtLeader);
  }

  /** The result fails only with {@link Unavailable}, and never completes on a thread of Ratis's. */
  CompletableFuture<byte[]> submit(Kind kind, byte[] body) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    attempt(kind, body, deadlineNanos(), result);
    return result;
  }

  /** Returns once this voter has applied all that was acknowledged before the call. */
  void awaitCurrent() {
    awaitCurrent(patience());
  }

  /** The same, allowing this long for applying it. */
  void awaitCurrent(Duration applying) {
    try {
      byte[] reply = submit(Kind.BARRIER, Peers.EMPTY).get();
      TermIndex committed = Positions.read(new ByteReader(reply));
      if (!voter
          .running()
          .applier()
          .awaitApplied(committed, System.nanoTime() + applying.toNanos())) {
        throw new Unavailable(config.self() + " is catching up");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted while waiting for the log", e);
    } catch (ExecutionException e) {
      throw unavailable(Objects.requireNonNull(e.getCause()));
    } catch (NotSubmitted e) {
      throw unavailable(e);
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
                  } else if (canRetry(kind, unwrapCompletionException(failure))
                      && System.nanoTime() - deadlineNanos < 0) {
                    afterRetryPause.execute(() -> attempt(kind, body, deadlineNanos, result));
                  } else {
                    result.completeExceptionally(unavailable(unwrapCompletionException(failure)));
                  }
                },
                Threads.POOL);
  }

  private CompletableFuture<byte[]> send(Kind kind, byte[] body, boolean mayForward) {
    try {
      Replica replica = voter.running();
      checkRoom(kind, body);
      String leader =
          replica
              .leader()
              .orElseThrow(() -> new NotSubmitted("no majority of voters is reachable"));
      CompletableFuture<byte[]> sent;
      if (!leader.equals(config.self())) {
        if (!mayForward) throw new NotSubmitted(config.self() + " does not lead");
        sent = forwarder.forward(leader, kind, body);
      } else if (kind == Kind.BARRIER) {
        sent = CompletableFuture.supplyAsync(() -> confirm(replica), Threads.POOL);
      } else {
        sent = replica.submit(UnsafeByteOperations.unsafeWrap(body));
      }
      watch(sent, replica, leader, System.nanoTime() + COMMIT_TIMEOUT.toNanos());
      return sent;
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void doubtLeader() {
    Replica replica = voter.replica();
    if (replica != null) replica.contact().doubtLeader();
  }

  private void checkRoom(Kind kind, byte[] body) {
    boolean room =
        switch (kind) {
          case DATA -> config.hasRoomForData();
          case CONTROL -> config.hasRoomForControl(body.length);
          case BARRIER -> true;
        };
    if (!room) throw new Unavailable("the disk of " + config.self() + " is nearly full");
  }

  /** Gives a request up once its leader is gone. A paused one would keep the connection open. */
  private void watch(
      CompletableFuture<byte[]> sent, Replica replica, String leader, long deadlineNanos) {
    Runnable check =
        () -> {
          if (sent.isDone()) return;
          if (!replica.leader().equals(Optional.of(leader))) {
            sent.completeExceptionally(new Unavailable("the leader was lost before it answered"));
          } else if (System.nanoTime() - deadlineNanos > 0) {
            sent.completeExceptionally(new Unavailable("the leader could not commit in time"));
          } else {
            watch(sent, replica, leader, deadlineNanos);
          }
        };
    CompletableFuture.delayedExecutor(config.heartbeat().toNanos(), NANOSECONDS, Runnable::run)
        .execute(check);
  }

  private boolean canRetry(Kind kind, Throwable failure) {
    return !voter.isClosed() && (kind == Kind.BARRIER || failure instanceof NotSubmitted);
  }

  private static byte[] confirm(Replica replica) {
    try {
      return Positions.write(new ByteWriter(), replica.confirmCommitted()).toArray();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  private static Unavailable unavailable(Throwable cause) {
    return new Unavailable(String.valueOf(cause.getMessage()), cause);
  }
}
