package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.files.Disk;

/**
 * Numbered files in a folder of their own, which a background thread writes and deletes. They are a
 * cache: nothing is synced, and after any trouble {@link #save} fails for good.
 */
public final class Parts implements AutoCloseable {
  /** A disk that falls so far behind has better things to do. */
  private static final int MOST_WAITING = 64;

  private final Path folder;
  private final Scratch scratch;
  private final ConcurrentSkipListMap<Integer, byte[]> waiting = new ConcurrentSkipListMap<>();
  private final Tidier writer = Tidier.urgent("ledger-tail", this::save);
  private volatile boolean broken;
  private volatile int first;
  private int end;
  private int deleted;

  /** They leave the room that the ledger's {@code scratch} needs. */
  public Parts(Path folder, Scratch scratch) {
    this.folder = folder;
    this.scratch = scratch;
  }

  public static Path file(Path folder, int number) {
    return folder.resolve(number + ".part");
  }

  public Path folder() {
    return folder;
  }

  /** The next part's number. For the thread that adds. */
  public int end() {
    return end;
  }

  /** Whether all from this one on have been kept. */
  public boolean keepsFrom(int number) {
    return !broken && number >= first;
  }

  /** It never waits. */
  public void add(byte[] part) {
    if (waiting.size() >= MOST_WAITING) broken = true;
    if (!broken) waiting.put(end++, part);
    writer.wake();
  }

  public void dropBefore(int number) {
    first = Math.max(first, number);
    writer.wake();
  }

  /** Drops them all for good, without waiting. */
  public void abandon() {
    broken = true;
    writer.wake();
  }

  /** Brings the folder up to date. Any thread may ask. */
  public synchronized void save() throws IOException {
    try {
      for (Map.Entry<Integer, byte[]> next; !broken && (next = waiting.firstEntry()) != null; ) {
        if (!scratch.hasRoomFor(next.getValue().length)) throw new IOException("the disk is full");
        Files.write(file(Files.createDirectories(folder), next.getKey()), next.getValue());
        waiting.remove(next.getKey());
      }
      for (; deleted < first; deleted++) Files.deleteIfExists(file(folder, deleted));
    } catch (IOException e) {
      broken = true;
      throw e;
    } finally {
      if (broken) {
        waiting.clear();
        Disk.deleteTree(folder);
      }
    }
  }

  @Override
  public void close() {
    abandon();
    writer.close();
  }
}
