package org.crosscut.net.mesh;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.bsp.Team;
import org.crosscut.net.rpc.Channel;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's view of a team, with a connection of its own to each other rank.
 *
 * <p>A broken connection aborts the team. An exchange has no timeout, because a rank may compute
 * for any length of time: whoever watches for paused nodes calls {@link #abort}.
 */
public final class MeshTeam implements Team, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MeshTeam.class);

  /** Below this size, handing a write to another thread costs more than doing it. */
  private static final int PARALLEL_WRITE_BYTES = 64 << 10;

  private static final Duration FAREWELL_TIMEOUT = Duration.ofSeconds(5);

  private final Rpc rpc;
  private final String id;
  private final List<String> nodes;
  private final int rank;
  private final Mailbox mailbox;
  private final Map<Integer, Channel> channels = new HashMap<>();
  private final Set<Channel> writing = new HashSet<>();
  private final long joinedNanos = System.nanoTime();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();
  private volatile boolean leaving;

  MeshTeam(Rpc rpc, String id, List<String> nodes, Mailbox mailbox) {
    this.rpc = rpc;
    this.id = id;
    this.nodes = List.copyOf(nodes);
    this.rank = nodes.indexOf(rpc.self());
    this.mailbox = mailbox;
    try {
      for (int other = 0; other < nodes.size(); other++) {
        if (other != rank) channels.put(other, rpc.lease(nodes.get(other)));
      }
    } catch (RpcException e) {
      abortFor(e);
    }
    channels.values().forEach(channel -> channel.onBreak(this::abortFor));
    mailbox.ended().thenAccept(this::windUp);
  }

  @Override
  public int rank() {
    return rank;
  }

  @Override
  public int size() {
    return nodes.size();
  }

  @Override
  public byte[][] exchange(byte[][] toEachRank) {
    if (toEachRank.length != size()) {
      throw new IllegalArgumentException(toEachRank.length + " messages for " + size() + " ranks");
    }
    return orAbort(() -> {
      List<CompletableFuture<Void>> writes = sendAll(toEachRank);
      byte[][] received = new byte[size()][];
      for (int other = 0; other < size(); other++) {
        received[other] = other == rank ? toEachRank[rank] : mailbox.take(nodes.get(other));
      }
      for (CompletableFuture<Void> write : writes) write.get();
      return received;
    });
  }

  @Override
  public void send(int other, byte[] message) {
    orAbort(() -> {
      write(other, message);
      return message;
    });
  }

  @Override
  public byte[] receive(int other) {
    return orAbort(() -> mailbox.take(nodes.get(other)));
  }

  private interface Step<T> {
    T run() throws InterruptedException, ExecutionException;
  }

  private <T> T orAbort(Step<T> step) {
    long startNanos = System.nanoTime();
    try {
      mailbox.checkRunning();
      return step.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted(abortFor(new Aborted(rpc.self() + " was interrupted")), e);
    } catch (Aborted | RpcException | ExecutionException e) {
      throw new Aborted(abortFor(e), e);
    } finally {
      waitedNanos.add(System.nanoTime() - startNanos);
    }
  }

  /** Makes every exchange, present and future, throw {@link Aborted}, at every rank in reach. */
  public void abort(String reason) {
    mailbox.end(reason);
  }

  /** Leaves the team. What was sent is still delivered; a rank that waits for more aborts. */
  @Override
  public void close() {
    if (mailbox.ended().isDone()) return;
    leaving = true;
    mailbox.end(rpc.self() + " has left the team");
    logEffort();
  }

  /** The rank that works longest is the one that its team waits for. */
  private void logEffort() {
    long waited = waitedNanos.sum();
    LOG.info(
        "team {}: rank {} of {} worked for {} ms, waited for {} ms and sent {} kB",
        id,
        rank,
        size(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - joinedNanos - waited),
        TimeUnit.NANOSECONDS.toMillis(waited),
        sentBytes.sum() / 1000);
  }

  /** Each rank starts with its successor, so that they do not all write to rank 0 at once. */
  private List<CompletableFuture<Void>> sendAll(byte[][] toEachRank) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    for (int distance = 1; distance < size(); distance++) {
      int other = (rank + distance) % size();
      byte[] body = toEachRank[other];
      if (body.length < PARALLEL_WRITE_BYTES) {
        write(other, body);
      } else {
        writes.add(CompletableFuture.runAsync(() -> write(other, body), Threads.POOL));
      }
    }
    return writes;
  }

  private void write(int other, byte[] body) {
    Channel channel;
    synchronized (this) {
      mailbox.checkRunning();
      channel = channels.get(other);
      if (channel == null) throw new Aborted("no connection to " + nodes.get(other));
      writing.add(channel);
    }
    channel.post(Mesh.STEP, id, body);
    sentBytes.add(body.length);
    synchronized (this) {
      writing.remove(channel);
    }
  }

  /** Returns the team's first reason to end, which later failures only echo. */
  private String abortFor(Exception cause) {
    abort(String.valueOf(cause.getMessage()));
    return mailbox.ended().join();
  }

  /** Idle connections go back to the pool, so that the next attempt finds them warm. */
  private void windUp(String reason) {
    List<Channel> stuck;
    List<Channel> idle;
    synchronized (this) {
      stuck = List.copyOf(writing);
      idle = channels.values().stream().filter(channel -> !writing.contains(channel)).toList();
    }
    stuck.forEach(Channel::close);
    if (leaving && stuck.isEmpty()) {
      idle.forEach(this::sayFarewell);
      return;
    }
    idle.forEach(rpc::giveBack);
    // News goes through rank 0, so one death costs a call a rank and not a call a pair.
    byte[] news = new ByteWriter().writeString(id).writeString(reason).toArray();
    for (String node : rank == 0 ? nodes.subList(1, size()) : nodes.subList(0, 1)) {
      rpc.call(node, Mesh.ABORT, news, FAREWELL_TIMEOUT);
    }
  }

  private void sayFarewell(Channel channel) {
    CompletableFuture.runAsync(() -> channel.post(Mesh.LEAVE, id, new byte[0]), Threads.POOL)
        .orTimeout(FAREWELL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .whenComplete((_, failure) -> {
          if (failure != null) channel.close();
          rpc.giveBack(channel);
        });
  }
}
