package org.crosscut.hub.groups;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;

/**
 * A file of parts that are read one at a time, each by whoever needs it.
 *
 * <pre>
 * Bundle = start:i32le{parts + 1} Envelope("groups.part", 1, bytes){parts}
 * </pre>
 */
final class Bundle {
  private static final String FORMAT = "groups.part";

  private Bundle() {}

  static byte[] of(List<byte[]> parts) {
    byte[][] all = new byte[parts.size() + 1][];
    int[] starts = new int[all.length];
    starts[0] = Integer.BYTES * starts.length;
    for (int i = 1; i < all.length; i++) {
      all[i] = Envelope.seal(FORMAT, 1, parts.get(i - 1));
      starts[i] = starts[i - 1] + all[i].length;
    }
    all[0] = Packed.of(starts);
    return Packed.join(all);
  }

  /**
   * @throws FormatException if the part is damaged
   */
  static byte[] read(Path file, int part) throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
      int[] range = Packed.ints(read(in, Integer.BYTES * part, Integer.BYTES * (part + 2)));
      return Envelope.open(FORMAT, 1, read(in, range[0], range[1]));
    }
  }

  private static byte[] read(RandomAccessFile in, int from, int to) throws IOException {
    if (from < 0 || from > to || to > in.length()) {
      throw new FormatException("a bundle is damaged or cut short");
    }
    byte[] bytes = new byte[to - from];
    in.seek(from);
    in.readFully(bytes);
    return bytes;
  }
}
