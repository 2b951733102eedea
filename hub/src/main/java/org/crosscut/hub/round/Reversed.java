package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Column;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;

/**
 * Each {@link Uploaded} edge as its other end sees it, on that end's rank. Only these cross between
 * ranks, at about five bytes each, and they are kept as they came. They cross in {@link Waves},
 * while the uploads arrive.
 *
 * <p>A rank's rows are cut into <em>buckets</em>, which are sorted in cache. A <em>batch</em> has
 * the edges that a range of rows has listed, by bucket and then by that row, their <em>source</em>.
 *
 * <p>Pairs that come early cross with codes of zero. A second series of waves brings their codes,
 * in the same order, and the batches of the pairs that were added since.
 *
 * <pre>
 * Codes   = (firstSource:varint codes:Column)*
 * Message = Batch*
 * Batch   = firstSource:varint starts:Narrow sourceGaps:Column ends:Column
 * end     = entryCode:12 rowInBucket:bucketBits
 * </pre>
 */
final class Reversed {
  private static final int MOST_BUCKET_BITS = 16;

  /** Buckets grow once there would be more, so that a batch has enough for each. */
  private static final int USUAL_BUCKETS = 1 << 10;

  private static final int BUCKETS_A_BATCH = 4;
  private static final int IDS_A_TASK = 1 << 21;

  /** In a wave: enough for a voter's threads. */
  private static final int BATCHES_OF_A_STREAM = 8;

  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(int firstSource, int[] starts, Column gaps, Column ends) {
    int size() {
      return starts[starts.length - 1];
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter().writeVarInt(firstSource).writeBytes(Narrow.of(starts));
      return size() == 0 ? new byte[0] : ends.writeTo(gaps.writeTo(out)).toArray();
    }

    static Batch read(ByteReader in) {
      return new Batch(
          in.readVarInt(), Narrow.ints(in.readBytes()), Column.read(in), Column.read(in));
    }

    /** Turns the gaps of one bucket into sources. */
    void addUp(int[] values, int from, int to) {
      for (int i = from, source = firstSource; i < to; i++) {
        source += values[i];
        values[i] = source;
      }
    }
  }

  private record Codes(int firstSource, Column codes) {
    byte[] encode() {
      return codes.count() == 0
          ? new byte[0]
          : codes.writeTo(new ByteWriter().writeVarInt(firstSource)).toArray();
    }

    static Codes read(ByteReader in) {
      return new Codes(in.readVarInt(), Column.read(in));
    }
  }

  /**
   * One range's batch for each rank.
   *
   * @param starts by bucket of any rank, in {@code rows}
   * @param rows each edge's in its bucket
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Dealt(List<Batch> byRank, int[] starts, char[] rows) {}

  /** One thread's copy of some reversed edges. */
  static final class Edges {
    final Listed.Edges listed = new Listed.Edges();
    int size;
    int[] source = new int[0];
    int[] end = new int[0];
    private int[] ofBatch = new int[0];

    private void makeRoom(int edges) {
      size = edges;
      source = IntArrays.grow(source, edges, 0);
      end = IntArrays.grow(end, edges, 0);
    }
  }

  private final Team team;
  private final Tiling tiling;
  private final Owners owners;
  private final int bucketBits;

  /** By rank. */
  private final Partition buckets;

  /** By rank, what makes an id its bucket's number above its row there, unsigned. */
  private final int[] shift;

  private final Distinct neighbours;
  private final Pool<Edges> scratch = new Pool<>(Edges::new);

  /** Those for this rank, by source. */
  private final List<Batch> batches = new ArrayList<>();

