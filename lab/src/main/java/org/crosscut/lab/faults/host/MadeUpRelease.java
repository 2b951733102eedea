package org.crosscut.lab.faults.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.base.Levels;
import org.crosscut.base.Release;
import org.crosscut.cluster.LocalCluster;

/**
 * This build under the name and levels of another release, so that an upgrade can be tested with
 * one build. A node that was started with {@link #JVM_OPTION} finds those in its own folder first.
 *
 * @param steps how many releases after this one it is, or before it
 */
public record MadeUpRelease(int steps) {
  public static final String JVM_OPTION = "-Xbootclasspath/a:release";

  public String version() {
    return steps == 0 ? Release.VERSION : Release.VERSION + "+level" + level();
  }

  /** The newest that it offers. */
  public int level() {
    return Levels.OFFERED.newest() + steps;
  }

  /** The node must be stopped. */
  public void install(LocalCluster cluster, String node) {
    try {
      Path base =
          Files.createDirectories(cluster.folder().node(node).resolve("release/org/crosscut/base"));
      Files.writeString(base.resolve("version.txt"), version());
      Files.writeString(
          base.resolve("levels.txt"), Math.max(Levels.FIRST, level() - 1) + "-" + level());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
