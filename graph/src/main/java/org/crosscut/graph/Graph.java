package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.jspecify.annotations.Nullable;

/**
 * One rank's part of an undirected weighted graph, in rows.
 *
 * <p>A <em>slot</em> is a local vertex number. Slots below {@link #owned} are this rank's vertices.
 * The rest are the <em>halo</em>: their neighbours that other ranks own. Both are in global order,
 * but for a few last ones that a {@link GraphPatch} has brought. Each owned vertex has a row with
 * all its edges, without loops or repeats. An edge stands in both its ends' rows with the same
 * weight. Rows are sorted by the neighbour's global id, unless a {@link GraphWriter} took them.
 *
 * <p>A large graph is <em>packed</em>, at about five bytes an entry and off the heap, and is read
 * through {@link Rows}. A small one may be in arrays, which can also be read directly and must not
 * be changed. Those by entry may be longer than {@link #entries}.
 */
public final class Graph {
  /** So many rows are packed together. */
  public static final int PAGE_ROWS = 1 << 12;

  /** The entries of so many rows fit the first-level cache. */
  public static final int ROWS_A_CHUNK = 1 << 8;

  private static final int MOST_SHARES_OF_SUM = 256;

  private final Team team;
  private final Partition partition;
  private final int first;
  private final int[] start;
  private final int pageStartMask;
  private Entries entries;

  /** Unless it is null, the entries are another graph's. */
  private @Nullable Weigher weigher;

  private final Halo halo;

  /** Works on some rows, which {@code rows} holds. {@code from} is a multiple of 64. */
  @FunctionalInterface
  public interface Pass {
    void run(Rows rows, int from, int to);
  }

  /** The same with a result. */
  @FunctionalInterface
  public interface MappingPass<T> {
    T run(Rows rows, int from, int to);
  }

  /** The same, adding to some sums. */
  @FunctionalInterface
  public interface SummingPass {
    void run(Rows rows, int from, int to, double[] sums);
  }

  /**
   * Changes the weights of so many rows, which are the listed vertices', and leaves the targets.
   */
  @FunctionalInterface
  public interface Weigher {
    void weigh(Rows rows, int[] vertex, int count, float[] scratchByEntry);
  }

  Graph(Team team, Partition partition, Entries entries, Halo halo) {
    this.team = team;
    this.partition = partition;
    this.first = partition.first(team.rank());
    this.start = entries.start();
    this.pageStartMask = entries.pageStartMask();
    this.entries = entries;
    this.halo = halo;
  }

  /**
   * Builds the graph from edges between global ids. Any rank may give any edge. Parallel edges add
   * up and loops are dropped; the result does not depend on order. Collective.
   */
  public static Graph build(Team team, Partition partition, List<EdgeList> edges) {
    RowSort rows = RowSort.sort(team, partition, edges);
    return ofRows(team, partition, rows.start(), rows.target(), rows.weight());
  }

  /**
   * Wraps rows that already have this class's form, but with global ids as targets. Takes over the
   * arrays, and renumbers the targets in place. Collective.
   */
  public static Graph ofRows(
      Team team, Partition partition, int[] start, int[] globalTarget, float[] weight) {
    int count = team.size() == 1 ? 0 : start[start.length - 1];
    Distinct named = new Distinct(team.size() == 1 ? 0 : partition.total());
    for (int e = 0; e < count; e++) {
      named.add(globalTarget[e]);
    }
    Halo halo = new Halo(team, partition, named);
    halo.toSlotsInPlace(globalTarget, 0, count);
    return new Graph(team, partition, new Entries.InArrays(start, globalTarget, weight), halo);
  }

  /** The same graph, packed. */
  public Graph packed() {
    Shelf targets = new Shelf(pages(), entryCount());
    int[] ends = new int[start.length];
    forPages((rows, from, to) -> {
      rows.read(from, to);
      targets.put(from / PAGE_ROWS, rows.coder().writePlain(rows.target(), 0, rows.size()));
      System.arraycopy(rows.start(), 1, ends, from + 1, to - from);
    });
    return packed(ends, targets.seal(), (_, _, _) -> {});
  }

