package org.crosscut.client.ingest;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A digest of each whole row of a file, in a temporary file. Banks keep only a few of them, the
 * file's <em>landmarks</em>, which every row of a later file is compared with.
 */
final class RowDigests implements AutoCloseable {
  private static final int LANDMARKS_AT_AN_END = 3;
  private static final int LANDMARKS_BETWEEN = 42;

  /** One dated row alone may be a payment made twice in a day. */
  private static final int DATED_ROWS_THAT_SHOW = 2;

  private static final int UNDATED_ROWS_THAT_SHOW = 3;

  /** More undated landmarks than one in this many are too many to be payments that recur. */
  private static final int LANDMARKS_THAT_RECUR = 3;

  private final FileChannel file = Spool.namelessFile();
  private final ByteBuffer pending = ByteBuffer.allocate(1 << 16).order(ByteOrder.nativeOrder());

  void add(long wholeRow) {
    if (!pending.putLong(wholeRow).hasRemaining()) {
      flush();
    }
  }

  List<Long> landmarks() {
    return read(rows ->
        LongStream.of(places(count(rows)))
            .mapToObj(place -> rows.getAtIndex(JAVA_LONG, place))
            .toList());
  }

  /**
   * Which of these files this one shares rows with. Dated rows count wherever they are. Others may
   * be payments that recur, and count only if they are many, or if the files agree wherever they
   * would overlap.
   */
  Set<KnownFile> overlapping(Collection<KnownFile> others) {
    LongSet sought = new LongOpenHashSet();
    others.forEach(other -> sought.addAll(other.landmarks()));
    return sought.isEmpty() ? Set.of() : read(rows -> overlapping(rows, sought, others));
  }

  private static Set<KnownFile> overlapping(
      MemorySegment rows, LongSet sought, Collection<KnownFile> others) {
    Map<Long, Long> firstSeen = new HashMap<>();
    Map<Long, Long> lastSeen = new HashMap<>();
    for (long place = 0, count = count(rows); place < count; place++) {
      long row = rows.getAtIndex(JAVA_LONG, place);
      if (sought.contains(row)) {
        firstSeen.putIfAbsent(row, place);
        lastSeen.put(row, place);
      }
    }
    Set<KnownFile> found = new HashSet<>();
    for (KnownFile other : others) {
      long seen = other.landmarks().stream().distinct().filter(firstSeen::containsKey).count();
      int many = Math.max(UNDATED_ROWS_THAT_SHOW, other.landmarks().size() / LANDMARKS_THAT_RECUR);
      if (other.dated()
          ? seen >= DATED_ROWS_THAT_SHOW
          : seen >= many || linesUp(rows, other, firstSeen) || linesUp(rows, other, lastSeen)) {
        found.add(other);
      }
    }
    return found;
  }

  /** Tries each shift of the other file that puts one of its landmarks where that was seen. */
  private static boolean linesUp(MemorySegment rows, KnownFile other, Map<Long, Long> seenAt) {
    long[] places = places(other.rows());
    return IntStream.range(0, places.length)
        .anyMatch(each -> {
          Long seen = seenAt.get(other.landmarks().get(each));
          return seen != null && agree(rows, other.landmarks(), places, seen - places[each]);
        });
  }

  private static boolean agree(MemorySegment rows, List<Long> marks, long[] places, long shift) {
    LongSet agreed = new LongOpenHashSet();
    for (int each = 0; each < places.length; each++) {
      long place = places[each] + shift;
      if (place >= 0 && place < count(rows)) {
        long row = rows.getAtIndex(JAVA_LONG, place);
        if (row != marks.get(each)) {
          return false;
        }
        agreed.add(row);
      }
    }
    return agreed.size() >= UNDATED_ROWS_THAT_SHOW;
  }

  /** Where a file has its landmarks, from 0. Banks store them, so this must never change. */
  private static long[] places(long rows) {
    return LongStream.concat(
            LongStream.range(0, LANDMARKS_AT_AN_END).flatMap(n -> LongStream.of(n, rows - 1 - n)),
            LongStream.rangeClosed(1, LANDMARKS_BETWEEN)
                .map(n -> n * rows / (LANDMARKS_BETWEEN + 1)))
        .filter(place -> place >= 0 && place < rows)
        .distinct()
        .sorted()
        .toArray();
  }

  private static long count(MemorySegment rows) {
    return rows.byteSize() / Long.BYTES;
  }

  private <T> T read(Function<MemorySegment, T> reader) {
    flush();
    try (Arena arena = Arena.ofConfined()) {
      return reader.apply(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flush() {
    Spool.append(file, pending.flip());
    pending.clear();
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
