package org.crosscut.base.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes that outlast a power cut, and folder chores.
 *
 * <p>After a sync has failed, the bytes still read back from the cache and a second sync succeeds,
 * yet they never reach the disk. So nothing here leaves such a file to be found: it must be written
 * anew.
 */
public final class Disk {
  /** The free space that a voter needs to take batches. */
  public static final long FLOOR_BYTES = 512L << 20;

  private static final int BUFFER_BYTES = 1 << 16;

  private static final int PAGE_BYTES = 4096;

  private Disk() {}

  /** Makes a file's bytes, or a folder's list of names, durable. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  /** Creates a folder and its missing parents, durably. */
  public static Path createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = createFolder(parent(folder));
      Files.createDirectories(folder);
      try {
        sync(parent);
      } catch (IOException e) {
        Files.deleteIfExists(folder);
        throw e;
      }
    }
    return folder;
  }

  /**
   * The same for a command, whose user may not be the node's: a new folder goes to its parent's
   * owner. One that cannot be handed over is not left behind, unless its parent is as open as /tmp.
   */
  public static Path createForOwner(Path folder) throws IOException {
    if (Files.isDirectory(folder)) return folder;
    Path parent = createForOwner(parent(folder));
    UserPrincipal owner = Files.getOwner(parent);
    createFolder(folder);
    try {
      if (!owner.equals(Files.getOwner(folder))) Files.setOwner(folder, owner);
    } catch (FileSystemException e) {
      if (Files.getPosixFilePermissions(parent).contains(PosixFilePermission.OTHERS_WRITE))
        return folder;
      Files.delete(folder);
      throw new IOException("%s belongs to %s: run this as that user".formatted(parent, owner), e);
    }
    return folder;
  }

  /** Takes all rights to a file or folder from everyone but its owner. */
  public static void keepPrivate(Path path) throws IOException {
    Set<PosixFilePermission> rights = Files.getPosixFilePermissions(path);
    if (rights.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(path, rights);
    }
  }

  /** Replaces a file's content, durably and all or nothing. */
  public static void write(Path file, byte[] content) throws IOException {
    Path draft = draftOf(file);
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft), BUFFER_BYTES)) {
      out.write(content);
      out.flush();
      // While it is open, the system cannot forget an error from writing it in the background.
      publish(draft, file);
    }
  }

  /**
   * Reads a file that has checksums. A page that the disk cannot read comes back as garbage, so
   * that a bad sector is mended or refused like any other damage.
   */
  public static byte[] salvage(Path file) throws IOException {
    try (SeekableByteChannel in = Files.newByteChannel(file)) {
      return salvage(in);
    }
  }

  static byte[] salvage(SeekableByteChannel in) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(in.size())];
    for (int at = 0; at < bytes.length; ) {
      try {
        int count =
            in.position(at)
                .read(ByteBuffer.wrap(bytes, at, Math.min(BUFFER_BYTES, bytes.length - at)));
        if (count < 0) return Arrays.copyOf(bytes, at);
        at += count;
      } catch (IOException unreadable) {
        if (!in.isOpen()) throw unreadable;
        int end = Math.min(bytes.length, at - at % PAGE_BYTES + PAGE_BYTES);
        Arrays.fill(bytes, at, end, (byte) '?');
        at = end;
      }
    }
    return bytes;
  }

  /** A name beside the file's, under which no content is ever trusted. */
  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /**
   * Syncs a finished file or folder, then gives it its final name, durably. A failure deletes it,
   * unless it has already taken another's place.
   */
  public static void publish(Path draft, Path target) throws IOException {
    boolean replaces = Files.exists(target);
    try {
      sync(draft);
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
      sync(parent(target));
    } catch (IOException e) {
      if (!replaces && Files.exists(target)) {
        Files.move(target, draft, StandardCopyOption.ATOMIC_MOVE);
      }
      deleteTree(draft);
      throw e;
    }
  }

  /** The children of a folder, sorted; none if it does not exist. */
  public static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)) return List.of();
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  /** Deletes a file, or a folder with all in it, if it exists. */
  public static void deleteTree(Path path) throws IOException {
    for (Path child : list(path)) deleteTree(child);
    Files.deleteIfExists(path);
  }

  /** The size of a file, or of all files under a folder. Files may vanish meanwhile. */
  public static long bytesUnder(Path path) throws IOException {
    if (!Files.isDirectory(path)) return path.toFile().length();
    long bytes = 0;
    for (Path child : list(path)) bytes += bytesUnder(child);
    return bytes;
  }

  /** The folder that holds a path. */
  public static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
