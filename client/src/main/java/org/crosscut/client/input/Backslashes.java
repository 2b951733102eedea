package org.crosscut.client.input;

import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/**
 * Spark's CSV as RFC 4180 has it. Inside quotes, Spark writes a backslash before a quote or a
 * backslash. A part is read so only if its quotes make sense in that way, and not in the other.
 */
final class Backslashes extends InputStream {
  private static final int NONE = -2;

  private final InputStream in;
  private boolean quoted;
  private int held = NONE;

  Backslashes(InputStream bytes) {
    in = new FastBufferedInputStream(bytes);
  }

  static boolean escapeQuotesIn(Path file) {
    Quoting doubled = new Quoting(false);
    Quoting escaped = new Quoting(true);
    byte[] block = new byte[1 << 16];
    try (InputStream bytes = TextTable.bytesOf(file)) {
      for (int count; (count = bytes.read(block)) >= 0; ) {
        doubled.see(block, count);
        escaped.see(block, count);
      }
    } catch (IOException _) {
      // Reading it will say what is wrong.
      return false;
    }
    return !doubled.isSound() && escaped.isSound();
  }

  /** Follows a text under one way of escaping. A field must end where its quotes do. */
  private static final class Quoting {
    private enum At {
      START,
      BARE,
      QUOTED,
      ESCAPE,
      CLOSED,
      BROKEN
    }

    private final boolean backslashes;
    private At at = At.START;

    Quoting(boolean backslashes) {
      this.backslashes = backslashes;
    }

    void see(byte[] text, int count) {
      for (int index = 0; index < count && at != At.BROKEN; index++) {
        byte next = text[index];
        boolean ends = next == ',' || next == ';' || next == '|' || (next >= 0 && next < ' ');
        at =
            switch (at) {
              case START -> next == '"' ? At.QUOTED : ends ? At.START : At.BARE;
              case BARE -> next == '"' ? At.BROKEN : ends ? At.START : At.BARE;
              case QUOTED -> next == '"' ? At.CLOSED : backslashes && next == '\\' ? At.ESCAPE : at;
              case ESCAPE -> At.QUOTED;
              case CLOSED -> ends ? At.START : next == '"' && !backslashes ? At.QUOTED : At.BROKEN;
              case BROKEN -> at;
            };
      }
    }

    boolean isSound() {
      return at == At.START || at == At.BARE || at == At.CLOSED;
    }
  }

  @Override
  public int read() throws IOException {
    if (held != NONE) {
      int next = held;
      held = NONE;
      return next;
    }
    int next = in.read();
    quoted ^= next == '"';
    if (!quoted || next != '\\') return next;
    int escaped = in.read();
    held = escaped == '\\' ? NONE : escaped;
    return escaped == '"' ? '"' : '\\';
  }

  @Override
  public int read(byte[] into, int from, int most) throws IOException {
    int count = 0;
    for (int next; count < most && (next = read()) >= 0; count++) {
      into[from + count] = (byte) next;
    }
    return count == 0 && most > 0 ? -1 : count;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
