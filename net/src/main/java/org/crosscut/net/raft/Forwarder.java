package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.net.raft.Requests.Kind;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;

/**
 * Carries a follower's requests to the leader. A call occupies a connection, so only a few are open
 * at once, and the requests that arrive meanwhile share the next. Version 1:
 *
 * <pre>
 * raft.forward.1   (kind:u8 body:bytes)*  →  (outcome:u8 reply:bytes)*, in the same order
 * </pre>
 *
 * <p>The reply to a request that failed is the reason, in UTF-8.
 */
final class Forwarder {
  private static final String METHOD = "raft.forward.1";
  private static final int MAX_CALLS = 8;
  private static final int MAX_WAITING = 4096;
  private static final int BATCH_BYTES = 1 << 20;

  private enum Outcome {
    DONE,
    NOT_SUBMITTED,
    UNKNOWN
  }

  private record Request(String leader, Kind kind, byte[] body, CompletableFuture<byte[]> reply) {}

  private final Peers peers;
  private final Runnable onBrokenCall;
  private final Deque<Request> waiting = new ArrayDeque<>();
  private int calls;

  /** {@code asLeader} carries out the requests of other voters, and does not throw. */
  Forwarder(
      Peers peers,
      BiFunction<Kind, byte[], CompletableFuture<byte[]>> asLeader,
      Runnable onBrokenCall) {
    this.peers = peers;
    this.onBrokenCall = onBrokenCall;
    peers.serve(METHOD, (_, batch) -> answer(batch, asLeader));
  }

  /** Completing the result from outside gives the request up. */
  CompletableFuture<byte[]> forward(String leader, Kind kind, byte[] body) {
    Request request = new Request(leader, kind, body, new CompletableFuture<>());
    synchronized (this) {
      if (waiting.size() >= MAX_WAITING) throw new NotSubmitted("the log is overloaded");
      waiting.add(request);
    }
    sendWaiting();
    return request.reply;
  }

  private void sendWaiting() {
    for (List<Request> batch; !(batch = takeBatch()).isEmpty(); ) send(batch);
  }

  private synchronized List<Request> takeBatch() {
    List<Request> batch = new ArrayList<>();
    for (long bytes = 0; calls < MAX_CALLS && bytes < BATCH_BYTES && !waiting.isEmpty(); ) {
      if (!batch.isEmpty() && !waiting.getFirst().leader.equals(batch.getFirst().leader)) break;
      Request request = waiting.removeFirst();
      if (request.reply.isDone()) continue;
      batch.add(request);
      bytes += request.body.length;
    }
    if (!batch.isEmpty()) calls++;
    return batch;
  }

  private void send(List<Request> batch) {
    ByteWriter out = new ByteWriter();
    for (Request request : batch) out.writeByte(request.kind.ordinal()).writeBytes(request.body);
    CompletableFuture<byte[]> call =
        peers.call(batch.getFirst().leader, METHOD, out.toArray(), Requests.COMMIT_TIMEOUT);
    var _ =
        CompletableFuture.allOf(
                batch.stream().map(Request::reply).toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.thenAccept(replies -> deliver(batch, new ByteReader(replies)))
            .whenCompleteAsync((_, failure) -> finish(batch, failure), Threads.POOL);
  }

  private void finish(List<Request> batch, @Nullable Throwable failure) {
    if (failure != null) {
      if (Peers.causeOf(failure) instanceof RpcException) onBrokenCall.run();
      batch.forEach(request -> request.reply.completeExceptionally(failure));
    }
    synchronized (this) {
      calls--;
    }
    sendWaiting();
  }

  private static void deliver(List<Request> batch, ByteReader in) {
    for (Request request : batch) {
      Outcome outcome = Outcome.values()[in.readByte()];
      byte[] reply = in.readBytes();
      if (outcome == Outcome.DONE) {
        request.reply.complete(reply);
      } else {
        String reason = new String(reply, UTF_8);
        request.reply.completeExceptionally(
            outcome == Outcome.NOT_SUBMITTED ? new NotSubmitted(reason) : new Unavailable(reason));
      }
    }
  }

  private static byte[] answer(
      byte[] batch, BiFunction<Kind, byte[], CompletableFuture<byte[]>> asLeader) {
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    for (ByteReader in = new ByteReader(batch); in.remaining() > 0; ) {
      results.add(asLeader.apply(Kind.values()[in.readByte()], in.readBytes()));
    }
    ByteWriter out = new ByteWriter();
    for (CompletableFuture<byte[]> result : results) {
      try {
        byte[] reply = result.join();
        out.writeByte(Outcome.DONE.ordinal()).writeBytes(reply);
      } catch (CompletionException e) {
        Throwable cause = Peers.causeOf(e);
        Outcome outcome = cause instanceof NotSubmitted ? Outcome.NOT_SUBMITTED : Outcome.UNKNOWN;
        out.writeByte(outcome.ordinal())
            .writeBytes(String.valueOf(cause.getMessage()).getBytes(UTF_8));
      }
    }
    return out.toArray();
  }
}
