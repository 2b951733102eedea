package org.crosscut.net.mesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.net.rpc.Channel;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;

/**
 * Sends one other seat its rank's messages out of the log, on a thread that it holds only while
 * there are some. Each connection begins where that seat says, so the same steps serve a new team,
 * a broken connection and a rank that is run again. It tries until it is closed.
 */
final class Feeder {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Rpc rpc;
  private final SentLog log;
  private final int sender;
  private final Seat receiver;
  private final String address;
  private final Consumer<IOException> onUnreadableLog;
  private @Nullable Channel channel;
  private int next;
  private boolean feeding;
  private boolean closed;

  Feeder(
      Rpc rpc,
      SentLog log,
      String team,
      int sender,
      Seat receiver,
      Consumer<IOException> onUnreadableLog) {
    this.rpc = rpc;
    this.log = log;
    this.sender = sender;
    this.receiver = receiver;
    this.address = Mesh.address(team, receiver);
    this.onUnreadableLog = onUnreadableLog;
  }

  Seat receiver() {
    return receiver;
  }

  /** Says that there may be something to send. */
  synchronized void wake() {
    if (!feeding && !closed && log.entry(receiver.rank(), 0) != null) {
      feeding = true;
      Threads.POOL.execute(this::feed);
    }
  }

  /** An idle connection goes back to the pool, so that the next team finds it warm. */
  void close() {
    Channel last;
    boolean busy;
    synchronized (this) {
      closed = true;
      last = channel;
      busy = feeding;
      channel = null;
    }
    if (last == null) return;
    if (busy) last.close();
    rpc.giveBack(last);
  }

  private void feed() {
    while (true) {
      try {
        Channel open = connect();
        for (SentLog.Entry entry; open != null && (entry = takeOrRest(open)) != null; ) {
          open.post(Mesh.MESSAGE, address + ' ' + entry.label().encode(), log.read(entry.body()));
          boolean isLast = log.entry(receiver.rank(), entry.label().number() + 1) == null;
          if (isLast && log.isWorthRewinding()) log.rewind(receiver.rank(), arrived(open));
        }
        return;
      } catch (RpcException | CompletionException | Broken e) {
        disconnect();
        LockSupport.parkNanos(RETRY_NANOS);
      } catch (IOException e) {
        onUnreadableLog.accept(e);
        return;
      }
    }
  }

  /** Null once closed. */
  private @Nullable Channel connect() {
    Channel fresh;
    synchronized (this) {
      if (closed || channel != null) return channel;
      fresh = rpc.lease(receiver.node());
      channel = fresh;
    }
    int held = arrived(fresh);
    synchronized (this) {
      next = held;
    }
    // What was written last may have been lost with the connection.
    fresh.onBreak(_ -> wake());
    return fresh;
  }

  private int arrived(Channel open) {
    byte[] question = (address + ' ' + sender).getBytes(UTF_8);
    return new ByteReader(open.call(Mesh.RESUME, question).join()).readVarInt();
  }

  private synchronized SentLog.@Nullable Entry takeOrRest(Channel open) throws Broken {
    if (open.broken()) throw new Broken();
    SentLog.Entry entry = closed ? null : log.entry(receiver.rank(), next);
    feeding = entry != null;
    next += feeding ? 1 : 0;
    return entry;
  }

  private void disconnect() {
    Channel last;
    synchronized (this) {
      last = channel;
      channel = null;
    }
    if (last != null) last.close();
  }

  private static final class Broken extends Exception {
    private static final long serialVersionUID = 1;
  }
}
