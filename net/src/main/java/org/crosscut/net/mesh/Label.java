package org.crosscut.net.mesh;

import java.util.zip.CRC32C;
import org.crosscut.base.Hashing;

/**
 * A message's place in the stream from one rank to another.
 *
 * <pre>
 * Label = sender number step before after       in decimal, with a space between
 * </pre>
 *
 * @param before a hash of the stream up to this message, by which two seats of a rank are compared
 * @param after the same with this message
 */
record Label(int sender, int number, int step, long before, long after) {
  /** What comes before a stream's first message. */
  static final Label START = new Label(-1, -1, 0, 0, 0);

  static long checksum(byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(body);
    return (long) body.length << Integer.SIZE | crc.getValue();
  }

  Label next(int from, int to, int atStep, long checksum) {
    long hash = Hashing.mix(after, (long) from << Integer.SIZE | to, checksum);
    return new Label(from, number + 1, atStep, after, hash);
  }

  String encode() {
    return sender + " " + number + " " + step + " " + before + " " + after;
  }

  static Label decode(String text) {
    String[] fields = text.split(" ", -1);
    return new Label(
        Integer.parseInt(fields[0]),
        Integer.parseInt(fields[1]),
        Integer.parseInt(fields[2]),
        Long.parseLong(fields[3]),
        Long.parseLong(fields[4]));
  }
}