  /** Collective. */
  Reversed(Team team, Tiling tiling, Uploaded uploaded) {

    Partition ids = tiling.vertices();
    this.team = team;
    this.tiling = tiling;
    this.owners = new Owners(ids);
    this.bucketBits =
        Math.clamp(
            Integer.SIZE - Integer.numberOfLeadingZeros(ids.total() / USUAL_BUCKETS),
            Integer.numberOfTrailingZeros(Graph.PAGE_ROWS),
            MOST_BUCKET_BITS);
    int[] counts = new int[team.size()];
    Arrays.setAll(counts, rank -> Math.ceilDiv(ids.count(rank), 1 << bucketBits));
    this.buckets = Partition.ofSizes(counts);
    this.shift = new int[team.size()];
    Arrays.setAll(shift, rank -> (buckets.first(rank) << bucketBits) - ids.first(rank));
    this.neighbours = new Distinct(team.size() == 1 ? 0 : ids.total());
    Waves waves = new Waves(tiling, BUCKETS_A_BATCH << bucketBits, BATCHES_OF_A_STREAM);
    List<List<Waves.Range>> own = waves.of(team.rank(), tiling.stretches(team.rank(), v -> v));
    List<Batch> firstOnes = new ArrayList<>();
    for (List<Waves.Range> wave : own) {
      wave.forEach(rows -> uploaded.await(rows.from(), rows.to()));
      firstOnes.addAll(reverse(uploaded.first(), wave));
    }
    Map<Integer, Batch> bySource = new ConcurrentSkipListMap<>();
    firstOnes.forEach(batch -> bySource.put(batch.firstSource, batch));
    firstOnes.clear();
    Predicate<Waves.Range> cameEarly =
        rows -> uploaded.first().hasLateCodes(rows.from(), rows.to());
    List<Batch> added = new ArrayList<>();
    if (Collectives.sum(team, own.stream().flatMap(List::stream).filter(cameEarly).count()) > 0) {
      for (List<Waves.Range> wave : own) {
        wave.forEach(rows -> uploaded.awaitFar(rows.from(), rows.to()));
        List<Waves.Range> early = wave.stream().filter(cameEarly).toList();
        weigh(uploaded.first(), early, bySource);
        added.addAll(reverse(uploaded.added(), early));
      }
    }
    batches.addAll(bySource.values());
    batches.addAll(added);
    batches.sort(Comparator.comparingInt(Batch::firstSource));
  }

  /** One wave. Returns the batches for this rank that have any edge. */
  private List<Batch> reverse(Listed listed, List<Waves.Range> wave) {
    List<Dealt> dealt =
        Parallel.map(wave.size(), i -> scratch.lend(edges -> deal(listed, wave.get(i), edges)));
    Parallel.forRange(
        tiling.vertices().total(), IDS_A_TASK, (from, to) -> meetEnds(dealt, from, to));
    List<Batch> heard =
        exchange(dealt.stream().map(Dealt::byRank).toList(), Batch::encode, Batch::read);
    Parallel.forEach(heard.size(), i -> scratch.use(edges -> meet(heard.get(i), edges)));
    return Stream.concat(heard.stream(), dealt.stream().map(all -> all.byRank.get(team.rank())))
        .filter(batch -> batch.size() > 0)
        .toList();
  }

  /** One wave of codes, for the batches that have come before. */
  private void weigh(Listed listed, List<Waves.Range> wave, Map<Integer, Batch> bySource) {
    List<List<Codes>> dealt =
        Parallel.map(
            wave.size(), i -> scratch.lend(edges -> dealCodes(listed, wave.get(i), edges)));
    List<Codes> all = exchange(dealt, Codes::encode, Codes::read);
    dealt.stream()
        .map(byRank -> byRank.get(team.rank()))
        .filter(some -> some.codes.count() > 0)
        .forEach(all::add);
    Parallel.forEach(
        all.size(),
        i -> {
          Codes some = all.get(i);
          Batch batch = Objects.requireNonNull(bySource.get(some.firstSource));
          bySource.put(some.firstSource, scratch.lend(edges -> weighed(batch, some.codes, edges)));
        });
  }

  private List<Codes> dealCodes(Listed from, Waves.Range rows, Edges dealt) {
    Listed.Edges listed = dealt.listed;
    listed.size = 0;
    from.read(rows.from(), rows.to(), true, listed);
    dealt.makeRoom(listed.size);
    int[] starts = countInPlace(listed.target, listed.size);
    Counts.toStartsInPlace(starts);
    int[] next = starts.clone();
    int[] target = listed.target;
    int[] code = listed.code;
    int[] into = dealt.end;
    Hoist.arrays(next, target, code, into);
    for (int e = 0, size = listed.size, bits = bucketBits; e < size; e++) {
      into[next[target[e] >>> bits]++] = code[e];
    }
    int firstSource = tiling.vertices().first(team.rank()) + rows.from();
    return IntStream.range(0, team.size())
        .mapToObj(rank ->
            listed.coder.write(into, starts[buckets.first(rank)], starts[buckets.first(rank + 1)]))
        .map(codes -> new Codes(firstSource, codes))
        .toList();
  }

