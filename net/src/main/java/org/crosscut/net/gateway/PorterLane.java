package org.crosscut.net.gateway;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Holding;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.net.gateway.Packet.Parcel;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bank's end of one connection from a {@link Porter}. It takes long messages from the outbox as
 * fast as the porter acknowledges them, and gives back those that it could not deliver.
 */
final class PorterLane {
  private static final Logger LOG = LoggerFactory.getLogger(PorterLane.class);

  /** For all lanes together: a third more than 200 Mbps has in flight at 250 ms. */
  private static final int WINDOW_BYTES = 8 << 20;

  private static final int STALL_TICKS = 5_000 / Peer.TICK_MILLIS;

  private final String porter;
  private final Connection connection;
  private final Mail mail;
  private final Deque<Label> unacknowledged = new ArrayDeque<>();
  private int silentTicks;
  private boolean closed;

  PorterLane(String porter, Connection connection, Mail mail) {
    this.porter = porter;
    this.connection = connection;
    this.mail = mail;
  }

  String node() {
    return porter;
  }

  /** Reads and writes until the connection ends. */
  void run() throws IOException {
    if (!(Packet.readFrom(connection) instanceof Packet.Terms terms)) {
      throw new ProtocolException(porter + " did not name its terms");
    }
    Holding first = read();
    long round = first.round();
    mail.join(porter, first);
    Future<?> writer = Threads.POOL.submit(() -> writeAll(round, terms));
    try {
      while (true) {
        List<Fingerprint> stored = read().bodies();
        mail.placed(round, acknowledged(stored), porter);
      }
    } finally {
      writer.cancel(true);
      giveUp(round);
    }
  }

  synchronized void tick() {
    silentTicks = unacknowledged.isEmpty() ? 0 : silentTicks + 1;
    if (silentTicks >= STALL_TICKS) close();
  }

  void close() {
    connection.close();
  }

  private Holding read() throws IOException {
    if (Packet.readFrom(connection) instanceof Holding holding) return holding;
    throw new ProtocolException(porter + " sent something other than what it holds");
  }

  private synchronized Label acknowledged(List<Fingerprint> stored) throws ProtocolException {
    Label oldest = unacknowledged.peek();
    if (oldest == null || !stored.equals(List.of(oldest.body()))) {
      throw new ProtocolException(porter + " acknowledged a body out of turn");
    }
    silentTicks = 0;
    notifyAll();
    return unacknowledged.remove();
  }

  private void giveUp(long round) {
    List<Label> undelivered;
    boolean stalled;
    synchronized (this) {
      closed = true;
      undelivered = List.copyOf(unacknowledged);
      stalled = silentTicks >= STALL_TICKS;
    }
    mail.leave(round, porter, stalled);
    mail.giveBack(round, undelivered);
  }

  private void writeAll(long round, Packet.Terms terms) {
    try {
      while (true) {
        awaitRoom(WINDOW_BYTES / Math.max(1, mail.porterLanes()));
        Parcel parcel = mail.nextParcel(round, porter, terms);
        if (!entrust(parcel.label())) {
          mail.giveBack(round, List.of(parcel.label()));
          return;
        }
        parcel.writeTo(connection);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("a lane to {} ended: {}", porter, e.toString());
    } finally {
      close();
    }
  }

  private synchronized void awaitRoom(int bytes) throws InterruptedException {
    while (unacknowledged.stream().mapToInt(label -> label.body().length()).sum() >= bytes) {
      wait();
    }
  }

  private synchronized boolean entrust(Label label) {
    return !closed && unacknowledged.add(label);
  }
}
