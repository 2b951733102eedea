package org.crosscut.net.raft;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.Storage.Write;
import org.jspecify.annotations.Nullable;

/** Writes and reads the {@link Segment}s of a log that {@link LogFiles} has repaired. */
final class LogWriter implements Closeable {
  private static final long MOST_SEGMENT_BYTES = 8 << 20;

  /** A sync within a file's length need not write its metadata. */
  private static final int GROWTH_BYTES = 64 << 10;

  /** A stream of small entries grows it by more, so that far fewer than one sync in 100 is slow. */
  private static final int MOST_GROWTH_BYTES = 1 << 20;

  private static final int BUFFER_BYTES = 256 << 10;

  private final Path folder;
  private final long segmentBytes;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

  /** By first index. Readers take no lock, since a sync may hang under it. */
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  private @Nullable FileChannel open;
  private long lastIndex;
  private long writtenBytes;
  private long syncedBytes;
  private long fileBytes;
  private boolean unsynced;

  LogWriter(LogConfig config) throws IOException {
    folder = LogFiles.folderOf(config);
    // Under load only whole segments are purged.
    segmentBytes = Math.clamp(config.checkpointBytes() / 4, 4096, MOST_SEGMENT_BYTES);
    LogFiles.segments(folder).forEach(segment -> segments.put(segment.first(), segment));
  }

  /** All of them are durable when it returns. After a failure it must not be used again. */
  synchronized void write(List<Write> writes) throws IOException {
    for (Write write : writes) {
      switch (write) {
        case Storage.Add(Entry entry) -> add(entry);
        case Storage.Truncate(long index) -> truncate(index);
        case Storage.Purge(long index) -> purge(index);
        case Storage.SaveTerm(long term) -> LogFiles.saveTerm(folder, term);
      }
    }
    sync();
    // What goes into a file that has lost its name is gone with the process.
    if (open != null) demand(newest());
  }

  /** Throws if a segment has been deleted. */
  synchronized void check() throws IOException {
    for (Segment segment : segments.values()) demand(segment);
  }

  /** Intact entries from that index on, out of one segment. */
  List<Entry> read(long firstIndex, long lastWanted, int enoughBytes) throws IOException {
    while (true) {
      Map.Entry<Long, Segment> holder = segments.floorEntry(firstIndex);
      if (holder == null) return List.of();
      try {
        return holder.getValue().read(firstIndex, lastWanted, enoughBytes);
      } catch (NoSuchFileException moved) {
        synchronized (this) {
          if (holder.equals(segments.floorEntry(firstIndex))) throw moved;
        }
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (FileChannel channel = open) {
      open = null;
      if (channel != null) channel.truncate(writtenBytes);
    }
  }

  private void add(Entry entry) throws IOException {
    if (open != null && writtenBytes + entry.costBytes() > segmentBytes) finishSegment();
    if (open == null) beginSegment(entry.index());
    for (byte[] piece : EntryFormat.frame(entry)) put(piece);
    lastIndex = entry.index();
  }

  private void beginSegment(long firstIndex) throws IOException {
    Segment segment = Segment.open(folder, firstIndex);
    open = FileChannel.open(segment.file(), CREATE_NEW, WRITE);
    segments.put(firstIndex, segment);
    writtenBytes = 0;
    syncedBytes = 0;
    fileBytes = 0;
    put(Segment.header());
    Disk.sync(folder);
  }

  /** A segment is synced before its name tells its last index, so a closed one is never torn. */
  private void finishSegment() throws IOException {
    drain();
    Objects.requireNonNull(open).truncate(writtenBytes);
    fileBytes = writtenBytes;
    open.force(true);
    unsynced = false;
    close();
    Segment finished = newest().closedAt(lastIndex);
    Files.move(newest().file(), finished.file(), StandardCopyOption.ATOMIC_MOVE);
    segments.put(finished.first(), finished);
  }

  /** Last first, and each step durably, so that a crash leaves a log with no gap. */
  private void truncate(long index) throws IOException {
    if (open != null) finishSegment();
    while (!segments.isEmpty() && newest().first() >= index) {
      delete(newest());
      Disk.sync(folder);
    }
    if (segments.isEmpty() || newest().namedLast() < index) return;
    Segment shorter = LogFiles.keepOnly(newest().upTo(index - 1));
    segments.put(shorter.first(), shorter);
    Disk.sync(folder);
  }

  private void purge(long index) throws IOException {
    if (open != null && lastIndex <= index) finishSegment();
    for (Segment segment : segments.values()) {
      if (segment.namedLast() <= index) delete(segment);
    }
  }

  private void delete(Segment segment) throws IOException {
    segments.remove(segment.first());
    Files.deleteIfExists(segment.file());
  }

  private void put(byte[] bytes) throws IOException {
    for (int at = 0; at < bytes.length; ) {
      if (!buffer.hasRemaining()) drain();
      int count = Math.min(buffer.remaining(), bytes.length - at);
      buffer.put(bytes, at, count);
      at += count;
    }
    writtenBytes += bytes.length;
    unsynced = true;
  }

  private void drain() throws IOException {
    for (buffer.flip(); buffer.hasRemaining(); ) Objects.requireNonNull(open).write(buffer);
    buffer.clear();
  }

  private void sync() throws IOException {
    FileChannel channel = open;
    if (channel == null || !unsynced) return;
    drain();
    if (writtenBytes > fileBytes) {
      boolean isSmall = writtenBytes - syncedBytes < GROWTH_BYTES;
      long spareBytes = isSmall ? Math.min(fileBytes, MOST_GROWTH_BYTES) : 0;
      fileBytes = Math.ceilDiv(writtenBytes + spareBytes, GROWTH_BYTES) * GROWTH_BYTES;
      ByteBuffer zeros = ByteBuffer.allocate(Math.toIntExact(fileBytes - writtenBytes));
      while (zeros.hasRemaining()) channel.write(zeros, writtenBytes + zeros.position());
    }
    channel.force(false);
    syncedBytes = writtenBytes;
    unsynced = false;
  }

  private Segment newest() {
    return Objects.requireNonNull(segments.lastEntry()).getValue();
  }

  private static void demand(Segment segment) throws IOException {
    if (Files.notExists(segment.file())) throw new NoSuchFileException(segment.file().toString());
  }
}
