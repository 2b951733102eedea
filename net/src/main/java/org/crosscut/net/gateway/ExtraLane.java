package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;

/**
 * One of the many lanes that a session has while {@link Widening} wants them. It may end before its
 * session, with a farewell each way. If it ends without, chunks may be lost, and the session ends.
 *
 * <p>A trial of more lanes may flood a link. So the first few are <em>heralds</em>, which only
 * repeat signals: each backs off from its own losses, and not from the control lane's.
 */
final class ExtraLane {
  static final int CARRIER = 123;
  static final int HERALD = 124;
  static final int HERALDS = 3;

  /** Linux doubles it. What lies there at the end of an upload leaves at this one lane's rate. */
  private static final int SEND_BUFFER_BYTES = 64 << 10;

  private final Session session;
  private final Mail mail;
  private final int lane;
  private final BooleanSupplier wanted;
  private volatile boolean dismissed;
  private long repeated;

  ExtraLane(Session session, Mail mail, int lane, BooleanSupplier wanted) {
    this.session = session;
    this.mail = mail;
    this.lane = lane;
    this.wanted = wanted;
  }

  static boolean isOne(int lane) {
    return lane == CARRIER || lane == HERALD;
  }

  /** Reads and writes until the lane ends. */
  void run(RawSocket socket, Connection connection) throws IOException, InterruptedException {
    boolean parted = false;
    Runnable closer = connection::close;
    session.onClose(closer);
    if (lane == CARRIER) mail.countCarriers(1);
    Future<?> writer = null;
    try {
      socket.setSendBufferSize(SEND_BUFFER_BYTES);
      socket.probeRarely();
      writer = Threads.LIGHT.submit(() -> writeAll(connection));
      readAll(connection);
      dismissed = true;
      mail.wakeLanes();
      writer.get();
      parted = true;
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } finally {
      if (writer != null) writer.cancel(true);
      if (lane == CARRIER) mail.countCarriers(-1);
      session.withdraw(closer);
      if (!parted) session.close();
    }
  }

  private void readAll(Connection connection) throws IOException {
    for (Packet packet; !((packet = Packet.readFrom(connection)) instanceof Packet.Farewell); ) {
      session.received(packet);
    }
  }

  /**
   * Returns the farewell. Signals are not in shorthand, whose state would cost each lane memory.
   */
  private Packet writeAll(Connection connection) throws IOException, InterruptedException {
    Packet packet = null;
    try {
      do {
        packet = next();
        packet.writeTo(connection);
        Session.giveWayAfter(packet);
      } while (!(packet instanceof Packet.Farewell));
      return packet;
    } finally {
      if (!(packet instanceof Packet.Farewell)) connection.close();
    }
  }

  private Packet next() throws InterruptedException {
    while (!isOver()) {
      if (owesRepeat()) {
        Packet.Signal signal = session.newestSignal();
        repeated = signal.number();
        return signal;
      }
      Packet chunk = mail.nextChunk(session, lane, () -> isOver() || owesRepeat());
      if (chunk != null) return chunk;
    }
    return new Packet.Farewell();
  }

  private boolean isOver() {
    return dismissed || !wanted.getAsBoolean();
  }

  private boolean owesRepeat() {
    return lane == HERALD && session.newestSignal().number() > repeated;
  }
}
