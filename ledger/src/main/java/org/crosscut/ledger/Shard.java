package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.RunPieces;
import org.crosscut.ledger.store.Sums;

/**
 * One partition of a cut, for {@link Shards} and {@link DaySums} to read. Its runs come in pieces,
 * so a reader holds a few megabytes however many pairs and days there are. It remembers some places
 * in them, and once it has been read a search fetches little more than it finds.
 *
 * <pre>
 * Request = partition:varint [layout:u64 run:varint from:varint to:varint]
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
  private static final int MARKS = 1 << 11;

  /** A larger array would be costly for a voter's collector. */
  private static final int LARGEST_PIECE = 480 << 10;

  private final ShardSource source;
  private final int partition;

  // Guarded by this.
  private long markedLayout;
  private List<RunPieces.Marks> marks = List.of();

  Shard(ShardSource source, int partition) {
    this.source = source;
    this.partition = partition;
  }

  /** The voter's side, for the sums that a store has pinned. */
  static byte[] answer(byte[] request, long layout, BinMap bins, PairStore store, long pin) {
    ByteReader in = new ByteReader(request);
    int partition = in.readVarInt();
    if (in.remaining() > 0) {
      return Envelope.seal(
          FORMAT,
          VERSION,
          in.readLong() == layout
              ? store.piece(pin, partition, in.readVarInt(), in.readVarInt(), in.readVarInt())
              : new byte[0]);
    }
    int[] lengths = store.lengths(pin, partition);
    long total = total(lengths);
    List<byte[]> parts = new ArrayList<>();
    parts.add(bins.write(new ByteWriter().writeLong(layout)).writeInts(lengths).toArray());
    for (int run = 0; run < lengths.length; run++) {
      int bytes = part(HEAD_BYTES, lengths[run], total);
      parts.add(new ByteWriter().writeVarInt(bytes).toArray());
      parts.add(store.piece(pin, partition, run, 0, bytes));
    }
    return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
  }

  private static long total(int[] lengths) {
    return Arrays.stream(lengths).asLongStream().sum();
  }

  /** A run's part of so many bytes. */
  private static int part(int bytes, int length, long total) {
    return (int) Math.min(length, Math.max(RunPieces.LEAST_BYTES, (long) bytes * length / total));
  }

  Sums sums() {
    return new Sums(this::open);
  }

  private Sums.Runs open() {
    ByteReader in = Envelope.read(FORMAT, VERSION, source.answer(number(), request().toArray()));
    long layout = in.readLong();
    BinMap bins = BinMap.read(in);
    int[] lengths = in.readInts();
    List<RunPieces.Marks> known = marks(layout, lengths);
    long total = total(lengths);
    List<RunPieces> runs = new ArrayList<>();
    for (int length : lengths) {
      int run = runs.size();
      int piece = Math.max(PIECE_BYTES / lengths.length, part(PIECE_BYTES, length, total));
      RunPieces.Fetch fetch = (from, to) -> fetch(layout, run, from, to);
      runs.add(
          new RunPieces(
              length, in.readBytes(), Math.min(piece, LARGEST_PIECE), fetch, known.get(run)));
    }
    return new Sums.Runs(runs, bins);
  }

  private synchronized List<RunPieces.Marks> marks(long layout, int[] lengths) {
    if (layout != markedLayout || marks.isEmpty()) {
      int spacing = Math.clamp(total(lengths) / MARKS, RunPieces.LEAST_BYTES, Integer.MAX_VALUE);
      marks = IntStream.of(lengths).mapToObj(bytes -> new RunPieces.Marks(bytes, spacing)).toList();
      markedLayout = layout;
    }
    return marks;
  }

  private byte[] fetch(long layout, int run, int from, int to) {
    ByteWriter asked = request().writeLong(layout).writeVarInt(run);
    byte[] reply = source.answer(number(), asked.writeVarInt(from).writeVarInt(to).toArray());
    byte[] piece = Envelope.open(FORMAT, VERSION, reply);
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