  private Graph packed(int[] ends, Shelf targets, Pass weigh) {
    Shelf weights = new Shelf(pages(), entryCount());
    boolean[] isCoded = new boolean[pages()];
    forPages((rows, from, to) -> {
      rows.read(from, to);
      weigh.run(rows, from, to);
      float[] weight = rows.weight();
      int[] code = rows.codes();
      isCoded[from / PAGE_ROWS] = EntryCode.encode(weight, rows.size(), code);
      weights.put(from / PAGE_ROWS, rows.coder().writePlain(code, 0, rows.size()));
    });
    return with(new Entries.InColumns(ends, entryCount(), targets, weights.seal(), isCoded));
  }

  /** The same graph, in arrays. */
  public Graph inHeap() {
    if (weigher == null && entries instanceof Entries.InArrays) {
      return this;
    }
    if (entryCount() > Integer.MAX_VALUE / 2) {
      throw new Refusal("a rank's " + entryCount() + " entries are too many for this method");
    }
    Rows all = rows();
    all.read(0, owned());
    return with(
        new Entries.InArrays(Arrays.copyOf(all.start(), start.length), all.target(), all.weight()));
  }

  Graph with(Entries others) {
    return new Graph(team, partition, others, halo);
  }

  Entries.InColumns columns() {
    if (weigher == null && entries instanceof Entries.InColumns columns) {
      return columns;
    }
    throw new IllegalStateException("only a packed graph has columns");
  }

  Halo halo() {
    return halo;
  }

  public Team team() {
    return team;
  }

  public Partition partition() {
    return partition;
  }

  /** The global id of slot 0. */
  public int first() {
    return first;
  }

  public int owned() {
    return start.length - 1;
  }

  /** The number of owned and halo vertices. */
  public int slots() {
    return halo.slots();
  }

  /** The number of entries in this rank's rows. */
  public long entryCount() {
    return entries.count();
  }

  /** The number of an owned vertex's neighbours. */
  public int length(int v) {
    return start[v + 1] - (start[v] & (pageStartMask | -(v & (PAGE_ROWS - 1)) >> 31));
  }

