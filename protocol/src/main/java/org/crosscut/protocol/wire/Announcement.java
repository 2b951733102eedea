package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * An upload's first message, by which the hub can read each part as it comes.
 *
 * <pre>
 * Announcement = Envelope("upload-header", 1 or 2, {@link UploadHeader Header} secondStream:varint?)
 * </pre>
 *
 * @param header whose errors are left out
 * @param secondStream the page from which a second machine sends, beside one that begins with the
 *     first; or zero, which is version 1. It only tells the hub in which order to expect them.
 */
public record Announcement(UploadHeader header, int secondStream) {
  public static final String TOPIC = UploadHeader.TOPIC;

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    header.write(out);
    if (secondStream > 0) out.writeVarInt(secondStream);
    return Envelope.seal(TOPIC, secondStream > 0 ? 2 : 1, out.toArray());
  }

  public static Announcement decode(byte[] bytes) {
    int version = Envelope.version(TOPIC, 1, 2, bytes);
    ByteReader in = Envelope.read(TOPIC, version, bytes);
    UploadHeader header = UploadHeader.read(in);
    int second = version == 1 ? 0 : in.readVarInt();
    in.expectEnd();
    if (second > EdgePage.count(header.vertices())) {
      throw new FormatException(
          "a bank of %d rows has no page %d".formatted(header.vertices(), second));
    }
    return new Announcement(header, second);
  }
}
