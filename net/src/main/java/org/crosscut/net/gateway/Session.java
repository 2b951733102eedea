package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections, or lanes, to one voter of another site. They live and die together. */
final class Session {
  static final int CONTROL_LANE = 0;

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final int MAX_QUEUED_SIGNALS = 64;
  private static final int MAX_QUEUED_PACKETS = 1024;

  private final long id;
  private final Peer peer;
  private final BlockingQueue<Packet> control = new LinkedBlockingQueue<>(MAX_QUEUED_PACKETS);
  private final List<Runnable> closers = new ArrayList<>();
  private final AtomicInteger silentTicks = new AtomicInteger();
  private boolean closed;

  Session(long id, Peer peer) {
    this.id = id;
    this.peer = peer;
  }

  long id() {
    return id;
  }

  /** Queues a packet for the control lane. Behind a stalled peer, signals are dropped. */
  void enqueue(Packet packet) {
    if (packet instanceof Packet.Signal && control.size() >= MAX_QUEUED_SIGNALS) return;
    if (!control.offer(packet)) close();
  }

  /** Counts a tick of the clock, and returns how many have passed since anything was heard. */
  int tick() {
    return silentTicks.incrementAndGet();
  }

  void resetSilence() {
    silentTicks.set(0);
  }

  /** Reads and writes one lane until the session ends. */
  void run(int lane, Connection connection) throws IOException {
    var writer = Threads.POOL.submit(() -> writeAll(lane, connection));
    onClose(connection::close);
    onClose(() -> writer.cancel(true));
    try {
      while (true) {
        Packet packet = Packet.readFrom(connection);
        resetSilence();
        peer.received(this, packet);
      }
    } finally {
      close();
      peer.forget(this);
    }
  }

  /** Runs the action when the session closes, or now if it has. */
  synchronized void onClose(Runnable closer) {
    if (closed) {
      closer.run();
    } else {
      closers.add(closer);
    }
  }

  synchronized void close() {
    closed = true;
    closers.forEach(Runnable::run);
    closers.clear();
  }

  private void writeAll(int lane, Connection connection) {
    try {
      while (true) {
        Packet packet = lane == CONTROL_LANE ? control.take() : peer.mail().nextChunk(this);
        packet.writeTo(connection);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("lane {} to site {} ended: {}", lane, peer.site(), e.toString());
    } finally {
      close();
    }
  }
}
