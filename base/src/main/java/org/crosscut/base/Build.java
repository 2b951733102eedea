package org.crosscut.base;

import java.io.File;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Tells builds apart, also those of one release. Two builds may compute other bits from the same
 * input, so their ranks never share a team.
 */
public final class Build {
  private static final List<File> JARS =
      Pattern.compile(File.pathSeparator)
          .splitAsStream(System.getProperty("java.class.path"))
          .map(File::new)
          .filter(file -> file.getName().startsWith("crosscut-") && file.isFile())
          .toList();

  private static final List<Long> STAMPS = stamps(JARS);

  /** The release and a digest of its classes. A node reads this as it starts. */
  public static final String RUNNING = of(JARS);

  private Build() {}

  /** Whether a process that is started from this one's jars would now be of another build. */
  public static boolean isReplaced() {
    return !stamps(JARS).equals(STAMPS) && !of(JARS).equals(RUNNING);
  }

  /** It takes the checksums that a jar lists, and so reads little, and no time of building. */
  static String of(List<File> jars) {
    long digest = 0;
    for (File jar : jars) {
      try (ZipFile zip = new ZipFile(jar)) {
        for (ZipEntry entry : Collections.list(zip.entries())) {
          if (entry.getName().endsWith(".class")) digest += entry.getCrc();
        }
      } catch (IOException e) {
        return "unreadable";
      }
    }
    return Release.VERSION + "+" + Long.toHexString(digest);
  }

  private static List<Long> stamps(List<File> jars) {
    return jars.stream().flatMap(jar -> Stream.of(jar.length(), jar.lastModified())).toList();
  }
}
