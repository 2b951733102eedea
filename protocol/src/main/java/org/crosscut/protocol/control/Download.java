package org.crosscut.protocol.control;

import java.io.ByteArrayOutputStream;
import java.util.Optional;

/**
 * A bank's copy of a committed outcome that it missed, because its own leader or the hub's changed.
 * It asks for one piece at a time, and a piece other than the one that it lacks is ignored.
 */
final class Download {
  private final Pacer requests = new Pacer(Timing.FETCH_AGAIN_MILLIS);
  private String outcome = "";
  private ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  /** The request to send now, if any. */
  Optional<Signal.Fetch> request(String wanted, long nowMillis) {
    if (!wanted.equals(outcome)) {
      beginOn(wanted);
    }
    return Optional.of(lacked()).filter(fetch -> requests.due(fetch, nowMillis));
  }

  /** Returns the whole file if this piece completes it. */
  Optional<byte[]> accept(Signal.Piece piece) {
    if (!piece.asked().equals(lacked())) {
      return Optional.empty();
    }
    bytes.writeBytes(piece.bytes());
    if (bytes.size() < piece.length()) {
      return Optional.empty();
    }
    byte[] whole = bytes.toByteArray();
    beginOn("");
    return Optional.of(whole);
  }

  private Signal.Fetch lacked() {
    return new Signal.Fetch(outcome, bytes.size());
  }

  private void beginOn(String name) {
    outcome = name;
    bytes = new ByteArrayOutputStream();
  }
}
