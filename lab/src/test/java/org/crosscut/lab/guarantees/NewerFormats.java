package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.crosscut.base.codec.ByteReader;

/** Makes stored bytes look as if a later release had written them, with valid checksums. */
final class NewerFormats {
  private static final Pattern NAME = Pattern.compile("[\\x03-\\x1f](?=[a-z][a-z. -]{2})");
  private static final int LOG_HEADER_BYTES = 8;
  static final int VERSION = 99;

  /** An envelope, whose checksum is at {@code end}. */
  record Found(String format, int version, int from, int end) {}

  private NewerFormats() {}

  /**
   * The outermost. It knows no layout, so that it finds the formats of files that are added later.
   */
  static List<Found> envelopesIn(byte[] bytes) {
    List<Found> found = new ArrayList<>();
    String text = new String(bytes, ISO_8859_1);
    for (Matcher name = NAME.matcher(text); name.find(); ) {
      int from = name.start();
      int versionAt = from + 1 + bytes[from];
      if (versionAt >= bytes.length || (!found.isEmpty() && from < found.getLast().end)) continue;
      String format = text.substring(from + 1, versionAt);
      if (!format.matches("[a-z. -]+")) continue;
      CRC32C crc = new CRC32C();
      for (int end = from; end + Integer.BYTES <= bytes.length; crc.update(bytes[end++])) {
        if (end > versionAt && view(bytes).getInt(end) == (int) crc.getValue()) {
          found.add(new Found(format, bytes[versionAt], from, end));
          break;
        }
      }
    }
    return found;
  }

  static byte[] raised(byte[] bytes, Found envelope) {
    byte[] raised = bytes.clone();
    raised[envelope.from + 1 + envelope.format.length()] = VERSION;
    seal(view(raised), envelope.from, envelope.end);
    return raised;
  }

  /** Mends the checksum of each entry in a segment of the log. */
  static void sealEntries(byte[] segment) {
    for (int from = LOG_HEADER_BYTES; from < segment.length && segment[from] != 0; ) {
      ByteReader in = new ByteReader(segment, from, segment.length);
      int end = in.readVarInt() + in.position();
      seal(ByteBuffer.wrap(segment), from, end);
      from = end + Integer.BYTES;
    }
  }

  /** An envelope with one text in place of another of the same length. */
  static byte[] replacing(byte[] envelope, String old, String text) {
    byte[] changed = new String(envelope, ISO_8859_1).replace(old, text).getBytes(ISO_8859_1);
    seal(view(changed), 0, changed.length - Integer.BYTES);
    return changed;
  }

  private static ByteBuffer view(byte[] envelope) {
    return ByteBuffer.wrap(envelope).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void seal(ByteBuffer bytes, int from, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.array(), from, end - from);
    bytes.putInt(end, (int) crc.getValue());
  }
}
