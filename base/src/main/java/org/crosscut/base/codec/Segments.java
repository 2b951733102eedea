package org.crosscut.base.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * The end of a message, in segments that different threads or ranks can write and read.
 *
 * <pre>
 * Segments = segment:bytes*
 * </pre>
 */
public final class Segments {
  private Segments() {}

  public static ByteWriter write(ByteWriter out, List<byte[]> segments) {
    segments.forEach(out::writeBytes);
    return out;
  }

  /** Reads all that is left. */
  public static List<byte[]> read(ByteReader in) {
    List<byte[]> segments = new ArrayList<>();
    while (in.remaining() > 0) {
      segments.add(in.readBytes());
    }
    return segments;
  }

  public static List<byte[]> read(ByteReader in, int expected) {
    List<byte[]> segments = read(in);
    if (segments.size() != expected) {
      throw new FormatException("expected " + expected + " segments, found " + segments.size());
    }
    return segments;
  }
}
