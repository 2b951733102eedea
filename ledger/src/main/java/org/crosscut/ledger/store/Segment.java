package org.crosscut.ledger.store;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of sums, version 1: a {@link BlockFile} with one {@link Run} for each partition.
 *
 * <p>A new segment starts as a full memtable, is sorted by the first thread that needs it, and is
 * then saved and mapped. It reads the same at each step, so a cut never waits for the disk and a
 * full disk loses nothing.
 */
final class Segment {
  static final String EXTENSION = "segment";

  private static final String FORMAT = "crosscut.segment";
  private static final int VERSION = 1;
  private static final int WRITE_BUFFER_BYTES = 1 << 18;
  private static final SecureRandom IDS = new SecureRandom();

  /** How many sums there were in all when the merging thread last found few repeats. */
  long sampledAmong;

  private final long id = IDS.nextLong();
  private final Path file;
  private final Scratch scratch;
  private @Nullable Memtable unsorted;
  private @Nullable Arena mapping;
  private boolean deleted;
  private volatile @Nullable IntFunction<byte[]> runs;
  private volatile long size;

  private Segment(Path file, Scratch scratch) {
    this.scratch = scratch;
    this.file = file;
  }

  static Segment of(Memtable rows, Scratch scratch) {
    Segment segment = new Segment(scratch.newFile(EXTENSION), scratch);
    segment.unsorted = rows;
    segment.size = rows.size();
    return segment;
  }

  /** Saves the runs, taking them one at a time. */
  static Segment write(IntFunction<byte[]> runs, Scratch scratch) throws IOException {
    Segment segment = new Segment(scratch.newFile(EXTENSION), scratch);
    segment.runs = runs;
    segment.save();
    return segment;
  }

  static Segment open(Path file, Scratch scratch) throws IOException {
    Segment segment = new Segment(file, scratch);
    segment.map();
    return segment;
  }

  static void verify(Path file) throws IOException {
    BlockFile.verify(FORMAT, VERSION, file);
  }

  /** One partition's run from each segment. */
  static List<byte[]> runs(List<Segment> segments, int partition) {
    return segments.stream().map(segment -> segment.run(partition)).toList();
  }

  /** The same, with no bytes for the segments that are known. */
  static List<SegmentRun> runs(List<Segment> segments, int partition, LongPredicate isKnown) {
    return segments.stream()
        .map(one -> new SegmentRun(one.id, isKnown.test(one.id) ? null : one.run(partition)))
        .toList();
  }

  byte[] run(int partition) {
    IntFunction<byte[]> ready = runs;
    return (ready == null ? sort() : ready).apply(partition);
  }

  /** The number of sums; until the segment is saved, of rows. */
  long size() {
    return size;
  }

  /** None until it is saved. */
  long fileBytes() {
    return file.toFile().length();
  }

  synchronized IntFunction<byte[]> sort() {
    if (unsorted != null) {
      byte[][] sorted = new byte[PairStore.PARTITIONS][];
      Arrays.setAll(sorted, unsorted::toRun);
      runs = partition -> sorted[partition];
      unsorted = null;
    }
    return requireNonNull(runs);
  }

  /** Writes the file unless that is done, and returns it. May be tried again after a failure. */
  synchronized Path save() throws IOException {
    if (mapping == null && !deleted) {
      try {
        try (OutputStream out =
            new BufferedOutputStream(new FileOutputStream(file.toFile()), WRITE_BUFFER_BYTES)) {
          BlockFile.write(FORMAT, VERSION, PairStore.PARTITIONS, sort(), out);
        }
        map();
      } catch (IOException | RuntimeException e) {
        Files.deleteIfExists(file);
        throw e;
      }
    }
    return file;
  }

  /** Frees the disk at once. A later read throws {@link IllegalStateException}. */
  synchronized void delete() throws IOException {
    if (mapping != null && !deleted) {
      mapping.close();
    }
    deleted = true;
    Files.deleteIfExists(file);
  }

  /** Reads every block, so that damage is found now and not in the middle of a round. */
  @SuppressWarnings("MustBeClosedChecker") // delete() closes the arena.
  private void map() throws IOException {
    Arena arena = Arena.ofShared();
    try {
      BlockFile blocks = BlockFile.open(FORMAT, VERSION, file, arena);
      long sums = 0;
      for (int partition = 0; partition < PairStore.PARTITIONS; partition++) {
        sums += Run.size(blocks.block(partition));
      }
      size = sums;
      runs = partition -> scratch.checked(() -> blocks.block(partition));
      mapping = arena;
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }
}
