package org.crosscut.net.gateway;

import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Signal;

/**
 * Chooses what one of a session's bulk lanes writes: chunks and, among them, repeats of signals.
 *
 * <p>Bulk data keeps a link's queue full. The control lane has one packet in flight, so each loss
 * doubles its wait, while a busy lane mends its losses within a round trip. A lane that has carried
 * a full chunk, in either direction, therefore repeats the session's newest signal.
 */
final class BulkLane {
  private final Session session;
  private final int lane;
  private final Mail mail;
  private volatile boolean busy;
  private volatile long repeated;

  BulkLane(Session session, int lane, Mail mail) {
    this.lane = lane;
    this.session = session;
    this.mail = mail;
  }

  /** Waits for something to write. */
  Packet next() throws InterruptedException {
    Chunk chunk = mail.nextChunk(session, lane, this::owesRepeat);
    if (chunk != null) {
      if (chunk.isFull()) noteBusy();
      return chunk;
    }
    Signal signal = session.newestSignal();
    repeated = signal.number();
    busy = false;
    return signal;
  }

  void received(Packet packet) {
    if (packet instanceof Chunk chunk && chunk.isFull()) {
      noteBusy();
      if (owesRepeat()) mail.wakeLanes();
    }
  }

  private void noteBusy() {
    busy = true;
    session.noteBulk();
  }

  private boolean owesRepeat() {
    return busy && session.newestSignal().number() > repeated;
  }
}
