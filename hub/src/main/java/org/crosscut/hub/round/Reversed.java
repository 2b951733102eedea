package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Narrow;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Column;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Slabs;
import org.crosscut.hub.round.Listed.Edges;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgePage;
import org.jspecify.annotations.Nullable;

/**
 * Each far {@link Uploaded} edge as its other end sees it, on that end's rank. Only these cross
 * between ranks, at five bytes each. They cross in {@link Streams}, while the uploads arrive.
 *
 * <p>A rank's rows are cut into <em>buckets</em>. A <em>batch</em> has the edges into one rank that
 * a part of a page has {@link Listed}, by bucket and then by the listing row, their
 * <em>source</em>.
 *
 * <p>Pairs that come early cross without codes. A second series of messages brings those, in the
 * same order, and the batches of the pairs that were added since.
 *
 * <pre>
 * Message = Batch*
 * Batch   = name:varint has:u8 [starts:Narrow ends:Column] [codes:Column]
 * name    = firstSource:31 isAdded:1
 * end     = rowInBucket:17 sourceInPage:15
 * </pre>
 */
final class Reversed {
  private static final int BUCKET_BITS = Integer.SIZE - EdgePage.ROW_BITS;
  private static final int IN_PAGE = EdgePage.ROWS - 1;
  private static final int IDS_A_TASK = 1 << 21;
  private static final int HAS_PAIRS = 1;
  private static final int HAS_CODES = 2;

  /** This bounds the messages in the heap. */
  private static final int PAGES_A_MESSAGE = 32;

  /** So many edges are unpacked before they are dealt. */
  private static final int AT_ONCE = 1 << 11;

  /** By bucket, its first edge; and the edges' ends. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Pairs(int[] starts, Column ends) {}

  /** On its way, it may lack either part. */
  private record Batch(long name, @Nullable Pairs pairs, @Nullable Column codes) {
    int firstSource() {
      return (int) (name >>> 1);
    }

    int[] starts() {
      return Objects.requireNonNull(pairs).starts;
    }

    Column ends() {
      return Objects.requireNonNull(pairs).ends;
    }

    boolean isEmpty() {
      return (codes == null ? ends() : codes).count() == 0;
    }

    int aboutBytes() {
      long ofPairs = pairs == null ? 0 : pairs.ends.bytes().byteSize() + 2L * pairs.starts.length;
      return Math.toIntExact(100 + ofPairs + (codes == null ? 0 : codes.bytes().byteSize()));
    }

    void writeTo(ByteWriter out) {
      out.writeVarLong(name);
      out.writeByte((pairs == null ? 0 : HAS_PAIRS) | (codes == null ? 0 : HAS_CODES));
      if (pairs != null) pairs.ends.writeTo(out.writeBytes(Narrow.of(pairs.starts)));
      if (codes != null) codes.writeTo(out);
    }

    static Batch read(ByteReader in) {
      long name = in.readVarLong();
      int has = in.readByte();
      return new Batch(
          name,
          (has & HAS_PAIRS) == 0 ? null : new Pairs(Narrow.ints(in.readBytes()), Column.read(in)),
          (has & HAS_CODES) == 0 ? null : Column.read(in));
    }
  }

  /** What is to be sent of a part. */
  private record Due(Listed listed, boolean isAdded, boolean pairs, boolean codes) {}

  private final Team team;
  private final Tiling tiling;
  private final Partition ids;
  private final Owners owners;
  private final Slabs slabs;

  /** By rank. */
  private final Partition buckets;

  /** By rank, what makes an id its bucket's number above its row there, unsigned. */
  private final int[] shift;

  private final Distinct neighbours;
  private final Pool<Edges> scratch = new Pool<>(Edges::new);

  /** Those for this rank, by name. */
  private final Map<Long, Batch> named = new ConcurrentSkipListMap<>();

  private final List<Batch> batches;
  private final int[] firstSlots;

  /** Collective. */
  Reversed(Team team, Tiling tiling, Uploaded uploaded, Progress progress) {
    this.team = team;
    this.tiling = tiling;
    this.ids = tiling.vertices();
    this.owners = new Owners(ids);
    this.slabs = uploaded.slabs();
    int[] counts = new int[team.size()];
    Arrays.setAll(counts, rank -> Math.ceilDiv(ids.count(rank), 1 << BUCKET_BITS));
    this.buckets = Partition.ofSizes(counts);
    this.shift = new int[team.size()];
    Arrays.setAll(shift, rank -> (buckets.first(rank) << BUCKET_BITS) - ids.first(rank));
    this.neighbours = new Distinct(team.size() == 1 ? 0 : ids.total());
    List<List<Page>> due =
        uploaded.inTurn().stream().gather(Gatherers.windowFixed(PAGES_A_MESSAGE)).toList();
    try (Streams streams =
        new Streams(
            team,
            rank -> 2 * Math.ceilDiv(tiling.pages(rank).size(), PAGES_A_MESSAGE),
            this::read)) {
      try (var _ = progress.span("far pairs")) {
        due.forEach(some -> send(some, page -> firstOf(uploaded.awaitFirst(page)), streams));
      }
      try (var _ = progress.span("far weights")) {
        due.forEach(some -> send(some, page -> restOf(uploaded.awaitFar(page)), streams));
      }
      streams.finish();
    }
    this.batches = List.copyOf(named.values());
    this.firstSlots = new int[batches.size()];
  }