  private Batch weighed(Batch batch, Column codes, Edges copy) {
    copy.makeRoom(batch.size());
    int[] end = copy.end;
    int[] code = copy.source;
    copy.listed.coder.read(batch.ends, 0, copy.size, end, 0);
    copy.listed.coder.read(codes, 0, copy.size, code, 0);
    Hoist.arrays(end, code);
    for (int e = 0, size = copy.size, bits = bucketBits; e < size; e++) {
      end[e] |= code[e] << bits;
    }
    return new Batch(
        batch.firstSource, batch.starts, batch.gaps, copy.listed.coder.write(end, 0, copy.size));
  }

  int bucketBits() {
    return bucketBits;
  }

  /** Of this rank's vertices, on other ranks. */
  Distinct neighbours() {
    return neighbours;
  }

  long count() {
    return batches.stream().mapToLong(Batch::size).sum();
  }

  private Dealt deal(Listed from, Waves.Range rows, Edges dealt) {
    Listed.Edges listed = dealt.listed;
    listed.size = 0;
    from.read(rows.from(), rows.to(), false, listed);
    dealt.makeRoom(listed.size);
    markPaid(listed);

    int[] starts = countInPlace(listed.target, listed.size);
    Counts.toStartsInPlace(starts);
    int firstSource = tiling.vertices().first(team.rank()) + rows.from();
    scatter(listed, starts.clone(), firstSource, dealt);
    List<Batch> byRank = new ArrayList<>();
    for (int rank = 0; rank < team.size(); rank++) {
      int[] own = Arrays.copyOfRange(starts, buckets.first(rank), buckets.first(rank + 1) + 1);
      int first = own[0];
      int end = own[own.length - 1];
      for (int i = 0; i < own.length; i++) {
        own[i] -= first;
      }
      Column gaps = listed.coder.write(dealt.source, first, end);
      byRank.add(new Batch(firstSource, own, gaps, listed.coder.write(dealt.end, first, end)));
    }
    char[] rowInBucket = new char[team.size() == 1 ? 0 : listed.size];
    int[] end = dealt.end;
    Hoist.arrays(end, rowInBucket);
    for (int e = 0, mask = (1 << bucketBits) - 1; e < rowInBucket.length; e++) {
      rowInBucket[e] = (char) (end[e] & mask);
    }
    return new Dealt(byRank, starts, rowInBucket);
  }

  private void markPaid(Listed.Edges edges) {
    int[] source = edges.source;
    int[] target = edges.target;
    int[] code = edges.code;
    Hoist.arrays(source, target, code);
    for (int e = 0, size = edges.size; e < size; ) {
      int bank = tiling.banks().owner(source[e]);
      int first = tiling.banks().first(bank);
      for (int last = tiling.banks().first(bank + 1) - 1; e < size && source[e] <= last; e++) {
        code[e] |= EntryCode.PAID & ((target[e] - first) | (last - target[e])) >> 31;
      }
    }
  }

  /**
   * Counts the ends of a wave's edges among the neighbours. Bucket by bucket they are in the cache,
   * and a thread that has a range of ids to itself needs no atomic writes.
   */
  private void meetEnds(List<Dealt> wave, int fromId, int toId) {
    Partition ids = tiling.vertices();
    for (int rank = 0; rank < team.size(); rank++) {
      int from = Math.max(fromId, ids.first(rank)) - ids.first(rank);
      int to = Math.min(toId, ids.first(rank + 1)) - ids.first(rank);
      if (rank == team.rank() || from >= to) continue;
      for (int bucket = from >> bucketBits; bucket <= (to - 1) >> bucketBits; bucket++) {
        int firstId = ids.first(rank) + (bucket << bucketBits);
        for (Dealt dealt : wave) {
          int at = buckets.first(rank) + bucket;
          for (int e = dealt.starts[at], end = dealt.starts[at + 1]; e < end; e++) {
            int id = firstId + dealt.rows[e];
            if (id >= fromId && id < toId) neighbours.add(id);
          }
        }
      }
    }
  }

