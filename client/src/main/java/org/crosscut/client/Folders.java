package org.crosscut.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import tools.jackson.core.JacksonException;

/** The few file operations that the JDK lacks. */
public final class Folders {
  private Folders() {}

  /** Deletes a folder and all in it, if it exists. Links are deleted, not followed. */
  public static void delete(Path folder) {
    if (!Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link #writePrivate}, indented for people to read. */
  public static void writeJson(Path file, Object value) {
    writePrivate(file, Json.pretty(value).getBytes(StandardCharsets.UTF_8));
  }

  /** Replaces a file in one step. The new file has mode 0600. */
  public static void writePrivate(Path file, byte[] content) {
    try {
      Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
      Path draft = Files.createTempFile(folder, ".", ".tmp");
      Disk.publish(Files.write(draft, content), file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T readJson(Path file, Class<T> type) {
    try {
      return Json.read(Files.readAllBytes(file), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (JacksonException e) {
      throw new Failure(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }
}
