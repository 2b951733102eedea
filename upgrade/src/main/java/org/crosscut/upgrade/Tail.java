package org.crosscut.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * The old entries that were applied after the old checkpoint. They are in files that never change,
 * {@code 0.tail}, {@code 1.tail} and so on, so that a checkpoint can be taken among them.
 *
 * <pre>
 * File = Envelope("crosscut.tail", 1, (position:varint cut:varint published:varint entry:bytes)*)
 * </pre>
 */
final class Tail {
  private static final String FORMAT = "crosscut.tail";
  private static final int FILE_BYTES = 4 << 20;

  /**
   * @param cut the round whose cut it is, or 0
   * @param published the round that it publishes, or 0
   */
  record Applied(long position, long cut, long published, OldEntry entry) {}

  private final Path folder;
  private ByteWriter newest = new ByteWriter();
  private int files;

  Tail(Path folder) {
    this.folder = folder;
    while (Files.exists(file(files))) files++;
  }

  void add(long position, long cut, long published, byte[] entry) throws IOException {
    newest.writeVarLong(position).writeVarLong(cut).writeVarLong(published).writeBytes(entry);
    if (newest.size() >= FILE_BYTES) flush();
  }

  void flush() throws IOException {
    if (newest.size() == 0) return;
    Files.write(file(files), Envelope.seal(FORMAT, 1, newest.toArray()));
    files++;
    newest = new ByteWriter();
  }

  void forEach(Consumer<Applied> action) throws IOException {
    flush();
    for (int number = 0; number < files; number++) {
      ByteReader in = Envelope.read(file(number), FORMAT, 1, Files.readAllBytes(file(number)));
      while (in.remaining() > 0) {
        action.accept(
            new Applied(
                in.readVarLong(),
                in.readVarLong(),
                in.readVarLong(),
                OldEntry.decode(in.readBytes())));
      }
    }
  }

  private Path file(int number) {
    return folder.resolve(number + ".tail");
  }
}
