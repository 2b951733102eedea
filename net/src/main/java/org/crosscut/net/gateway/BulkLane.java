package org.crosscut.net.gateway;

import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Signal;

/**
 * Chooses what one of a session's bulk lanes writes: chunks and, among them, repeats of signals.
 *
 * <p>Bulk data keeps a link's queue full. The control lane has one packet in flight, so each loss
 * doubles its wait, while a busy lane mends its losses within a round trip. A lane that has carried
 * a full chunk, in either direction, therefore repeats the session's newest signal. On a slow link,
 * only the first takes chunks.
 */
final class BulkLane {
  private final boolean spare;
  private final Session session;
  private final Mail mail;
  private volatile boolean busy;
  private volatile long repeated;

  BulkLane(int lane, Session session, Mail mail) {
    this.spare = lane > Session.CONTROL_LANE + 1;
    this.session = session;
    this.mail = mail;
  }

  /** Waits for something to write. */
  Packet next() throws InterruptedException {
    Chunk chunk = mail.nextChunk(session, this::takesChunks, this::owesRepeat);
    if (chunk != null) {
      if (chunk.isFull()) carriedFullChunk();
      return chunk;
    }
    Signal signal = session.newestSignal();
    repeated = signal.number();
    busy = false;
    return signal;
  }

  void received(Packet packet) {
    if (packet instanceof Chunk chunk && chunk.isFull()) {
      carriedFullChunk();
      if (owesRepeat()) mail.wakeLanes();
    }
  }

  private void carriedFullChunk() {
    busy = true;
    if (session.pace().passed(System.nanoTime() / 1_000_000)) mail.wakeLanes();
  }

  private boolean takesChunks() {
    return !(spare && session.pace().isSlow());
  }

  private boolean owesRepeat() {
    return busy && session.newestSignal().number() > repeated;
  }
}
