package org.crosscut.client.input;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.client.Failure;

/** An INPUT that can be read only once. It is kept in a file, since all is checked first. */
public final class Piped {
  private Piped() {}

  /** For "-" or a pipe, a private copy that lasts as long as the process. Otherwise the path. */
  public static Path kept(Path input) {
    boolean standard = input.toString().equals("-");
    if (!standard
        && (!Files.exists(input) || Files.isDirectory(input) || Files.isRegularFile(input))) {
      return input;
    }
    try (InputStream bytes = standard ? System.in : new FileInputStream(input.toFile())) {
      Path folder = Files.createTempDirectory("crosscut-");
      Path copy = folder.resolve("stdin");
      folder.toFile().deleteOnExit();
      copy.toFile().deleteOnExit();
      Files.copy(bytes, copy);
      return copy;
    } catch (IOException e) {
      throw new Failure(
          "cannot keep a copy of the input in %s (%s). Nothing was sent. TMPDIR names another folder."
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }
}
