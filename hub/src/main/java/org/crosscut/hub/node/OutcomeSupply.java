package org.crosscut.hub.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import org.crosscut.base.Unavailable;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Coordinator;
import org.crosscut.protocol.control.Effects;
import org.crosscut.protocol.control.Signal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a stored outcome, piece by piece, to a bank that missed it. */
record OutcomeSupply(FileStore files, Effects<?, ?> effects) implements Coordinator.Outcomes {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeSupply.class);

  /** Signals wait behind a piece, and at 2 Mbps this much holds them up for about a second. */
  private static final int PIECE_BYTES = 192 << 10;

  @Override
  public void supply(int bank, Signal.Fetch asked) {
    Threads.POOL.execute(() -> {
      try (RandomAccessFile file = new RandomAccessFile(files.get(asked.outcome()).toFile(), "r")) {
        byte[] bytes = new byte[Math.clamp(file.length() - asked.offset(), 0, PIECE_BYTES)];
        file.seek(asked.offset());
        file.readFully(bytes);
        effects.signal(bank, new Signal.Piece(asked, Math.toIntExact(file.length()), bytes));
      } catch (IOException | Unavailable e) {
        LOG.warn("cannot send the outcome to site {}: {}", bank, e.getMessage());
      }
    });
  }
}
