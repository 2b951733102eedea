package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.client.Folders;
import org.crosscut.cluster.LocalCluster.Lifetime;

/** A local cluster whose processes and folder go when it is closed, or on Ctrl-C. */
public final class TemporaryCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Path scratch;
  private boolean closed;

  /** Starts nothing yet. The options are those of {@link LocalCluster#at}. */
  public TemporaryCluster(String... jvmOptions) {
    try {
      scratch = Files.createTempDirectory("crosscut-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster = LocalCluster.at(scratch.resolve("cluster"), Lifetime.OWNED, jvmOptions);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "temporary-cluster"));
  }

  public LocalCluster cluster() {
    return cluster;
  }

  /** A path for the caller's own files, which go with the cluster. */
  public Path scratch(String name) {
    return scratch.resolve(name);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      cluster.close();
      Folders.delete(scratch);
    }
  }
}
