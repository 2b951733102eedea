package org.crosscut.net.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Names content by its SHA-256, in lower-case hexadecimal, so that a name checks its file. */
public final class ContentName {
  private static final Pattern FORM = Pattern.compile("[0-9a-f]{64}");

  private ContentName() {}

  public static String of(byte[] content) {
    return HexFormat.of().formatHex(sha256().digest(content));
  }

  public static String of(Path file) throws IOException {
    MessageDigest digest = sha256();
    byte[] buffer = new byte[1 << 16];
    try (InputStream in = Files.newInputStream(file)) {
      for (int count; (count = in.read(buffer)) >= 0; ) digest.update(buffer, 0, count);
    }
    return HexFormat.of().formatHex(digest.digest());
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

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
