package org.crosscut.ledger.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of sums, version 2: a {@link BlockFile} with one {@link Run} for each partition,
 * and then a summary, which is all that opening it reads.
 *
 * <pre>
 * Summary = sums:varint (binGap:varint)*        the bins that it may hold, ascending from 0
 * </pre>
 *
 * <p>A new segment starts as a full memtable, is sorted by the first thread that needs it, and is
 * then saved and mapped. It reads the same at each step, so a cut never waits for the disk and a
 * full disk loses nothing.
 */
final class Segment {
  static final String EXTENSION = "segment";

  static final String FORMAT = "crosscut.segment";
  static final int VERSION = 2;

  /** Between the marks of a run that is searched, each of which costs 16 bytes of heap. */
  private static final int SEARCHED_BYTES = 1 << 15;

  /** How many sums there were in all when the merging thread last found few repeats. */
  volatile long sampledAmong;

  private final Map<Integer, RunPieces.Marks> marks = new ConcurrentHashMap<>();
  private final Path file;
  private final Scratch scratch;
  private @Nullable Memtable unsorted;
  private @Nullable Arena mapping;
  private boolean closed;
  private volatile BitSet bins;
  private volatile @Nullable IntFunction<byte[]> runs;
  private volatile @Nullable BlockFile saved;
  private volatile long size;

  private Segment(Path file, BitSet bins, Scratch scratch) {
    this.scratch = scratch;
    this.bins = bins;
    this.file = file;
  }

  static Segment of(Memtable rows, Scratch scratch) {
    Segment segment = new Segment(scratch.newFile(EXTENSION), rows.bins(), scratch);
    segment.unsorted = rows;
    segment.size = rows.size();
    return segment;
  }

  /** Saves the runs, taking them one at a time. */
  static Segment write(IntFunction<byte[]> runs, BitSet bins, Scratch scratch) throws IOException {
    Segment segment = new Segment(scratch.newFile(EXTENSION), bins, scratch);
    segment.runs = runs;
    segment.save();
    return segment;
  }

  static Segment open(Path file, Scratch scratch) throws IOException {
    Segment segment = new Segment(file, new BitSet(), scratch);
    segment.mapping = MappedFile.open(segment::map);
    return segment;
  }

  /** One partition's run from each segment. */
  static List<byte[]> runs(List<Segment> segments, int partition) {
    return segments.stream().map(segment -> segment.run(partition)).toList();
  }

  byte[] run(int partition) {
    IntFunction<byte[]> ready = runs;
    return (ready == null ? sort() : ready).apply(partition);
  }

  int length(int partition) {
    BlockFile blocks = saved;
    return blocks == null ? run(partition).length : blocks.length(partition);
  }

  byte[] piece(int partition, int from, int to) {
    BlockFile blocks = saved;
    return blocks == null
        ? Arrays.copyOfRange(run(partition), from, to)
        : scratch.checked(() -> blocks.part(partition, from, to));
  }

  /** For searches, which share its marks. */
  RunPieces pieces(int partition) {
    int length = length(partition);
    return new RunPieces(
        length,
        piece(partition, 0, Math.min(length, RunPieces.LEAST_BYTES)),
        SEARCHED_BYTES,
        (from, to) -> piece(partition, from, to),
        length < SEARCHED_BYTES
            ? new RunPieces.Marks(length, SEARCHED_BYTES)
            : marks.computeIfAbsent(partition, _ -> new RunPieces.Marks(length, SEARCHED_BYTES)));
  }

  /** The number of sums; until the segment is saved, of rows. */
  long size() {
    return size;
  }

  /** Not to be changed. */
  BitSet bins() {
    return bins;
  }

  /** None until it is saved. */
  long fileBytes() {
    return file.toFile().length();
  }

  synchronized IntFunction<byte[]> sort() {
    if (unsorted != null) {
      byte[][] sorted = unsorted.toRuns();
      runs = partition -> sorted[partition];
      unsorted = null;
    }
    return requireNonNull(runs);
  }

  /** Writes the file unless that is done, and returns it. May be tried again after a failure. */
  synchronized Path save() throws IOException {
    if (mapping == null && !closed) {
      IntFunction<byte[]> source = sort();
      long[] sums = {0};
      IntFunction<byte[]> blocks =
          number -> {
            if (number == PairStore.PARTITIONS) {
              return summary(sums[0]);
            }
            byte[] run = source.apply(number);
            sums[0] += Run.sums(run);
            return run;
          };
      MappedFile.write(
          file, out -> BlockFile.write(FORMAT, VERSION, PairStore.PARTITIONS + 1, blocks, out));
      mapping = MappedFile.open(this::map);
    }
    return file;
  }

  /** Keeps the file. A later read throws {@link IllegalStateException}. */
  synchronized void close() {
    if (mapping != null && !closed) {
      mapping.close();
    }
    closed = true;
  }

  /** Closes it, and frees the disk at once. */
  void delete() throws IOException {
    close();
    Files.deleteIfExists(file);
  }

  private byte[] summary(long sums) {
    ByteWriter out = new ByteWriter().writeVarLong(sums);
    int before = 0;
    for (int bin : bins.stream().toArray()) {
      out.writeVarInt(bin - before);
      before = bin;
    }
    return out.toArray();
  }

  private Arena map(Arena arena) throws IOException {
    BlockFile blocks = BlockFile.open(FORMAT, VERSION, file, arena);
    ByteReader summary = new ByteReader(blocks.block(PairStore.PARTITIONS));
    size = summary.readVarLong();
    BitSet held = new BitSet();
    for (int bin = 0; summary.remaining() > 0; ) {
      bin += summary.readVarInt();
      held.set(bin);
    }
    bins = held;
    saved = blocks;
    runs = partition -> scratch.checked(() -> blocks.block(partition));
    return arena;
  }
}
