package org.crosscut.protocol.control;

import java.util.Optional;
import org.crosscut.base.Room;

/**
 * A bank's copy of a committed outcome that it missed, because its own leader or the hub's changed.
 * It asks for one piece at a time, and a piece other than the one that it lacks is ignored.
 */
final class Download {
  private final Pacer requests = new Pacer(Timing.FETCH_AGAIN_MILLIS);
  private String outcome = "";
  private byte[] bytes = {};
  private int filled;

  /** The request to send now, if any. */
  Optional<Signal.Fetch> request(String wanted, long nowMillis) {
    if (!wanted.equals(outcome)) {
      beginOn(wanted);
    }
    return Optional.of(lacked()).filter(fetch -> requests.due(fetch, nowMillis));
  }

  /**
   * Returns the whole file if this piece completes it. It does not begin one that the heap cannot
   * hold.
   */
  Optional<byte[]> accept(Signal.Piece piece) {
    if (!piece.asked().equals(lacked())) {
      return Optional.empty();
    }
    if (filled == 0) {
      if (!Room.clear(piece.length())) return Optional.empty();
      bytes = new byte[piece.length()];
    }
    int length = Math.min(piece.bytes().length, bytes.length - filled);
    System.arraycopy(piece.bytes(), 0, bytes, filled, length);
    filled += length;
    if (filled < Math.min(bytes.length, piece.length())) {
      return Optional.empty();
    }
    byte[] whole = bytes;
    beginOn("");
    return Optional.of(whole);
  }

  private Signal.Fetch lacked() {
    return new Signal.Fetch(outcome, filled);
  }

  private void beginOn(String name) {
    outcome = name;
    bytes = new byte[0];
    filled = 0;
  }
}
