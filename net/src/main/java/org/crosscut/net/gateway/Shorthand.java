package org.crosscut.net.gateway;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * Deflates each signal of one lane and direction against those before it. A site repeats itself
 * every second, and a round pays for that, so a signal costs little more than its news. Each end
 * has its own, and they stay alike because a lane loses and reorders nothing.
 */
final class Shorthand {
  /** Holds a few reports of 64 banks. A stream's own state would take 256 KiB a lane. */
  private static final int HISTORY_BYTES = 16 << 10;

  private static final int BUFFER_BYTES = 4 << 10;

  private byte[] history = {};

  Packet shorten(Packet packet) {
    if (!(packet instanceof Packet.Signal signal)) return packet;
    ByteWriter out = new ByteWriter();
    try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
      if (history.length > 0) deflater.setDictionary(history);
      deflater.setInput(signal.body());
      deflater.finish();
      byte[] buffer = new byte[BUFFER_BYTES];
      while (!deflater.finished()) out.writeRaw(buffer, 0, deflater.deflate(buffer));
    }
    remember(signal.body());
    return new Packet.Signal(signal.number(), out.toArray());
  }

  Packet expand(Packet packet) {
    if (!(packet instanceof Packet.Signal signal)) return packet;
    ByteWriter out = new ByteWriter();
    try (Inflater inflater = new Inflater(true)) {
      if (history.length > 0) inflater.setDictionary(history);
      inflater.setInput(signal.body());
      byte[] buffer = new byte[BUFFER_BYTES];
      while (!inflater.finished()) {
        int length = inflater.inflate(buffer);
        if ((length == 0 && !inflater.finished())
            || inflater.getBytesWritten() > Packet.MAX_BODY_BYTES) {
          throw new FormatException("a signal is cut short, or too long");
        }
        out.writeRaw(buffer, 0, length);
      }
    } catch (DataFormatException e) {
      throw new FormatException("a signal cannot be inflated: " + e.getMessage());
    }
    byte[] body = out.toArray();
    remember(body);
    return new Packet.Signal(signal.number(), body);
  }

  private void remember(byte[] body) {
    byte[] all = Arrays.copyOf(history, history.length + body.length);
    System.arraycopy(body, 0, all, history.length, body.length);
    history = Arrays.copyOfRange(all, Math.max(0, all.length - HISTORY_BYTES), all.length);
  }
}
