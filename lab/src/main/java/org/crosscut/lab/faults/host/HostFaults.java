package org.crosscut.lab.faults.host;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.crosscut.cluster.Link;

/**
 * The disks, clocks and connections of a local cluster whose nodes were started with {@link
 * #jvmOption}. A setting takes effect at once, and outlasts the node's restarts.
 */
public final class HostFaults {
  /** How a node's disk behaves. */
  public enum Disk {
    SOUND(Hooks.SOUND),
    /** Every sync waits until the disk is set otherwise. */
    HUNG(Hooks.HUNG),
    /** Every sync fails. What it should have written still reads back, until {@link #remount}. */
    FAILING(Hooks.FAILING),
    /** It reports no free space. */
    FULL(Hooks.FULL),
    /** Every sync takes a tenth of a second longer. */
    SLOW(Hooks.SLOW);

    private final long code;

    Disk(long code) {
      this.code = code;
    }
  }

  private static final String JAR = "agent.jar";

  private final Path folder;

  /** The folder must be on the same file system as the nodes' data. */
  public HostFaults(Path folder) {
    this.folder = folder.toAbsolutePath();
    try {
      writeAgent(Files.createDirectories(this.folder).resolve(JAR));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String jvmOption() {
    return "-javaagent:" + folder.resolve(JAR) + "=" + folder;
  }

  public void setDisk(String node, Disk disk) {
    setFolder(node, "", disk);
  }

  /** The same for the syncs under one child of the node's data folder alone; "" for all. */
  public void setFolder(String node, String child, Disk disk) {
    set(node, Hooks.DISK_AT, Hooks.SOUND);
    set(node, Hooks.FOLDER_AT, child.hashCode());
    set(node, Hooks.DISK_AT, disk.code);
  }

  /** Puts the node's time of day this far ahead of the true one; zero puts it right. */
  public void setClock(String node, Duration ahead) {
    set(node, Hooks.CLOCK_AT, ahead.toMillis());
  }

  /** Has so much time pass in all, by the node's date and by its ledger, and by no timeout. */
  public void setSkipped(String node, Duration skipped) {
    set(node, Hooks.SKIPPED_AT, skipped.toMillis());
  }

  /** Denies the node this share of the threads that it starts. */
  public void denyThreads(String node, int percent) {
    set(node, Hooks.DENIED_AT, percent);
  }

  /** Holds back all that the node writes to connections that it opens to a port; 0 for none. */
  public void cutFromPort(String node, int port) {
    set(node, Hooks.CUT_PORT_AT, port);
  }

  /**
   * Holds back, or lets go, all that one site sends to another. Sites are numbered, the hub last.
   */
  public void setStalled(int from, int to, boolean stalled) {
    switches(Link.NAME).put(Hooks.stallAt(from, to), (byte) (stalled ? 1 : 0));
  }

  /**
   * Has the node's ranks wait as they begin a stage or span of a round, or send on a topic, until
   * another is named, or "".
   */
  public void holdAtStage(String node, String stage) {
    set(node, Hooks.STAGE_AT, stage.hashCode());
    set(node, Hooks.HELD_AT, 0);
  }

  public boolean isHeldAt(String node, String stage) {
    return switches(node).getLong(Hooks.HELD_AT) == stage.hashCode();
  }

  /** Forgets a stopped node's page cache: the bytes of each sync that failed turn to zeros. */
  public void remount(String node) {
    try (DirectoryStream<Path> links = Files.newDirectoryStream(folder.resolve(node), "*-*-*")) {
      for (Path link : links) {
        String[] range = String.valueOf(link.getFileName()).split("-", 3);
        try (RandomAccessFile file = new RandomAccessFile(link.toFile(), "rw")) {
          long from = Long.parseLong(range[0]);
          long to = Math.min(Long.parseLong(range[1]), file.length());
          file.seek(from);
          file.write(new byte[Math.toIntExact(Math.max(0, to - from))]);
        }
        Files.delete(link);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void set(String node, int at, long value) {
    switches(node).putLong(at, value);
  }

  private ByteBuffer switches(String node) {
    try {
      return Hooks.switchesIn(folder.resolve(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeAgent(Path jar) throws IOException {
    Manifest manifest = new Manifest();
    Attributes main = manifest.getMainAttributes();
    main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    main.putValue("Premain-Class", FaultAgent.class.getName());
    main.putValue("Boot-Class-Path", JAR);
    main.putValue("Can-Retransform-Classes", "true");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
      for (Class<?> part : List.of(FaultAgent.class, Hooks.class)) {
        String name = part.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (InputStream bytes = Objects.requireNonNull(part.getResourceAsStream("/" + name))) {
          bytes.transferTo(out);
        }
      }
    }
  }
}
