package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.crosscut.base.files.Disk;

/**
 * A flat folder of files that are written once. Nothing in it outlives the process: the state that
 * counts is the last checkpoint, whose files are links to these, and the log after it.
 */
public final class Scratch {
  /** What a voter needs to go on voting. */
  private static final long RESERVE_BYTES = 64 << 20;

  private final Path folder;
  private final LongSupplier freeBytes;

  /** Creates the folder, or empties it. */
  public Scratch(Path folder) throws IOException {
    this(folder, folder.toFile()::getUsableSpace);
  }

  Scratch(Path folder, LongSupplier freeBytes) throws IOException {
    this.freeBytes = freeBytes;
    Disk.deleteTree(folder);
    this.folder = Files.createDirectories(folder);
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

  /** Links a file into a checkpoint and returns its name there. */
  static String share(Path file, Path checkpoint) throws IOException {
    String name = file.getFileName().toString();
    Files.createLink(checkpoint.resolve(name), file);
    return name;
  }
}
