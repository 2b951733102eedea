package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Moves most of a checkpoint's work out of the time in which batches wait. Every file that it may
 * need is linked beforehand. Afterwards, the links that it did not claim go, and its large new
 * files are written. For one thread.
 */
final class Prepared {
  final Path folder;

  private final Set<Path> unclaimed = new HashSet<>();
  private final List<Tidier.Chore> writes = new ArrayList<>();

  Prepared(List<Path> files, Path folder) throws IOException {
    this.folder = folder;
    for (Path file : files) {
      try {
        unclaimed.add(Files.createLink(folder.resolve(file.getFileName()), file));
      } catch (NoSuchFileException _) {
        // A merge has just replaced it. If it is needed after all, linking it then fails again.
      }
    }
  }

  /** Whether the link is there already. */
  boolean claim(Path link) {
    return unclaimed.remove(link);
  }

  void writeLater(Tidier.Chore write) {
    writes.add(write);
  }

  void finish() throws IOException {
    for (Path link : unclaimed) Files.delete(link);
    for (Tidier.Chore write : writes) write.run();
  }
}
