package org.crosscut.ledger.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * Any number of longs in order of arrival, which cost a store each to add and are only ever read
 * whole. All but the newest are in files that never change. Its part of a checkpoint, and a file:
 *
 * <pre>
 * LongLog = count:varint (fileName:string lastPosition:varint){count} newest:bytes
 * File    = Envelope("crosscut.longs", 1, u64*)
 * </pre>
 *
 * <p>One thread at a time calls it.
 */
public final class LongLog {
  private static final String FORMAT = "crosscut.longs";

  private record Saved(Path file, long lastPosition) {}

  private final Scratch scratch;
  private final int bytesAFile;
  private final List<Saved> files = new ArrayList<>();
  private ByteWriter newest = new ByteWriter();
  private long nextSaveBytes;

  public LongLog(Scratch scratch, int longsAFile) {
    this.scratch = scratch;
    bytesAFile = Long.BYTES * longsAFile;
    nextSaveBytes = bytesAFile;
  }

  /** {@code position} is in the log, and never lower than the last. */
  public void add(long value, long position) {
    if (newest.writeLong(value).size() >= nextSaveBytes) {
      nextSaveBytes += bytesAFile;
      Tidier.attempt("save digests", () -> save(position));
    }
  }

  /** Frees the files that have only what was added before a position. */
  public void forgetBefore(long position) {
    while (!files.isEmpty() && files.getFirst().lastPosition < position) {
      Path file = files.removeFirst().file;
      Tidier.attempt("delete digests", () -> Files.deleteIfExists(file));
    }
  }

  /**
   * A reading of at least all that was added up to a position, for any thread. It may skip what is
   * forgotten meanwhile.
   */
  public Consumer<LongConsumer> reading(long until) {
    int needed = (int) files.stream().filter(saved -> saved.lastPosition <= until).count() + 1;
    List<Saved> older = files.stream().limit(needed).toList();
    byte[] last = needed > files.size() ? newest.toArray() : new byte[0];
    return visitor -> {
      for (Saved saved : older) {
        try {
          visit(scratch.read(() -> read(saved.file)), visitor);
        } catch (NoSuchFileException _) {
          // Forgotten.
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      visit(new ByteReader(last), visitor);
    };
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(files.size());
    for (Saved saved : files) {
      manifest.writeString(Scratch.share(saved.file, folder)).writeVarLong(saved.lastPosition);
    }
    manifest.writeBytes(newest.toArray());
  }

  /** Fills a new log from a checkpoint, and checks its files. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(new Saved(scratch.adopt(folder, manifest.readString()), manifest.readVarLong()));
      read(files.getLast().file);
    }
    byte[] last = manifest.readBytes();
    newest.writeRaw(last, 0, last.length);
  }

  /** After a failure the longs stay in the heap, and are tried again with the next file's. */
  private void save(long position) throws IOException {
    Path file = scratch.newFile("longs");
    try {
      Files.write(file, Envelope.seal(FORMAT, 1, newest.toArray()));
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
    files.add(new Saved(file, position));
    newest = new ByteWriter(bytesAFile);
    nextSaveBytes = bytesAFile;
  }

  private static ByteReader read(Path file) throws IOException {
    return Envelope.read(file, FORMAT, 1, Files.readAllBytes(file));
  }

  private static void visit(ByteReader in, LongConsumer visitor) {
    while (in.remaining() > 0) {
      visitor.accept(in.readLong());
    }
  }
}
