package org.crosscut.hub.round;

import org.crosscut.protocol.wire.SplitReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Hoist;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Column;
import org.crosscut.graph.EntryCode;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.SplitPage;

/**
 * The edges on one rank's pages, each at the row that listed it. A page is decoded when it arrives,
 * in the background, and packed at once. Of a {@link SplitPage} these are the far edges, and its
 * near part is kept as it came.
 */
final class Uploaded implements AutoCloseable {
  private final Layout layout;
  private final Tiling tiling;
  private final List<Page> pages;

  /** Owned vertices by page. */
  private final Partition rows;

  // By page.
  private final Column[] starts;
  private final Column[] targets;
  private final Column[] codes;
  private final int[] sizes;
  private final int[][] runs;
  private final int[] reach;
  private final byte[][] near;
  private final BitSet stored = new BitSet();
  private final BitSet whole = new BitSet();

  private final Aside<Boolean> reading;
  private boolean hasEnded;

  /** One thread's copy of the edges of some rows, with its scratch space. */
  static final class Edges {
    final Column.Coder coder = new Column.Coder();
    private final SplitReader reader = new SplitReader();
    int size;

    // By edge: the global ids of its ends, and its EntryCode.
    int[] source = new int[0];
    int[] target = new int[0];
    int[] code = new int[0];

    private final int[] start = new int[EdgePage.ROWS + 1];

    // By edge to a ghost.
    private int[] places = new int[0];

    private void makeRoom(int edges) {
      source = IntArrays.grow(source, edges + 1);
      target = IntArrays.grow(target, edges);
      code = IntArrays.grow(code, edges);
    }

    /** Lists the edges whose target is at least the limit. A branch would be a guess. */
    private int listFrom(int limit, int[] all, int edges) {
      places = IntArrays.grow(places, edges, 0);
      int[] listed = places;
      Hoist.arrays(all, listed);
      int count = 0;
      for (int e = 0; e < edges; e++) {
        listed[count] = e;
        count += (limit - 1 - all[e]) >>> 31;
      }

      return count;
    }
  }

  /** Begins to read the pages. {@code ghosts} are the {@link Ghosts#tables}. */
  Uploaded(int rank, Layout layout, Tiling tiling, int[][] ghosts, Parts parts) {
    this.layout = layout;
    this.tiling = tiling;
    this.pages = tiling.pages(rank);
    this.rows =
        Partition.ofSizes(
            pages.isEmpty() ? new int[1] : pages.stream().mapToInt(Page::rows).toArray());
    this.starts = new Column[pages.size()];
    this.targets = new Column[pages.size()];
    this.codes = new Column[pages.size()];
    this.sizes = new int[pages.size()];
    this.runs = new int[pages.size()][];
    this.reach = new int[pages.size()];
    this.near = new byte[pages.size()][];
    this.reading = new Aside<>("uploads", () -> readAll(ghosts, parts));
  }

  private boolean readAll(int[][] ghosts, Parts parts) {
    Pool<Edges> scratch = new Pool<>(Edges::new);
    try {
      List<Integer> due =
          IntStream.range(0, pages.size())
              .boxed()
              .sorted(Comparator.comparingDouble(this::turn))
              .toList();
      parts.fetch(
          due.stream().map(page -> layout.part(pages.get(page))).toList(),
          (body, place) -> scratch.use(edges -> take(due.get(place), body, ghosts, edges)));
      return true;
    } finally {
      tell(() -> hasEnded = true);
    }
  }

  private double turn(int page) {
    return tiling.turn(pages.get(page).firstVertex(), pages.get(page).firstVertex() + 1);
  }

  private synchronized void tell(Runnable change) {
    change.run();
    notifyAll();
  }

  /** Waits for the edges of the owned vertices in {@code [from, to)}. */
  void await(int from, int to) {
    int first = rows.owner(from);
    int last = rows.owner(to - 1);
    if (!arrive(() -> stored.nextClearBit(first) > last)) awaitAll();
  }

  /** Waits until some of the items pass a test of {@link #areWhole}, and returns those. */
  <T> List<T> awaitSome(List<T> items, Predicate<T> hasCome) {
    if (!arrive(() -> items.stream().anyMatch(hasCome))) awaitAll();
    return items.stream().filter(hasCome).toList();
  }

  /** Whether all parts of these pages, and those between them, have come. */
  synchronized boolean areWhole(int firstPage, int lastPage) {
    return whole.nextClearBit(firstPage) > lastPage;
  }

  /** Throws whatever has ended the reading. */
  void awaitAll() {
    var _ = reading.await();
  }

