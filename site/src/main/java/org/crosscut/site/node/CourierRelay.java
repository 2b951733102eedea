package org.crosscut.site.node;

import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.crosscut.base.Aborted;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.Courier;

/**
 * Lends the leader's courier to a follower that is rank 0, and carries its progress back.
 *
 * <pre>
 * Send    = team:string site:varint topic:string body:bytes    replies with nothing
 * Receive = team:string site:varint topic:string               replies with the body, once it comes
 * Stage   = team:string name:string                            replies with nothing
 * </pre>
 *
 * <p>No call is repeated. One that fails ends the attempt, since its message may have been taken.
 */
final class CourierRelay implements Courier, Progress {
  /** A call that waits for other sites is ended by the end of its attempt, not by a clock. */
  static final Duration NO_LIMIT = Duration.ofDays(365);

  private static final String SEND = "site.relay-send";
  private static final String RECEIVE = "site.relay-receive";
  private static final String STAGE = "site.relay-stage";
  private static final byte[] NOTHING = {};

  private final Rpc rpc;
  private final String leader;
  private final String team;
  private final CompletableFuture<String> calledOff;
  private final Set<CompletableFuture<byte[]>> calls = ConcurrentHashMap.newKeySet();

  /** The follower's end. Its calls throw {@link Aborted} once {@code calledOff} has a reason. */
  CourierRelay(Rpc rpc, String leader, String team, CompletableFuture<String> calledOff) {
    this.rpc = rpc;
    this.leader = leader;
    this.team = team;
    this.calledOff = calledOff;
    calledOff.thenRun(() -> calls.forEach(call -> call.cancel(false)));
  }

  /** The leader's end. From now on it serves this team, and refuses any other. */
  static void serve(Rpc rpc, String team, Courier courier, Progress progress) {
    rpc.handle(
        SEND,
        (_, body) -> {
          ByteReader request = open(body, team);
          courier.send(request.readVarInt(), request.readString(), request.readBytes());
          return NOTHING;
        });
    rpc.handle(
        RECEIVE,
        (_, body) -> {
          ByteReader request = open(body, team);
          return courier.receive(request.readVarInt(), request.readString());
        });
    rpc.handle(
        STAGE,
        (_, body) -> {
          progress.stage(open(body, team).readString());
          return NOTHING;
        });
  }

  private static ByteReader open(byte[] body, String team) {
    ByteReader request = new ByteReader(body);
    if (!request.readString().equals(team)) {
      throw new Aborted("a newer attempt has begun");
    }
    return request;
  }

  @Override
  public void send(int site, String topic, byte[] body) {
    call(SEND, request().writeVarInt(site).writeString(topic).writeBytes(body));
  }

  @Override
  public byte[] receive(int site, String topic) {
    return call(RECEIVE, request().writeVarInt(site).writeString(topic));
  }

  @Override
  public void stage(String name) {
    call(STAGE, request().writeString(name));
  }

  private ByteWriter request() {
    return new ByteWriter().writeString(team);
  }

  private byte[] call(String method, ByteWriter request) {
    CompletableFuture<byte[]> call = rpc.call(leader, method, request.toArray(), NO_LIMIT);
    calls.add(call);
    try {
      if (calledOff.isDone()) {
        throw new Aborted(calledOff.join());
      }
      return call.get();
    } catch (CancellationException e) {
      throw new Aborted(calledOff.join(), e);
    } catch (ExecutionException e) {
      throw new Aborted(String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted while waiting for " + leader, e);
    } finally {
      calls.remove(call);
      call.cancel(false);
    }
  }
}
