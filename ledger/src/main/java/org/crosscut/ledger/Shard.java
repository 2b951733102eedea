package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.PinnedRuns;
import org.crosscut.ledger.store.RunPieces;
import org.crosscut.ledger.store.Sums;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a cut, for {@link Shards} and {@link DaySums} to read. Its runs come in pieces,
 * so a reader holds a few megabytes however many pairs and days there are. It remembers some places
 * in them, and once it has been read a search fetches little more than it finds.
 *
 * <pre>
 * Request = partition:varint [layout:u64 (run:varint from:varint to:varint)*]
 * Head    = Envelope("crosscut.shard", 3, layout:u64 BinMap lengths:ints firstBytes:bytes*)
 * Piece   = Envelope("crosscut.shard", 3, byte*)       empty if the layout is another
 * </pre>
 *
 * <p>Each voter divides the sums into runs in its own way, which a random <em>layout</em> names. If
 * another voter takes over, a reader finds its place again by key. The map has the bins that the
 * cut sees, by {@linkplain Bins#dayOf day}.
 */
public final class Shard {
  private static final String FORMAT = "crosscut.shard";
  private static final int VERSION = 3;

  // Of all runs together.
  private static final int HEAD_BYTES = 1 << 19;
  private static final int PIECE_BYTES = 1 << 22;
  private static final int MARKS = 1 << 12;

  /** A larger array would be costly for a voter's collector. */
  static final int LARGEST_PIECE = 480 << 10;

  private static final int LEAST_SPACING = 1 << 9;
  private static final int SMALL_BYTES = 1 << 15;
  private static final int START_BYTES = 16;

  private final ShardSource source;
  private final int partition;

  /** The last that a voter has told of. */
  private volatile @Nullable Layout known;

  /** {@code starts} has each run's bytes up to its first sum, or a few more. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Layout(
      long name, BinMap bins, int[] lengths, List<byte[]> starts, List<RunPieces.Marks> marks) {}

  Shard(ShardSource source, int partition) {
    this.source = source;
    this.partition = partition;
  }

  /** The side that has the runs. */
  record Stored(long layout, BinMap bins, PinnedRuns runs) implements ShardSource {
    @Override
    public byte[] answer(int shard, byte[] request) {
      ByteReader in = new ByteReader(request);
      int partition = in.readVarInt();
      if (in.remaining() > 0) return Envelope.seal(FORMAT, VERSION, piece(shard, request));
      int[] lengths = runs.lengths(partition);
      long total = total(lengths);
      List<byte[]> parts = new ArrayList<>();
      parts.add(bins.write(new ByteWriter().writeLong(layout)).writeInts(lengths).toArray());
      for (int run = 0; run < lengths.length; run++) {
        int bytes = part(HEAD_BYTES, lengths[run], total);
        parts.add(new ByteWriter().writeVarInt(bytes).toArray());
        parts.add(runs.piece(partition, run, 0, bytes));
      }
      return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
    }

    @Override
    public byte[] piece(int shard, byte[] request) {
      ByteReader in = new ByteReader(request);
      int partition = in.readVarInt();
      List<byte[]> pieces = new ArrayList<>();
      for (long asked = in.readLong(); asked == layout && in.remaining() > 0; ) {
        pieces.add(runs.piece(partition, in.readVarInt(), in.readVarInt(), in.readVarInt()));
      }
      return pieces.size() == 1 ? pieces.getFirst() : Packed.join(pieces.toArray(byte[][]::new));
    }
  }

  static byte[] bytesOf(byte[] sealedPiece) {
    return Envelope.open(FORMAT, VERSION, sealedPiece);
  }

  private static long total(int[] lengths) {
    return Arrays.stream(lengths).asLongStream().sum();
  }

  /** A run's part of so many bytes. */
  private static int part(int bytes, int length, long total) {
    return (int) Math.min(length, Math.max(RunPieces.LEAST_BYTES, (long) bytes * length / total));
  }

  Sums sums() {
    return new Sums(this::open, 0);
  }

  /**
   * A cursor for a search, from the first bound on. It may go anywhere, but once the shard has been
   * read it fetches the keys from each bound to the next in very few calls.
   *
   * @param bounds ascending, two for each range
   */
  Sums sums(long[] bounds) {
    Layout layout = known;
    if (layout == null || bounds.length == 0) return sums();
    long leastBytes = (long) bounds.length / 2 * layout.lengths.length * LEAST_SPACING;
    if (total(layout.lengths) < Math.max(leastBytes / 2, SMALL_BYTES)) return sums();
    Stretches ahead =
        new Stretches(layout.lengths, layout.marks, bounds, asked -> fetch(layout, asked));
    Sums.Runs runs = runs(layout, layout.starts, run -> (from, to) -> ahead.bytes(run, from, to));
    AtomicBoolean isGone = new AtomicBoolean();
    return new Sums(() -> isGone.getAndSet(true) ? open() : runs, bounds[0]);
  }

  private Sums.Runs open() {
    ByteReader in = Envelope.read(FORMAT, VERSION, source.head(partition));
    long name = in.readLong();
    BinMap bins = BinMap.read(in);
    int[] lengths = in.readInts();
    List<byte[]> heads = IntStream.of(lengths).mapToObj(_ -> in.readBytes()).toList();
    Layout layout = remember(name, bins, lengths, heads);
    return runs(layout, heads, run -> (from, to) -> fetch(layout, run, from, to));
  }

  private synchronized Layout remember(long name, BinMap bins, int[] lengths, List<byte[]> heads) {
    Layout layout = known;
    if (layout == null || layout.name != name) {
      int spacing = Math.clamp(total(lengths) / MARKS, LEAST_SPACING, Integer.MAX_VALUE);
      layout =
          new Layout(
              name,
              bins,
              lengths,
              heads.stream()
                  .map(all -> Arrays.copyOf(all, Math.min(all.length, START_BYTES)))
                  .toList(),
              IntStream.of(lengths)
                  .mapToObj(bytes -> new RunPieces.Marks(bytes, spacing))
                  .toList());
      known = layout;
    }
    return layout;
  }

  private static Sums.Runs runs(
      Layout layout, List<byte[]> heads, IntFunction<RunPieces.Fetch> fetch) {
    long total = total(layout.lengths);
    List<RunPieces> runs = new ArrayList<>();
    for (int length : layout.lengths) {
      int run = runs.size();
      int piece = Math.max(PIECE_BYTES / heads.size(), part(PIECE_BYTES, length, total));
      runs.add(
          new RunPieces(
              length,
              heads.get(run),
              Math.min(piece, LARGEST_PIECE),
              fetch.apply(run),
              layout.marks.get(run)));
    }
    return new Sums.Runs(runs, layout.bins);
  }

  /** Each stretch is a run and two positions in it. Their bytes come end to end. */
  private byte[] fetch(Layout layout, int... stretches) {
    ByteWriter asked = request().writeLong(layout.name);
    for (int number : stretches) asked.writeVarInt(number);
    byte[] piece = source.piece(number(), asked.toArray());
    if (piece.length == 0) throw new RunPieces.Gone();
    return piece;
  }

  private ByteWriter request() {
    return new ByteWriter().writeVarInt(partition);
  }

  int number() {
    return partition % Snapshot.SHARDS;
  }

  /** The account at a place in this shard. */
  int account(int line) {
    return line * Snapshot.SHARDS + number();
  }
}
