package org.crosscut.ledger.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.MappedFaults;
import org.jspecify.annotations.Nullable;

/**
 * A flat folder of files that are written once. Nothing in it outlives the process: the state that
 * counts is the last checkpoint, whose files are links to these, and the log after it. But if that
 * checkpoint is lost they are the only copy, so they go only once another state stands.
 */
public final class Scratch {
  /** What a voter needs to go on voting. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** Reads files of this folder. */
  interface Reading<T, E extends Exception> {
    T get() throws E;
  }

  private final Path folder;
  private final LongSupplier freeBytes;
  private volatile Consumer<Throwable> onDamage = _ -> {};
  private volatile @Nullable Prepared prepared;

  /** Makes a new folder within this one, beside those of earlier states. */
  public Scratch(Path parent) throws IOException {
    this(parent, parent.toFile()::getUsableSpace);
  }

  Scratch(Path parent, LongSupplier freeBytes) throws IOException {
    this.freeBytes = freeBytes;
    folder = Files.createDirectories(parent.resolve(UUID.randomUUID().toString()));
  }

  /** Deletes what all earlier states have left beside this folder. They must be closed. */
  public void deleteOthers() throws IOException {
    for (Path other : Disk.list(folder.resolve("..").normalize())) {
      if (!other.endsWith(folder.getFileName())) {
        Disk.deleteTree(other);
      }
    }
  }

  /** Deletes this folder, whose state is closed and never took another's place. */
  public void delete() throws IOException {
    Disk.deleteTree(folder);
  }

  public Scratch reportingTo(Consumer<Throwable> listener) {
    onDamage = listener;
    return this;
  }

  /**
   * Every read of a file that was sound when it was opened goes through this, so that damage is
   * mended whoever meets it.
   *
   * @throws Unavailable if the file is damaged, since another voter has a copy
   */
  <T, E extends Exception> T checked(Reading<T, E> reading) throws E {
    try {
      try {
        return reading.get();
      } finally {
        MappedFaults.raise();
      }
    } catch (FormatException | InternalError e) {
      throw damaged(e);
    }
  }

  /** The same with system calls that only read, which show such damage by failing. */
  <T> T read(Reading<T, IOException> reading) throws IOException {
    try {
      return checked(reading);
    } catch (FileSystemException | ClosedChannelException notOpenedOrInterrupted) {
      throw notOpenedOrInterrupted;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private Unavailable damaged(Throwable cause) {
    onDamage.accept(cause);
    return new Unavailable("a file of the ledger is damaged, and is being copied again", cause);
  }

  /** Whether a write that can wait would leave the reserve. */
  boolean hasRoomFor(long bytes) {
    return freeBytes.getAsLong() - bytes >= RESERVE_BYTES;
  }

  /** A name that no other voter and no earlier run has used: equal names mean equal bytes. */
  Path newFile(String extension) {
    return folder.resolve(UUID.randomUUID() + "." + extension);
  }

  /** Links a checkpoint's file in, so that it survives the checkpoint's deletion. */
  Path adopt(Path checkpoint, String name) throws IOException {
    return Files.createLink(folder.resolve(name), checkpoint.resolve(name));
  }

  /**
   * Reads all of a checkpoint's file, and checks it by its own checksums. Any thread may call this.
   *
   * @throws FormatException if it is damaged
   */
  public static void verify(Path file) throws IOException {
    switch (extension(file)) {
      case Segment.EXTENSION,
          RecordFile.EXTENSION,
          PageFile.EXTENSION,
          HashFile.EXTENSION,
          NumberSet.EXTENSION ->
          BlockFile.verify(file);
      case NameFile.EXTENSION -> NameFile.verify(file);
      default -> Envelope.check("the file", Files.readAllBytes(file));
    }
  }

  /** Whether every read of this file goes through {@link #checked}, or else fails a restore. */
  public static boolean isCheckedAsRead(Path file) {
    return Set.of(
            Segment.EXTENSION,
            RecordFile.EXTENSION,
            PageFile.EXTENSION,
            HashFile.EXTENSION,
            NameFile.EXTENSION,
            NumberSet.EXTENSION)
        .contains(extension(file));
  }

  private static String extension(Path file) {
    String name = file.getFileName().toString();
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** Links a file into a checkpoint and returns its name there. */
  String share(Path file, Path checkpoint) throws IOException {
    String name = file.getFileName().toString();
    Path link = checkpoint.resolve(name);
    Prepared ready = preparedIn(checkpoint);
    if (ready == null || !ready.claim(link)) Files.createLink(link, file);
    return name;
  }

  /** Has the next checkpoint in that folder {@link Prepared}. It is whole once this is closed. */
  public Closeable prepare(Path checkpoint) throws IOException {
    Prepared ready = new Prepared(Disk.list(folder), checkpoint);
    prepared = ready;
    return () -> {
      prepared = null;
      ready.finish();
    };
  }

  @Nullable Prepared preparedIn(Path checkpoint) {
    Prepared ready = prepared;
    return ready != null && ready.folder.equals(checkpoint) ? ready : null;
  }
}
