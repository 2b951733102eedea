package org.crosscut.ledger.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@linkplain PairStore#files files of a pin}, in another process than their store's. They stay
 * readable when the store deletes them. Reading throws {@link UncheckedIOException} or {@link
 * org.crosscut.base.codec.FormatException}, and tells the store nothing.
 */
public final class SegmentFiles implements PinnedRuns, AutoCloseable {
  private final List<FileChannel> channels = new ArrayList<>();
  private final List<BlockFile> segments = new ArrayList<>();

  /** Adds the next, before any is read. */
  public void open(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file);
    channels.add(channel);
    segments.add(
        new BlockFile(
            Segment.FORMAT, Segment.VERSION, new FileBytes.Read(channel, channel.size())));
  }

  @Override
  public int[] lengths(int partition) {
    return segments.stream().mapToInt(segment -> segment.length(partition)).toArray();
  }

  @Override
  public byte[] piece(int partition, int run, int from, int to) {
    return segments.get(run).part(partition, from, to);
  }

  @Override
  public void close() {
    channels.forEach(channel -> Tidier.attempt("close a segment", channel::close));
  }
}
