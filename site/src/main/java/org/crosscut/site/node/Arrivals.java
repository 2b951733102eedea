package org.crosscut.site.node;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Lets a rank wait for any number of other sites' messages with one call to its gateway. A call
 * holds a connection, and a call for each would be thousands at the hub, all opened at once.
 *
 * <p>The call names all that the rank awaits, and is answered once any has come. To add a message
 * the rank calls again, which ends the call before.
 *
 * <pre>
 * Question = seat:varint serial:varint key:string*
 * Answer   = (key:string whereabouts:bytes)*        empty if a later question has replaced it
 * </pre>
 */
final class Arrivals {
  /** One that waits, and the one that replaces it. */
  private static final int MOST_CALLS = 2;

  private final int seat;
  private final Function<byte[], CompletableFuture<byte[]>> gateway;
  private final Map<String, CompletableFuture<byte[]>> awaited = new LinkedHashMap<>();
  private int serial;
  private int calls;
  private boolean unasked;

  /** {@code gateway} takes a question to the {@link Desk}. */
  Arrivals(int seat, Function<byte[], CompletableFuture<byte[]>> gateway) {
    this.seat = seat;
    this.gateway = gateway;
  }

  /** Gives the message's whereabouts once it has come. Callers may share the result. */
  synchronized CompletableFuture<byte[]> await(String key) {
    unasked |= !awaited.containsKey(key);
    CompletableFuture<byte[]> arrival =
        awaited.computeIfAbsent(key, _ -> new CompletableFuture<>());
    ask();
    return arrival;
  }

  private void ask() {
    if (awaited.isEmpty() || calls == MOST_CALLS || (calls > 0 && !unasked)) return;
    ByteWriter question = new ByteWriter().writeVarInt(seat).writeVarInt(++serial);
    awaited.keySet().forEach(question::writeString);
    unasked = false;
    calls++;
    var _ =
        gateway.apply(question.toArray()).thenAccept(this::answered).exceptionally(this::failed);
  }

  private synchronized void answered(byte[] answer) {
    for (ByteReader in = new ByteReader(answer); in.remaining() > 0; ) {
      CompletableFuture<byte[]> arrival = awaited.remove(in.readString());
      byte[] whereabouts = in.readBytes();
      if (arrival != null) arrival.complete(whereabouts);
    }
    calls--;
    ask();
  }

  private synchronized @Nullable Void failed(Throwable failure) {
    awaited.values().forEach(arrival -> arrival.completeExceptionally(failure));
    awaited.clear();
    calls--;
    return null;
  }

  /** The gateway's end, for one team. */
  static final class Desk implements UnaryOperator<byte[]> {
    private record Waiting(int serial, CompletableFuture<Void> replaced) {}

    private final Executor threads = task -> Thread.ofVirtual().name("arrival").start(task);
    private final Function<String, byte[]> locate;
    private final Map<String, CompletableFuture<byte[]>> watched = new ConcurrentHashMap<>();
    private final Map<Integer, Waiting> bySeat = new HashMap<>();

    /** {@code locate} waits for a message, and must throw once the team is over. */
    Desk(Function<String, byte[]> locate) {
      this.locate = locate;
    }

    @Override
    public byte[] apply(byte[] question) {
      ByteReader in = new ByteReader(question);
      CompletableFuture<Void> over = enter(in.readVarInt(), in.readVarInt());
      Map<String, CompletableFuture<byte[]>> asked = new LinkedHashMap<>();
      while (in.remaining() > 0) asked.computeIfAbsent(in.readString(), this::watch);
      CompletableFuture<?> any =
          CompletableFuture.anyOf(asked.values().toArray(CompletableFuture[]::new));
      CompletableFuture.anyOf(any, over).join();
      any.cancel(false);
      ByteWriter answer = new ByteWriter();
      asked.forEach((key, arrival) -> {
        if (arrival.isDone()) answer.writeString(key).writeBytes(arrival.join());
      });
      return answer.toArray();
    }

    /** The result completes when the seat has asked a later question, which may be already. */
    private synchronized CompletableFuture<Void> enter(int seat, int serial) {
      Waiting mine = new Waiting(serial, new CompletableFuture<>());
      Waiting other = bySeat.get(seat);
      boolean newest = other == null || other.serial <= serial;
      if (newest) bySeat.put(seat, mine);
      if (other != null) (newest ? other : mine).replaced.complete(null);
      return mine.replaced;
    }

    /** All ranks that await a message share one thread, and later ones ask where it is afresh. */
    private CompletableFuture<byte[]> watch(String key) {
      CompletableFuture<byte[]> fresh = new CompletableFuture<>();
      CompletableFuture<byte[]> shared = watched.putIfAbsent(key, fresh);
      if (shared != null) return shared;
      var _ = fresh.whenComplete((_, _) -> watched.remove(key));
      return fresh.completeAsync(() -> locate.apply(key), threads);
    }
  }
}