  /** Makes each id its bucket above its row, and counts them by bucket. */
  private int[] countInPlace(int[] target, int size) {
    int[] counts = new int[buckets.total() + 1];
    Hoist.arrays(target, shift, owners);
    for (int e = 0; e < size; e++) {
      target[e] += shift[owners.of(target[e])];
      counts[target[e] >>> bucketBits]++;
    }
    return counts;
  }

  private void scatter(Listed.Edges listed, int[] next, int firstSource, Edges into) {
    int[] source = listed.source;
    int[] target = listed.target;
    int[] code = listed.code;
    int[] gap = into.source;
    int[] end = into.end;
    int[] last = new int[next.length];
    Arrays.fill(last, firstSource);
    Hoist.arrays(source, target, code, gap, end);
    for (int e = 0, size = listed.size, bits = bucketBits; e < size; e++) {
      int bucket = target[e] >>> bits;
      int place = next[bucket]++;
      gap[place] = source[e] - last[bucket];
      last[bucket] = source[e];
      end[place] = code[e] << bits | (target[e] & ((1 << bits) - 1));
    }
  }

  /** Each list has an item for each rank. Returns what the other ranks had for this one. */
  private <T> List<T> exchange(
      List<List<T>> made, Function<T, byte[]> encode, Function<ByteReader, T> read) {
    List<byte[]> messages =
        Parallel.map(
            team.size(),
            rank ->
                rank == team.rank()
                    ? new byte[0]
                    : Packed.join(
                        made.stream()
                            .map(all -> encode.apply(all.get(rank)))
                            .toArray(byte[][]::new)));
    List<T> heard = new ArrayList<>();
    for (byte[] message : team.exchange(messages.toArray(byte[][]::new))) {
      for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) heard.add(read.apply(in));
    }
    return heard;
  }

  /** Counts a batch's sources among the neighbours. */
  private void meet(Batch batch, Edges copy) {
    copy.makeRoom(batch.size());
    copy.listed.coder.read(batch.gaps, 0, batch.size(), copy.source, 0);
    for (int bucket = 0; bucket + 1 < batch.starts.length; bucket++) {
      batch.addUp(copy.source, batch.starts[bucket], batch.starts[bucket + 1]);
    }
    neighbours.addClose(copy.source, batch.size());
  }

  /**
   * Reads the edges into some of this rank's buckets, by bucket and then about by source, and
   * returns where each bucket begins. At full size a batch has under a hundred for one bucket, and
   * finding them in its columns costs more than reading them.
   */
  int[] read(int firstBucket, int count, Edges into) {
    int[] begins = new int[count + 1];
    for (Batch batch : batches) {
      for (int i = 0; i < count; i++) {
        begins[i + 1] += batch.starts[firstBucket + i + 1] - batch.starts[firstBucket + i];
      }
    }
    for (int i = 0; i < count; i++) begins[i + 1] = Math.addExact(begins[i + 1], begins[i]);
    into.makeRoom(begins[count]);
    int[] next = begins.clone();
    for (Batch batch : batches) {
      int from = batch.starts[firstBucket];
      int size = batch.starts[firstBucket + count] - from;
      if (size == 0) continue;
      into.ofBatch = IntArrays.grow(into.ofBatch, 2 * size, 0);
      into.listed.coder.read(batch.gaps, from, from + size, into.ofBatch, 0);
      into.listed.coder.read(batch.ends, from, from + size, into.ofBatch, size);
      for (int i = 0, at = 0, length; i < count; next[i++] += length, at += length) {
        length = batch.starts[firstBucket + i + 1] - from - at;
        batch.addUp(into.ofBatch, at, at + length);
        System.arraycopy(into.ofBatch, at, into.source, next[i], length);
        System.arraycopy(into.ofBatch, size + at, into.end, next[i], length);
      }
    }
    return begins;
  }
}
