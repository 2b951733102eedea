package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;
import org.crosscut.graph.codec.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Up to 65,536 of a dictionary's records, end to end. A full page never changes, so a checkpoint
 * writes only what is new. Version 1:
 *
 * <pre>
 * Page = Envelope(record:bytes*)
 * </pre>
 */
final class Page {
  static final int RECORD_BITS = 16;
  static final int RECORDS = 1 << RECORD_BITS;

  private static final String FORMAT = "crosscut.page";
  private static final int VERSION = 1;

  private final int[] starts = new int[RECORDS + 1];
  private volatile byte[] bytes = new byte[0];
  private int size;
  private @Nullable Path file;
  private int savedSize;

  static Page read(Path file) throws IOException {
    byte[] sealed = Files.readAllBytes(file);
    ByteReader in = Envelope.read(FORMAT, VERSION, sealed);
    Page page = new Page();
    while (in.remaining() > 0) {
      int length = in.readVarInt();
      in.skip(length);
      page.add(sealed, in.position() - length, in.position());
    }
    page.file = file;
    page.savedSize = page.size;
    return page;
  }

  void add(byte[] source, int from, int to) {
    int end = starts[size] + to - from;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * end);
    }
    System.arraycopy(source, from, bytes, starts[size], to - from);
    starts[++size] = end;
    if (size == RECORDS) {
      bytes = Arrays.copyOf(bytes, end);
    }
  }

  int size() {
    return size;
  }

  byte[] bytes() {
    return bytes;
  }

  int start(int id) {
    return starts[id & (RECORDS - 1)];
  }

  int end(int id) {
    return starts[(id & (RECORDS - 1)) + 1];
  }

  /** A file that holds all the records so far. */
  Path save(Scratch scratch) throws IOException {
    if (file == null || savedSize != size) {
      ByteWriter out = new ByteWriter(starts[size] + 2 * size);
      for (int id = 0; id < size; id++) {
        out.writeVarInt(end(id) - start(id)).writeRaw(bytes, start(id), end(id));
      }
      deleteFile();
      savedSize = -1;
      file = scratch.newFile("page");
      Files.write(file, Envelope.seal(FORMAT, VERSION, out.toArray()));
      savedSize = size;
    }
    return file;
  }

  void deleteFile() throws IOException {
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }
}
