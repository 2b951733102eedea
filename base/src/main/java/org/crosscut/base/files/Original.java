package org.crosscut.base.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.function.Function;

/**
 * A file that can be told from its copies, because it holds its own <em>place</em>: its inode and
 * time of birth. A rolled-back snapshot of the whole disk keeps the place.
 */
public final class Original {
  private Original() {}

  /** Like {@link Disk#write}, with a content that is made from the new file's place. */
  public static void write(Path file, Function<String, byte[]> content) throws IOException {
    Path draft = Disk.draftOf(file);
    Files.deleteIfExists(draft);
    try (OutputStream out = Files.newOutputStream(draft)) {
      FileTime made = Files.getLastModifiedTime(draft);
      out.write(content.apply(placeOf(draft)));
      // A system that keeps no time of birth gives this one in its place.
      Files.setLastModifiedTime(draft, made);
      Disk.publish(draft, file);
    }
  }

  /** The device is left out, since its number may change with a reboot. */
  public static String placeOf(Path file) throws IOException {
    FileTime born = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    return Files.getAttribute(file, "unix:ino") + " " + born;
  }
}
