package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Packed;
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
 * <pre>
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
    final Uploaded.Edges listed = new Uploaded.Edges();
    int size;
    int[] source = new int[0];
    int[] end = new int[0];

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

  /** Those for this rank, by source. */
  private final List<Batch> batches = new ArrayList<>();

  /** Collective. */
  Reversed(Team team, Tiling tiling, Uploaded uploaded) {
    Pool<Edges> scratch = new Pool<>(Edges::new);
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
    for (List<Waves.Range> wave : waves.of(team.rank(), tiling.stretches(team.rank(), v -> v))) {
      wave.forEach(rows -> uploaded.await(rows.from(), rows.to()));
      List<Dealt> dealt =
          Parallel.map(wave.size(), i -> scratch.lend(edges -> deal(uploaded, wave.get(i), edges)));
      Parallel.forRange(ids.total(), IDS_A_TASK, (from, to) -> meetEnds(dealt, from, to));
      exchange(dealt.stream().map(Dealt::byRank).toList(), scratch);
    }
    batches.sort(Comparator.comparingInt(Batch::firstSource));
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

  private Dealt deal(Uploaded uploaded, Waves.Range rows, Edges dealt) {
    Uploaded.Edges listed = dealt.listed;
    uploaded.read(rows.from(), rows.to(), listed);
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

  private void markPaid(Uploaded.Edges edges) {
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

  private void scatter(Uploaded.Edges listed, int[] next, int firstSource, Edges into) {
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

  private void exchange(List<List<Batch>> made, Pool<Edges> scratch) {
    made.forEach(byRank -> batches.add(byRank.get(team.rank())));
    List<byte[]> messages =
        Parallel.map(
            team.size(),
            rank ->
                rank == team.rank()
                    ? new byte[0]
                    : Packed.join(
                        made.stream().map(all -> all.get(rank).encode()).toArray(byte[][]::new)));
    int first = batches.size();
    for (byte[] message : team.exchange(messages.toArray(byte[][]::new))) {
      for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) {
        batches.add(Batch.read(in));
      }
    }
    Parallel.forEach(
        batches.size() - first, i -> scratch.use(edges -> meet(batches.get(first + i), edges)));
  }

  /** Counts a batch's sources among the neighbours. */
  private void meet(Batch batch, Edges scratch) {
    scratch.makeRoom(batch.size());
    scratch.listed.coder.read(batch.gaps, 0, batch.size(), scratch.source, 0);
    for (int bucket = 0; bucket + 1 < batch.starts.length; bucket++) {
      batch.addUp(scratch.source, batch.starts[bucket], batch.starts[bucket + 1]);
    }
    neighbours.addClose(scratch.source, batch.size());
  }

  /** Reads the edges into one of this rank's buckets, by source. */
  void read(int bucket, Edges into) {
    int size = 0;
    for (Batch batch : batches) {
      size = Math.addExact(size, batch.starts[bucket + 1] - batch.starts[bucket]);
    }
    into.makeRoom(size);
    int at = 0;
    for (Batch batch : batches) {
      int from = batch.starts[bucket];
      int to = batch.starts[bucket + 1];
      into.listed.coder.read(batch.gaps, from, to, into.source, at);
      into.listed.coder.read(batch.ends, from, to, into.end, at);
      batch.addUp(into.source, at, at + to - from);
      at += to - from;
    }
  }
}
