package org.crosscut.site.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.base.files.Disk;

/**
 * A backup's file {@code SHA256SUMS}, as {@code sha256sum --check} reads it: for each other file a
 * line of its digest, two spaces and its path.
 */
final class Sums {
  static final String FILE = "SHA256SUMS";
  private static final Pattern LINE = Pattern.compile("([0-9a-f]{64})  (\\w[\\w./-]*)");

  private Sums() {}

  /** The digests, by path. */
  static Map<String, String> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (Files.notExists(file)) throw new IOException(folder + " is no backup: it has no " + FILE);
    Map<String, String> sums = new TreeMap<>();
    for (String text : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
      Matcher line = LINE.matcher(text);
      if (!line.matches() || text.contains("/..")) throw new IOException(file + " is damaged");
      sums.put(line.group(2), line.group(1));
    }
    return sums;
  }

  static void write(Path folder, Map<String, String> sums) throws IOException {
    StringBuilder lines = new StringBuilder();
    sums.forEach((path, digest) -> lines.append(digest).append("  ").append(path).append('\n'));
    Disk.write(folder.resolve(FILE), lines.toString().getBytes(UTF_8));
  }
}
