package org.crosscut.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.SegmentFiles;
import org.slf4j.LoggerFactory;

/**
 * A cut's sums for a rank at a voter, read from that voter's files and not through its process
 * (journal/reading-the-ledger.md). After any trouble with them it calls the voters instead, as a
 * worker does. Its own then meets the same damage and has it mended, and another answers.
 *
 * <pre>
 * List = Envelope("crosscut.cut-files", 1, layout:u64 BinMap path:string*)
 * </pre>
 */
public final class CutFiles implements ShardSource, AutoCloseable {
  private static final String FORMAT = "crosscut.cut-files";

  /** Calls go to another voter while this one's disk is slow. */
  private static final Duration SLOWEST_READ = Duration.ofSeconds(10);

  private final SegmentFiles files = new SegmentFiles();
  private final ShardSource voters;
  private final AtomicReference<ShardSource> source;

  /** {@code list} is {@link Snapshot#files}, or empty at a rank that has no voter. */
  public CutFiles(byte[] list, ShardSource voters) {
    this.voters = voters;
    this.source = new AtomicReference<>(voters);
    if (list.length == 0) return;
    try {
      ByteReader in = Envelope.read(FORMAT, 1, list);
      ShardSource own = new Shard.Stored(in.readLong(), BinMap.read(in), files);
      while (in.remaining() > 0) files.open(Path.of(in.readString()));
      source.set(own);
    } catch (IOException | UncheckedIOException | FormatException e) {
      tell(e.toString());
    }
  }

  static byte[] list(long layout, BinMap bins, List<Path> segments) {
    ByteWriter out = bins.write(new ByteWriter().writeLong(layout));
    segments.forEach(file -> out.writeString(file.toAbsolutePath().toString()));
    return Envelope.seal(FORMAT, 1, out.toArray());
  }

  @Override
  public byte[] answer(int shard, byte[] request) {
    return read(from -> from.answer(shard, request));
  }

  @Override
  public byte[] piece(int shard, byte[] request) {
    return read(from -> from.piece(shard, request));
  }

  /** One at a time from files, which cost no call. */
  @Override
  public List<byte[]> heads(int first, int most) {
    return read(from -> from.heads(first, from instanceof Shard.Stored ? 1 : most));
  }

  private <T> T read(Function<ShardSource, T> reading) {
    if (source.get() instanceof Shard.Stored own) {
      long startNanos = System.nanoTime();
      try {
        T bytes = reading.apply(own);
        if (System.nanoTime() - startNanos > SLOWEST_READ.toNanos()) giveUp("the disk is slow");
        return bytes;
      } catch (UncheckedIOException | FormatException e) {
        giveUp(e.toString());
      }
    }
    return reading.apply(voters);
  }

  private void giveUp(String reason) {
    if (source.getAndSet(voters) instanceof Shard.Stored) tell(reason);
  }

  private static void tell(String reason) {
    LoggerFactory.getLogger(CutFiles.class)
        .info("this round reads the ledger through the voters: {}", reason);
  }

  @Override
  public void close() {
    source.set(voters);
    files.close();
  }
}