  private static Stream<Due> firstOf(Listed first) {
    return Stream.of(new Due(first, false, true, first.codes() != null));
  }

  private static Stream<Due> restOf(List<Listed> far) {
    return far.size() == 1
        ? Stream.empty()
        : Stream.of(new Due(far.get(0), false, false, true), new Due(far.get(1), true, true, true));
  }

  private void send(List<Page> pages, Function<Page, Stream<Due>> ofPage, Streams streams) {
    List<Due> due = pages.stream().flatMap(ofPage).toList();
    List<List<Batch>> dealt =
        Parallel.map(due.size(), i -> scratch.lend(edges -> deal(due.get(i), edges)));
    List<List<Batch>> byRank =
        IntStream.range(0, team.size())
            .mapToObj(
                rank -> dealt.stream().map(all -> all.get(rank)).filter(b -> !b.isEmpty()).toList())
            .toList();
    streams.send(rank -> encode(byRank.get(rank)));
    synchronized (neighbours) {
      Parallel.forRange(
          ids.total(), IDS_A_TASK, (from, to) -> scratch.use(e -> meetEnds(byRank, from, to, e)));
    }
    keep(byRank.get(team.rank()));
  }

  private void read(byte[] message) {
    List<Batch> heard = new ArrayList<>();
    for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) heard.add(Batch.read(in));
    keep(heard);
  }

  private void keep(List<Batch> some) {
    scratch.use(edges -> some.forEach(batch -> keep(batch, edges)));
  }

  private static byte[] encode(List<Batch> some) {
    ByteWriter out = new ByteWriter(some.stream().mapToInt(Batch::aboutBytes).sum());
    some.forEach(batch -> batch.writeTo(out));
    return out.toArray();
  }

  /** A batch for each rank. */
  private List<Batch> deal(Due due, Edges edges) {
    Page page = due.listed.page();
    due.listed.read(edges);
    if (due.codes) markPaid(page.bank(), edges);
    int[] starts = countInPlace(edges.target, edges.size);
    Counts.toStartsInPlace(starts);
    int[] ends = due.pairs ? dealEnds(edges, starts.clone()) : null;
    int[] codes = due.codes ? dealCodes(edges, starts.clone()) : null;
    List<Batch> byRank = new ArrayList<>();
    for (int rank = 0; rank < team.size(); rank++) {
      int[] own = Arrays.copyOfRange(starts, buckets.first(rank), buckets.first(rank + 1) + 1);
      int from = own[0];
      int to = own[own.length - 1];
      for (int i = 0; i < own.length; i++) own[i] -= from;
      byRank.add(
          new Batch(
              2L * page.firstVertex() + (due.isAdded ? 1 : 0),
              ends == null ? null : new Pairs(own, Column.ofInts(ends, from, to)),
              codes == null ? null : edges.coder.writePlain(codes, from, to)));
    }
    return byRank;
  }

  private void markPaid(int bank, Edges edges) {
    int[] target = edges.target;
    int[] code = edges.code;
    int first = tiling.banks().first(bank);
    int last = tiling.banks().first(bank + 1) - 1;
    Hoist.arrays(target, code);
    for (int e = 0, size = edges.size; e < size; e++) {
      code[e] |= ((target[e] - first) | (last - target[e])) >> 31 & EntryCode.PAID;
    }
  }

  /** Makes each id its bucket above its row, and counts them by bucket. */
  private int[] countInPlace(int[] target, int size) {
    int[] counts = new int[buckets.total() + 1];
    int[] shifts = shift;
    Owners owner = owners;
    Hoist.arrays(target, shifts, owner);
    for (int e = 0; e < size; e++) {
      target[e] += shifts[owner.of(target[e])];
      counts[target[e] >>> BUCKET_BITS]++;
    }
    return counts;
  }

  private static int[] dealEnds(Edges edges, int[] next) {
    int[] row = edges.row;
    int[] target = edges.target;
    int[] into = edges.spare();
    Hoist.arrays(row, target, into, next);
    for (int e = 0, size = edges.size; e < size; e++) {
      into[next[target[e] >>> BUCKET_BITS]++] = target[e] << EdgePage.ROW_BITS | row[e];
    }
    return into;
  }

  /** Uses the rows up. */
  private static int[] dealCodes(Edges edges, int[] next) {
    int[] code = edges.code;
    int[] target = edges.target;
    int[] into = edges.row;
    Hoist.arrays(code, target, into, next);
    for (int e = 0, size = edges.size; e < size; e++) {
      into[next[target[e] >>> BUCKET_BITS]++] = code[e];
    }
    return into;
  }

  /**
   * Counts the ends of a message's edges among the neighbours. A range of ids is in the cache, and
   * a thread that has it to itself needs no atomic writes.
   */
  private void meetEnds(List<List<Batch>> byRank, int fromId, int toId, Edges copy) {
    for (int rank = 0; rank < team.size(); rank++) {
      int first = ids.first(rank);
      int from = Math.max(fromId, first) - first;
      int to = Math.min(toId, ids.first(rank + 1)) - first;
      if (rank == team.rank() || from >= to) continue;
      for (Batch batch : byRank.get(rank)) {
        if (batch.pairs == null) continue;
        copy.size = 0;
        append(batch, from, to, 0, copy);
        int[] row = copy.row;
        Hoist.arrays(row, neighbours);
        for (int e = 0, size = copy.size; e < size; e++) {
          if (row[e] >= from && row[e] < to) neighbours.add(first + row[e]);
        }
      }
    }
  }

  private void keep(Batch batch, Edges copy) {
    Column codes = batch.codes == null ? null : slabs.keep(batch.codes);
    if (batch.pairs == null) {
      Pairs before = Objects.requireNonNull(named.get(batch.name)).pairs;
      named.put(batch.name, new Batch(batch.name, before, codes));
      return;
    }
    Pairs pairs = new Pairs(batch.starts(), slabs.keep(batch.ends()));
    named.put(batch.name, new Batch(batch.name, pairs, codes));
    if (isOwn(batch)) return;
    copy.makeRoom(pairs.ends.count());
    int[] source = copy.target;
    copy.coder.read(pairs.ends, 0, copy.size, source, 0);
    for (int e = 0, size = copy.size, first = batch.firstSource(); e < size; e++) {
      source[e] = first + (source[e] & IN_PAGE);
    }
    synchronized (neighbours) {
      neighbours.addClose(source, copy.size);
    }
  }

  private boolean isOwn(Batch batch) {
    return owners.of(batch.firstSource()) == team.rank();
  }

  /** Of this rank's vertices, on other ranks. */
  Distinct neighbours() {
    return neighbours;
  }

  long count() {
    return batches.stream().mapToLong(batch -> batch.ends().count()).sum();
  }

  /** Once the {@link #neighbours} have become the halo, counts each page's sources among those. */
  void numberSources() {
    Parallel.forEach(
        batches.size(), i -> firstSlots[i] = scratch.lend(edges -> number(batches.get(i), edges)));
  }

  /** Returns the slot that they are counted from. */
  private int number(Batch batch, Edges copy) {
    if (isOwn(batch)) return batch.firstSource() - ids.first(team.rank());
    copy.makeRoom(batch.ends().count());
    int[] end = copy.target;
    copy.coder.read(batch.ends(), 0, copy.size, end, 0);
    Distinct halo = neighbours;
    int first = batch.firstSource();
    int before = halo.numberOf(first);
    Hoist.arrays(end, halo);
    for (int e = 0, size = copy.size; e < size; e++) {
      end[e] = (end[e] & ~IN_PAGE) | (halo.numberOf(first + (end[e] & IN_PAGE)) - before);
    }
    batch.ends().bytes().copyFrom(Column.ofInts(end, 0, copy.size).bytes());
    return ids.count(team.rank()) + before;
  }

  /** Deals the edges into some of this rank's rows, after {@link #numberSources}. */
  void deal(Waves.Range rows, Piles piles, Edges copy) {
    copy.size = 0;
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      int at = copy.size;
      int from = append(batch, rows.from(), rows.to(), firstSlots[i], copy);
      copy.coder.read(
          Objects.requireNonNull(batch.codes), from, from + copy.size - at, copy.code, at);
      if (copy.size >= AT_ONCE || i + 1 == batches.size()) {
        piles.add(copy.row, 0, copy.target, 0, copy.code, copy.size);
        copy.size = 0;
      }
    }
  }

  /**
   * Appends a batch's edges into the buckets of some rows, with their sources as targets. Returns
   * the place of the first in the batch.
   */
  private static int append(Batch batch, int fromRow, int toRow, int firstSource, Edges copy) {
    int[] starts = batch.starts();
    int firstBucket = fromRow >> BUCKET_BITS;
    int endBucket = ((toRow - 1) >> BUCKET_BITS) + 1;
    int shift = copy.size - starts[firstBucket];
    copy.grow(starts[endBucket] + shift);
    int[] row = copy.row;
    int[] end = copy.target;
    copy.coder.read(
        batch.ends(), starts[firstBucket], starts[endBucket], end, starts[firstBucket] + shift);
    Hoist.arrays(row, end);
    for (int bucket = firstBucket, e = starts[bucket] + shift; bucket < endBucket; bucket++) {
      // A counted loop would be unrolled, for twenty edges.
      for (int last = starts[bucket + 1] + shift; e != last; e++) {
        row[e] = bucket << BUCKET_BITS | end[e] >>> EdgePage.ROW_BITS;
        end[e] = firstSource + (end[e] & IN_PAGE);
      }
    }
    return starts[firstBucket];
  }
}
