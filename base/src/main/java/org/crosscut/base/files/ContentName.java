package org.crosscut.base.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.crosscut.base.codec.Sha256;

/** Names content by its SHA-256, in lower-case hexadecimal, so that a name checks its file. */
public final class ContentName {
  private static final Pattern FORM = Pattern.compile("[0-9a-f]{64}");

  private ContentName() {}

  public static String of(byte[] content) {
    return Sha256.hexOf(content);
  }

  public static String of(Path file) throws IOException {
    Sha256 digest = new Sha256();
    byte[] buffer = new byte[1 << 16];
    try (InputStream in = Files.newInputStream(file)) {
      for (int count; (count = in.read(buffer)) >= 0; ) digest.add(buffer, count);
    }
    return digest.hex();
  }

  /** Whether the file can be read and has the named content. */
  public static boolean matches(Path file, String name) {
    try {
      return of(file).equals(name);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Returns the name if it is well formed, and so safe to use as a path. */
  public static String check(String name) {
    if (!FORM.matcher(name).matches()) {
      throw new IllegalArgumentException("expected 64 hexadecimal digits, found '" + name + "'");
    }
    return name;
  }
}
