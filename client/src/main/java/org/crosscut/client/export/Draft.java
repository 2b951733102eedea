package org.crosscut.client.export;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import org.crosscut.base.files.Disk;

/**
 * The hidden folder in which an export's files are gathered. Exports into one folder take turns, so
 * a draft that is already there is what a killed one has left.
 */
final class Draft implements AutoCloseable {
  private static final String FOLDER = ".crosscut-export";
  private static final String LOCK = FOLDER + ".lock";

  private final Path out;
  private final FileChannel lock;
  private final Path folder;

  Draft(Path out) throws IOException {
    this.out = Files.createDirectories(out);
    folder = out.resolve(FOLDER);
    lock = awaitTurn(out.resolve(LOCK));
    try {
      Disk.deleteTree(folder);
      Disk.keepPrivate(Files.createDirectory(folder));
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Each holder deletes the file, so a lock counts only if its file is still the one there. */
  private static FileChannel awaitTurn(Path file) throws IOException {
    while (true) {
      Optional<Object> before = inode(file);
      FileChannel channel = FileChannel.open(file, CREATE, WRITE);
      channel.lock();
      if (before.isPresent() && before.equals(inode(file))) return channel;
      channel.close();
    }
  }

  private static Optional<Object> inode(Path file) throws IOException {
    try {
      return Optional.of(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  Path folder() {
    return folder;
  }

  /**
   * An earlier export's files go, and then the draft's move in. The manifest goes first and comes
   * last, so a folder that has it never mixes two exports.
   */
  void moveIn() throws IOException {
    List<String> names = Export.filesIn(folder);
    EarlierExport earlier = EarlierExport.in(out);
    earlier.removeFor(names);
    for (String name : names.reversed()) {
      Disk.publish(folder.resolve(name), out.resolve(name));
    }
    earlier.replaced();
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Disk.deleteTree(folder);
      Files.deleteIfExists(out.resolve(LOCK));
    }
  }
}