  /** A bit for each owned vertex that has from {@code fewest} to {@code most} neighbours. */
  public long[] withLength(int fewest, int most) {
    long[] marks = new long[Math.ceilDiv(owned(), Long.SIZE)];
    Parallel.forRange(
        owned(),
        16 * PAGE_ROWS,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            if (Integer.compareUnsigned(length(v) - fewest, most - fewest) <= 0) {
              marks[v >>> 6] |= 1L << v;
            }
          }
        });
    return marks;
  }

  /** The same for those with more than so many. */
  public long[] longerThan(double neighbours) {
    return withLength((int) (neighbours + 1), Integer.MAX_VALUE);
  }

  /** A new reader, for one thread. */
  public Rows rows() {
    return new Rows(entries, weigher);
  }

  /** Visits all rows, a chunk at a time and from several threads. */
  public void forRows(Pass body) {
    forPages((rows, from, to) -> inChunks(rows, from, to, body));
  }

  /** What each page of rows gives, in order. */
  public <T> List<T> mapRows(MappingPass<T> body) {
    return mapRanges(
        PAGE_ROWS,
        (rows, from, to) -> {
          rows.read(from, to);
          return body.run(rows, from, to);
        });
  }

  /** So many sums over this rank's rows. They do not depend on threads. */
  public double[] sumRows(int width, SummingPass body) {
    int pages = Math.max(Math.ceilDiv(pages(), MOST_SHARES_OF_SUM), 1 + width / PAGE_ROWS);
    MappingPass<double[]> shares =
        (rows, from, to) -> {
          double[] sums = new double[width];
          inChunks(rows, from, to, (_, some, end) -> body.run(rows, some, end, sums));
          return sums;
        };
    double[] total = new double[width];
    for (double[] share : mapRanges(pages * PAGE_ROWS, shares)) {
      Arrays.setAll(total, i -> total[i] + share[i]);
    }
    return total;
  }

  private static void inChunks(Rows rows, int from, int to, Pass body) {
    for (int some = from, end; some < to; some = end) {
      end = some + Math.min(to - some, ROWS_A_CHUNK);
      rows.read(some, end);
      body.run(rows, some, end);
    }
  }

  private int pages() {
    return Math.ceilDiv(owned(), PAGE_ROWS);
  }

  private void forPages(Pass body) {
    var _ =
        mapRanges(
            PAGE_ROWS,
            (rows, from, to) -> {
              body.run(rows, from, to);
              return true;
            });
  }

  /** Lends each range a reader that has not read it yet. */
  private <T> List<T> mapRanges(int grain, MappingPass<T> body) {
    Pool<Rows> readers = new Pool<>(this::rows);
    return Parallel.mapRanges(
        owned(), grain, (from, to) -> readers.lend(rows -> body.run(rows, from, to)));
  }

  /** {@link #entryCount} of a graph in arrays. */
  public int entries() {
    return start()[owned()];
  }

  /** Row v is the entries from {@code start[v]} to {@code start[v + 1]}. */
  public int[] start() {
    return arrays().start();
  }

  /** Each entry's neighbour, as a slot. */
  public int[] target() {
    return arrays().target();
  }

  public float[] weight() {
    store();
    return arrays().weight();
  }

  private Entries.InArrays arrays() {
    if (entries instanceof Entries.InArrays arrays) {
      return arrays;
    }
    throw new IllegalStateException("a packed graph has no arrays");
  }

  /** For a halo slot this is a search, and too slow for a pass over the entries. */
  public int globalId(int slot) {
    return halo.globalId(slot);
  }

  /** Whether the first slot has the lower global id. */
  public boolean precedes(int slot, int other) {
    return halo.precedes(slot, other);
  }

  /** A new array of the weighted degrees by slot. Halo slots are zero until refreshed. */
  public double[] degrees() {
    double[] degrees = new double[slots()];
    forRows((rows, from, to) -> {
      int[] begin = rows.start();
      float[] weight = rows.weight();
      for (int v = from; v < to; v++) {
        double degree = 0;
        for (int e = begin[v - from]; e < begin[v - from + 1]; e++) {
          degree += weight[e];
        }
        degrees[v] = degree;
      }
    });
    return degrees;
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(int[] bySlot) {
    halo.refresh(BySlot.of(bySlot));
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(char[] bySlot) {
    halo.refresh(BySlot.of(bySlot));
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(byte[] bySlot) {
    halo.refresh(BySlot.of(bySlot));
  }

  /**
   * Refreshes a halo that was right until its owners changed some vertices, and sends only those.
   * Collective.
   *
   * @param changed lists this rank's changed vertices; a team of one never calls it
   */
  public void refreshChanged(int[] bySlot, Consumer<IntConsumer> changed) {
    if (team.size() > 1) {
      long[] marks = new long[Math.ceilDiv(owned(), Long.SIZE)];
      changed.accept(v -> marks[v / Long.SIZE] |= 1L << v);
      refreshChanged(bySlot, marks);
    }
  }

  /** The same, given a bit for each owned vertex. */
  public void refreshChanged(int[] bySlot, long[] changed) {
    halo.refreshChanged(BySlot.of(bySlot), changed);
  }

  /** The same, given a bit for each owned vertex. */
  public void refreshChanged(char[] bySlot, long[] changed) {
    halo.refreshChanged(BySlot.of(bySlot), changed);
  }

  /** The same, given a bit for each owned vertex. */
  public void refreshChanged(byte[] bySlot, long[] changed) {
    halo.refreshChanged(BySlot.of(bySlot), changed);
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(double[] bySlot) {
    refresh(bySlot, 1);
  }

  /** Fills the halo slots' rows of {@code width} numbers with their owners'. Collective. */
  public void refresh(double[] bySlot, int width) {
    halo.refresh(BySlot.of(bySlot, width));
  }

  /** Fills the halo slots' rows of {@code width} numbers with their owners'. Collective. */
  public void refresh(float[] bySlot, int width) {
    halo.refresh(BySlot.of(bySlot, width));
  }

  /** A bit for each slot, given one for each owned vertex. Collective. */
  public long[] withHalo(long[] marks) {
    long[] bySlot = Arrays.copyOf(marks, Math.ceilDiv(slots(), Long.SIZE));
    halo.refreshMarks(marks, bySlot);
    return bySlot;
  }

  /** The same for a few owned vertices with values. */
  public Int2IntMap withHalo(Int2IntMap values) {
    long[] marks = new long[Math.ceilDiv(owned(), Long.SIZE)];
    values.keySet().forEach(v -> marks[v / Long.SIZE] |= 1L << v);
    Int2IntMap bySlot = new Int2IntOpenHashMap(values);
    halo.refreshChanged(BySlot.of(values, bySlot), marks);
    return bySlot;
  }

  /** The same edges with other weights, which the caller keeps symmetric. */
  public Graph withWeights(float[] newWeight) {
    return with(new Entries.InArrays(start, target(), newWeight));
  }

  /**
   * The same edges with the weights that {@code weigh} leaves in the rows of each page, and keeps
   * symmetric. In a packed graph they take about a byte each if they are rounded to steps of {@link
   * org.crosscut.base.codec.WeightCode} or to a few significant bits, and otherwise up to four.
   */
  public Graph reweighted(Pass weigh) {
    if (entries instanceof Entries.InColumns columns) {
      return packed(start, columns.target(), weigh);
    }
    float[] weight = new float[entries()];
    forPages((rows, from, to) -> {
      rows.read(from, to);
      weigh.run(rows, from, to);
      System.arraycopy(rows.weight(), 0, weight, start[from], start[to] - start[from]);
    });
    return withWeights(weight);
  }

  /**
   * As {@link #reweighted}, but the weights are worked out each time that they are read, until they
   * are {@linkplain #store stored}. This graph's own must be stored.
   */
  public Graph derived(Weigher weigh) {
    Graph view = with(entries);
    view.weigher = weigh;
    return view;
  }

  /** Makes derived weights cheap to read, for the price of two passes. None may be under way. */
  public void store() {
    if (weigher != null) {
      entries = reweighted((_, _, _) -> {}).entries;
      weigher = null;
    }
  }

  /**
   * A packed copy of the marked rows with other weights, and without the entries that then weigh
   * nothing. All other rows are empty, and the slots stay. The caller {@linkplain #discard
   * discards} it.
   */
  public Graph excerpt(long[] marks, Weigher weigh) {
    return with(Excerpt.of(this, marks, weigh));
  }

  /** Frees a packed graph's weights at once, and not only when the graph is collected. */
  public void close() {
    if (weigher == null && entries instanceof Entries.InColumns columns) {
      columns.weight().close();
    }
  }

  /** Frees its targets too, which the graphs that were {@link #reweighted} from it share. */
  public void discard() {
    close();
    if (entries instanceof Entries.InColumns columns) {
      columns.target().close();
    }
  }

  /**
   * Merges vertices that are given the same new id, and drops those given -1, as well as edges of
   * weight zero. Collective.
   */
  public Graph contract(int[] newGlobalIdOfSlot, Partition newPartition) {
    return build(
        team,
        newPartition,
        mapRows((rows, from, to) -> renumbered(rows, from, to, newGlobalIdOfSlot)));
  }

  private static EdgeList renumbered(Rows rows, int from, int to, int[] newId) {
    int[] start = rows.start();
    int[] target = rows.target();
    float[] weight = rows.weight();
    EdgeList edges = new EdgeList(rows.size() / 2);
    for (int v = from; v < to; v++) {
      int a = newId[v];
      for (int e = start[v - from]; a >= 0 && e < start[v - from + 1]; e++) {
        int b = newId[target[e]];
        // Either end could give the edge; parity spreads that evenly over ranks and chunks.
        if (b >= 0 && a != b && (a < b) == (((a ^ b) & 1) == 0) && weight[e] > 0) {
          edges.add(a, b, weight[e]);
        }
      }
    }
    return edges;
  }
}