  private synchronized boolean arrive(BooleanSupplier hasCome) {
    try {
      while (!hasEnded && !hasCome.getAsBoolean()) wait();
      return !hasEnded;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }

  /** Stops reading. */
  @Override
  public void close() {
    reading.stop();
  }

  private void take(int number, byte[] body, int[][] ghosts, Edges scratch) {
    Page page = pages.get(number);
    EdgeLayers layers = layout.header(page.bank()).page(page.index());
    if (reach[number] > 0) {
      near[number] = body;
      tell(() -> whole.set(number));
      return;
    }
    if (SplitPage.isFar(body)) {
      scratch.reader.readFar(body, layers);
      runs[number] = scratch.reader.runs();
      reach[number] = page.firstOfBank() + scratch.reader.reach();
      store(number, scratch.reader.byRow(), ghosts[page.bank()], scratch);
      return;
    }
    boolean isFirst = starts[number] == null;
    if (isFirst && EdgePage.hasOnlyPairs(body)) {
      storePairs(number, layers.decodePairs(body), scratch);
      return;
    }
    IntArrayList blocks = new IntArrayList();
    EdgePage read =
        isFirst
            ? layers.decode(List.of(body), blocks::add)
            : layers.decodeRest(pairs(number, scratch), body, blocks::add);
    runs[number] =
        LabelRuns.starts(blocks.toIntArray(), read.firstRow(), read.firstRow() + page.rows());
    store(number, read, ghosts[page.bank()], scratch);
    tell(() -> whole.set(number));
  }

  private void storePairs(int number, EdgePage read, Edges scratch) {
    starts[number] = scratch.coder.write(read.start(), 0, read.rows() + 1);
    targets[number] = scratch.coder.write(read.target(), 0, read.start()[read.rows()]);
  }

  /** A page's first layer. */
  private EdgePage pairs(int number, Edges scratch) {
    int[] start = new int[starts[number].count()];
    int[] target = new int[targets[number].count()];
    scratch.coder.read(starts[number], 0, start.length, start, 0);
    scratch.coder.read(targets[number], 0, target.length, target, 0);
    return new EdgePage(pages.get(number).index() * EdgePage.ROWS, start, target, new int[0]);
  }

  private void store(int number, EdgePage read, int[] vertexOfGhost, Edges scratch) {
    int bank = pages.get(number).bank();
    int size = read.start()[read.rows()];
    int[] target = read.target();
    int[] step = read.step();
    int bankRows = tiling.banks().count(bank);
    int count = scratch.listFrom(bankRows, target, size);
    int[] places = scratch.places;
    int first = tiling.banks().first(bank);
    Hoist.arrays(target, step, places, vertexOfGhost);
    for (int i = 0; i < count; i++) {
      target[places[i]] = vertexOfGhost[target[places[i]] - bankRows] - first;
    }
    for (int e = 0; e < size; e++) {
      target[e] += first;
      step[e] = EntryCode.ofStep(step[e]);
    }
    sizes[number] = size;
    storePairs(number, read, scratch);
    codes[number] = scratch.coder.write(step, 0, size);
    tell(() -> stored.set(number));
  }

  /** By page, its {@link LabelRuns#starts}. */
  List<int[]> runs() {
    return List.of(runs);
  }

  /** By page, the id before which its near edges end, or zero if it has no near part. */
  int[] reach() {
    return reach;
  }

  byte[] near(int page) {
    return near[page];
  }

  long count() {
    return IntArrayList.wrap(sizes).intStream().asLongStream().sum();
  }

  /** Reads the edges of the owned vertices in {@code [from, to)}. */
  void read(int from, int to, Edges into) {
    into.size = 0;
    for (int first = from, end; first < to; first = end) {
      int page = rows.owner(first);
      end = Math.min(to, rows.first(page + 1));
      append(page, first - rows.first(page), end - first, into);
    }
  }

  private void append(int page, int firstRow, int count, Edges into) {
    int[] start = into.start;
    into.coder.read(starts[page], firstRow, firstRow + count + 1, start, 0);
    int at = into.size;
    into.size = Math.addExact(at, start[count] - start[0]);
    into.makeRoom(into.size);
    into.coder.read(targets[page], start[0], start[count], into.target, at);
    into.coder.read(codes[page], start[0], start[count], into.code, at);
    // Each row marks its first edge, and the marks run on: a loop for each row would be a guess.
    int[] source = into.source;
    Hoist.arrays(start, source);
    Arrays.fill(source, at, into.size, 0);
    for (int i = 0, vertex = pages.get(page).firstVertex() + firstRow; i < count; i++) {
      source[at + start[i] - start[0]] = vertex + i;
    }
    for (int e = at, vertex = 0, end = into.size; e < end; e++) {
      vertex = Math.max(vertex, source[e]);
      source[e] = vertex;
    }
  }
}
