package org.crosscut.base;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Which release of Crosscut this is. */
public final class Release {
  /** Such as {@code 0.3.0}. The build copies it from the root pom. */
  public static final String VERSION = read("version.txt");

  private Release() {}

  static String read(String resource) {
    try (InputStream file = requireNonNull(Release.class.getResourceAsStream(resource))) {
      return new String(file.readAllBytes(), US_ASCII).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
