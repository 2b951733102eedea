package org.crosscut.client.input;

import static org.crosscut.client.input.Surroundings.nameOf;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import org.crosscut.client.Failure;

/**
 * The file {@code .NAME.crc} that Hadoop and Spark write beside a part: "crc\0", how many bytes
 * each checksum covers, and then a CRC-32 for each such stretch.
 */
final class Checksums {
  private static final int MAGIC = 0x63726300;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private Checksums() {}

  /** Refuses a part that has such a file, and is not as that says. */
  static void check(Path part) {
    Path file = part.resolveSibling("." + nameOf(part) + ".crc");
    if (!Files.isReadable(file) || file.toFile().length() < HEAD_BYTES) return;
    try (DataInputStream sums = new DataInputStream(buffered(file));
        InputStream bytes = buffered(part)) {
      int covered = sums.readInt() == MAGIC ? sums.readInt() : 0;
      if (covered <= 0) return;
      long stretches = (Files.size(file) - HEAD_BYTES) / Integer.BYTES;
      if (Math.ceilDiv(Files.size(part), covered) != stretches) {
        throw differs(part, "is not as long as %s says", file);
      }
      for (; stretches > 0; stretches--) {
        CRC32 sum = new CRC32();
        sum.update(bytes.readNBytes(covered));
        if ((int) sum.getValue() != sums.readInt()) {
          throw differs(part, "is cut short or changed, as %s shows", file);
        }
      }
    } catch (IOException unreadable) {
      throw InputFile.failure(part, Format.of(part)::place, unreadable);
    }
  }

  private static InputStream buffered(Path file) throws IOException {
    return new BufferedInputStream(Files.newInputStream(file), 1 << 16);
  }

  private static Failure differs(Path part, String how, Path sums) {
    return new Failure(
        "%s %s. Copy it again, or if you edited it, remove that file."
            .formatted(part, how.formatted(nameOf(sums))));
  }
}
