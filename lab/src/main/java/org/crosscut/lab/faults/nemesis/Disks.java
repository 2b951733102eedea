package org.crosscut.lab.faults.nemesis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.site.NodeConfig;

/** What can befall a stopped node's data folder. */
final class Disks {
  private Disks() {}

  static void copy(Path data, Path backup) throws IOException {
    Folders.delete(backup);
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(data.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  static void restore(Path data, Path backup) throws IOException {
    Folders.delete(data);
    Files.move(backup, data);
  }

  /** Inverts one byte of the log, a checkpoint or a stored clustering, and returns where. */
  static String damage(Path data, SplittableRandom random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(data)) {
      files =
          paths
              .filter(path ->
                  path.startsWith(data.resolve(NodeConfig.LOG_FOLDER))
                      || path.startsWith(data.resolve("files")))
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .sorted()
              .toList();
    }
    Path victim = files.get(random.nextInt(files.size()));
    try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      file.seek(offset);
      int old = file.read();
      file.seek(offset);
      file.write(~old);
      return "byte " + offset + " of " + victim;
    }
  }
}
