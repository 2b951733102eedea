package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * Turns the log's indexes into positions. A restored log uses indexes again that a lost history had
 * given, so after each loss the positions leap past those.
 *
 * <pre>
 * Entry = 88:u8 Envelope("leap", 1, JSON of Leap)
 * leap  = Envelope("leap", 1, JSON of State)         in a checkpoint, once there has been one
 * </pre>
 */
final class Positions {
  private static final byte ENTRY = 88;
  private static final String FILE = "leap";

  /** Far more entries than a history can have had since a witness last heard of it. */
  private static final long STRIDE = 100_000_000;

  /**
   * @param loss names the one that called for it
   * @param age no watermark of the lost history has a higher one
   * @param to the position of its own entry
   */
  record Leap(long loss, long age, long to) {}

  private record State(Leap last, long shift) {
    static final State NONE = new State(new Leap(0, 0, 0), 0);
  }

  private volatile State state = State.NONE;
  private volatile long newest;

  static boolean takes(byte[] entry) {
    return entry[0] == ENTRY;
  }

  /** The entry for a loss of a history that was heard of at this age and position. */
  static byte[] leaping(long loss, long age, long position) {
    Leap leap = new Leap(loss, age, (Math.ceilDiv(position, STRIDE) + 1) * STRIDE);
    return Packed.join(new byte[] {ENTRY}, Envelope.seal(FILE, 1, Json.write(leap)));
  }

  static Leap open(byte[] entry) {
    return Json.readStored(
        Envelope.open(FILE, 1, Arrays.copyOfRange(entry, 1, entry.length)), Leap.class);
  }

  /** Sees every entry, and returns its position. */
  long apply(long index, byte[] entry) {
    if (takes(entry)) {
      Leap leap = open(entry);
      if (leap.loss != state.last.loss)
        state = new State(leap, Math.max(state.shift, leap.to - index));
    }
    newest = index + state.shift;
    return newest;
  }

  long newest() {
    return Math.max(newest, state.last.to);
  }

  Leap last() {
    return state.last;
  }

  void checkpoint(Path folder) throws IOException {
    if (!state.equals(State.NONE))
      Files.write(folder.resolve(FILE), Envelope.seal(FILE, 1, Json.write(state)));
  }

  void restore(@Nullable Path folder) throws IOException {
    newest = 0;
    state =
        folder == null || Files.notExists(folder.resolve(FILE))
            ? State.NONE
            : Json.readStored(folder.resolve(FILE), FILE, 1, State.class);
  }
}
