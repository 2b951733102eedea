package org.crosscut.net.gateway;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.protocol.control.AttemptId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's traffic in the clear, for an auditor. Version 1; the file has mode 0600.
 *
 * <pre>
 * File   = (length:varint Envelope("capture", Record))*
 * Record = sent:u8 site:varint round:varint attempt:varint topic:string body:bytes
 * </pre>
 *
 * <p>A courier's message is one record however it was chunked, so a search cannot miss text that
 * straddles two chunks. Signals have the topic {@link #SIGNAL}, posts {@link #POST} and the
 * gateway's own packets {@link #GATEWAY}, all with round and attempt 0.
 */
public final class Capture {
  public static final String SIGNAL = "(signal)";
  public static final String POST = "(post)";
  public static final String GATEWAY = "(gateway)";

  private static final Logger LOG = LoggerFactory.getLogger(Capture.class);
  private static final String FORMAT = "capture";
  private static final int VERSION = 1;

  /** Something that was sent to, or received from, another site. */
  public record Entry(boolean sent, int site, long round, int attempt, String topic, byte[] body) {}

  /** A body that is read only if it is recorded. */
  interface Content {
    byte[] read() throws IOException;
  }

  private volatile @Nullable OutputStream out;

  /** Appends to the file, or records nothing if there is none. */
  Capture(@Nullable Path file) throws IOException {
    if (file == null) return;
    Files.newByteChannel(
            file,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
        .close();
    // Not a channel, which would close for good when a thread that writes to it is interrupted.
    out = new FileOutputStream(file.toFile(), true);
  }

  /**
   * Reads a whole capture.
   *
   * @throws org.crosscut.base.codec.FormatException if a record is damaged or cut short
   */
  public static List<Entry> read(Path file) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (ByteReader records = new ByteReader(Files.readAllBytes(file)); records.remaining() > 0; ) {
      ByteReader in = Envelope.read(FORMAT, VERSION, records.readBytes());
      entries.add(
          new Entry(
              in.readBoolean(),
              in.readVarInt(),
              in.readVarLong(),
              in.readVarInt(),
              in.readString(),
              in.readBytes()));
    }
    return entries;
  }

  void packet(boolean sent, int site, Packet packet) {
    if (out == null) return;
    if (packet instanceof Packet.Signal signal) {
      message(sent, site, AttemptId.NONE, SIGNAL, signal::body);
    } else if (packet instanceof Packet.Post post) {
      message(sent, site, AttemptId.NONE, POST, post::body);
    } else {
      message(sent, site, AttemptId.NONE, GATEWAY, packet::head);
    }
  }

  void message(boolean sent, int site, AttemptId attempt, String topic, Content body) {
    if (out == null) return;
    ByteWriter record = new ByteWriter().writeBoolean(sent).writeVarInt(site);
    record.writeVarLong(attempt.round()).writeVarInt(attempt.number()).writeString(topic);
    try {
      byte[] sealed = Envelope.seal(FORMAT, VERSION, record.writeBytes(body.read()).toArray());
      append(new ByteWriter().writeBytes(sealed).toArray());
    } catch (IOException e) {
      LOG.warn("the traffic capture lacks {} of attempt {}: {}", topic, attempt, e.toString());
    }
  }

  synchronized void close() {
    try {
      if (out != null) out.close();
    } catch (IOException e) {
      LOG.error("cannot finish the traffic capture", e);
    }
    out = null;
  }

  private synchronized void append(byte[] record) {
    try {
      if (out != null) out.write(record);
    } catch (IOException e) {
      LOG.error("the traffic capture stops here, because it cannot be written", e);
      close();
    }
  }
}
