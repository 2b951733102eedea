package org.crosscut.net.mesh;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bsp.Wires;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one seat has sent, by receiver. The bodies are in a file that has no name and is never
 * synced: it is of use only while this process lives, and goes with it.
 *
 * <p>A disk without room costs only the chance to send a message a second time.
 */
final class SentLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SentLog.class);

  /** The JDK copies each read and write through native memory of its size. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final long BYTES_BETWEEN_DISK_CHECKS = 32 << 20;

  private static final long BYTES_WORTH_REWINDING = 8 << 20;

  /** One message. */
  record Entry(Label label, Body body) {}

  /** A body that went to several ranks in a row, as in a broadcast, is kept once. */
  static final class Body {
    private final WeakReference<byte[]> cached;
    private final int length;
    private final long checksum;
    private long offset = -1;

    /**
     * Only a body that is not on the disk is held, and only until each receiver has been sent it.
     */
    private byte @Nullable [] held;

    private int unsent;

    private Body(byte[] bytes) {
      cached = new WeakReference<>(bytes);
      length = bytes.length;
      checksum = Label.checksum(bytes);
    }
  }

  private final int rank;
  private final Path folder;
  private final long floorBytes;
  private final boolean replays;
  private final List<List<Entry>> byReceiver;
  private final List<Integer> arrivals;

  /** Apart from the lists' own lock, so that a slow disk does not hold up a report. */
  private final Object disk = new Object();

  private volatile @Nullable Long writingSinceNanos;
  private @Nullable RandomAccessFile file;
  private @Nullable Body last;
  private volatile long fileBytes;
  private long checkedUpToBytes;
  private boolean writable = true;

  /** Writes nothing while the folder's disk has less than {@code floorBytes} free. */
  SentLog(int rank, int ranks, Path folder, long floorBytes, boolean replays) {
    this.replays = replays;
    this.rank = rank;
    this.folder = folder;
    this.floorBytes = floorBytes;
    this.byReceiver = Stream.<List<Entry>>generate(ArrayList::new).limit(ranks).toList();
    this.arrivals = new ArrayList<>(Collections.nCopies(ranks, 0));
  }

  void append(int to, Wires.Message message) {
    byte[] bytes = message.body();
    synchronized (disk) {
      Body body = last != null && last.cached.refersTo(bytes) ? last : store(bytes);
      last = body;
      if (body.offset < 0) {
        body.held = bytes;
        body.unsent++;
      }
      synchronized (this) {
        Label label = newest(to).next(rank, to, message.step(), body.checksum);
        byReceiver.get(to).add(new Entry(label, body));
      }
    }
  }

  boolean isWorthRewinding() {
    return !replays && fileBytes >= BYTES_WORTH_REWINDING;
  }

  /** Notes how many messages a rank has, and writes from the file's start again if all have all. */
  void rewind(int to, int arrived) {
    synchronized (disk) {
      arrivals.set(to, arrived);
      if (!arrivals.equals(counts())) return;
      fileBytes = 0;
      last = null;
    }
  }

  /** The message with this number, if it has been sent. */
  synchronized @Nullable Entry entry(int to, int number) {
    return number < byReceiver.get(to).size() ? byReceiver.get(to).get(number) : null;
  }

  byte[] read(Body body) throws IOException {
    byte[] bytes = body.offset >= 0 ? body.cached.get() : null;
    if (bytes != null) return bytes;
    synchronized (disk) {
      return recover(body);
    }
  }

  /** How long the write that is under way has taken, which shows a disk that hangs. */
  long writingMillis() {
    Long sinceNanos = writingSinceNanos;
    return sinceNanos == null ? 0 : (System.nanoTime() - sinceNanos) / 1_000_000;
  }

  private byte[] recover(Body body) throws IOException {
    byte[] bytes = body.held != null ? body.held : body.cached.get();
    if (body.held != null && --body.unsent == 0) body.held = null;
    if (bytes != null) return bytes;
    if (file == null || body.offset < 0) throw new IOException("its disk had no room for a log");
    bytes = new byte[body.length];
    file.seek(body.offset);
    for (long at = 0; at < bytes.length; at += CHUNK_BYTES) {
      file.readFully(bytes, (int) at, (int) Math.min(CHUNK_BYTES, bytes.length - at));
    }
    if (Label.checksum(bytes) != body.checksum) throw new IOException("its log is damaged");
    return bytes;
  }

  synchronized List<Integer> counts() {
    return byReceiver.stream().map(List::size).toList();
  }

  /** The sum of the streams' hashes. */
  synchronized long hash() {
    long sum = 0;
    for (int to = 0; to < byReceiver.size(); to++) sum += newest(to).after();
    return sum;
  }

  private Label newest(int to) {
    return byReceiver.get(to).isEmpty() ? Label.START : byReceiver.get(to).getLast().label;
  }

  private Body store(byte[] bytes) {
    Body body = new Body(bytes);
    writingSinceNanos = System.nanoTime();
    try {
      if (writable) body.offset = write(bytes);
    } catch (IOException e) {
      writable = false;
      LOG.warn("rank {} goes on without a log, so no rank can be replayed: {}", rank, e.toString());
    } finally {
      writingSinceNanos = null;
    }
    return body;
  }

  private long write(byte[] bytes) throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(Files.createDirectories(folder), "sent", null);
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    if (fileBytes + bytes.length > checkedUpToBytes) {
      checkedUpToBytes = fileBytes + bytes.length + BYTES_BETWEEN_DISK_CHECKS;
      if (folder.toFile().getUsableSpace() - (checkedUpToBytes - fileBytes) < floorBytes) {
        throw new IOException("the disk is nearly full");
      }
    }
    long offset = fileBytes;
    file.seek(offset);
    for (long at = 0; at < bytes.length; at += CHUNK_BYTES) {
      file.write(bytes, (int) at, (int) Math.min(CHUNK_BYTES, bytes.length - at));
    }
    fileBytes = offset + bytes.length;
    return offset;
  }

  @Override
  public void close() {
    synchronized (disk) {
      writable = false;
      try {
        if (file != null) file.close();
      } catch (IOException e) {
        LOG.debug("closing rank {}'s log", rank, e);
      }
    }
  }
}
