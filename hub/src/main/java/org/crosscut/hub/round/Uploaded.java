package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Partition;
import org.crosscut.hub.round.Listed.Edges;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.SplitReader;

/**
 * The edges on one rank's pages, each at the row that listed it. A page is decoded when it arrives,
 * in the background, and packed at once. A {@link SplitPage}'s near part is kept as it came.
 */
final class Uploaded implements AutoCloseable {
  private final Layout layout;
  private final Tiling tiling;
  private final List<Page> pages;

  /** Owned vertices by page. */
  private final Partition rows;

  /** The edges of each page's first part, or of both its layers. */
  private final Listed first;

  /** Those of a far part that follows an early one. */
  private final Listed added;

  // By page.
  private final int[] partsRead;
  private final Map<Integer, byte[]> firstLayer = new ConcurrentHashMap<>();
  private final int[][] runs;
  private final int[] reach;
  private final int[] partsBeforeNear;
  private final byte[][] near;

  // The pages that have their first edges, all that are not near, and all.
  private final BitSet stored = new BitSet();
  private final BitSet weighed = new BitSet();
  private final BitSet whole = new BitSet();

  private final Aside<Boolean> reading;
  private boolean hasEnded;

  /** Begins to read the pages. {@code ghosts} are the {@link Ghosts#tables}. */
  Uploaded(int rank, Layout layout, Tiling tiling, int[][] ghosts, Parts parts) {
    this.layout = layout;
    this.tiling = tiling;
    this.pages = tiling.pages(rank);
    this.rows =
        Partition.ofSizes(
            pages.isEmpty() ? new int[1] : pages.stream().mapToInt(Page::rows).toArray());
    this.first = new Listed(tiling, pages, rows);
    this.added = new Listed(tiling, pages, rows);
    this.partsRead = new int[pages.size()];

    this.runs = new int[pages.size()][];
    this.partsBeforeNear = new int[pages.size()];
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

  /** Waits for the {@link #first} edges of the owned vertices in {@code [from, to)}. */
  void await(int from, int to) {
    await(stored, from, to);
  }

  /** Waits for all but their near edges. */
  void awaitFar(int from, int to) {
    await(weighed, from, to);
  }

  private void await(BitSet done, int from, int to) {
    if (!arrive(() -> done.nextClearBit(rows.owner(from)) > rows.owner(to - 1))) awaitAll();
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
    int before = partsRead[number]++;
    if (before == 0 && SplitPage.isEarly(body)) {
      scratch.reader.readEarly(body, layers);
      first.putPairs(number, scratch.reader.byRow(), ghosts[page.bank()], scratch);
      tell(() -> stored.set(number));
    } else if (reach[number] > 0) {
      near[number] = body;
      tell(() -> whole.set(number));
    } else if (!firstLayer.containsKey(number) && (before > 0 || SplitPage.isFar(body))) {
      takeFar(number, body, ghosts[page.bank()], scratch);
    } else if (before == 0 && EdgePage.hasOnlyPairs(body)) {
      firstLayer.put(number, body);
    } else {
      IntArrayList blocks = new IntArrayList();
      byte[] pairs = firstLayer.remove(number);
      EdgePage read =
          layers.decode(pairs == null ? List.of(body) : List.of(pairs, body), blocks::add);
      runs[number] =
          LabelRuns.starts(blocks.toIntArray(), read.firstRow(), read.firstRow() + page.rows());
      first.put(number, read, ghosts[page.bank()], scratch);
      tell(() -> List.of(stored, weighed, whole).forEach(done -> done.set(number)));
    }
  }

  private void takeFar(int number, byte[] body, int[] vertexOfGhost, Edges scratch) {
    Page page = pages.get(number);
    SplitReader reader = scratch.reader;
    reader.readFar(body, layout.header(page.bank()).page(page.index()));
    runs[number] = reader.runs();
    reach[number] = page.firstOfBank() + reader.reach();
    partsBeforeNear[number] = partsRead[number];
    if (partsRead[number] == 1) {
      SplitReader.requireSteps(0, reader.earlySteps().length);
      first.put(number, reader.byRow(), vertexOfGhost, scratch);
    } else {
      first.putSteps(number, reader.earlySteps(), scratch);
      added.put(number, reader.byRow(), vertexOfGhost, scratch);
    }
    tell(() -> List.of(stored, weighed).forEach(done -> done.set(number)));
  }

  Listed first() {
    return first;
  }

  Listed added() {
    return added;
  }

  /** By page. */
  int[] partsBeforeNear() {
    return partsBeforeNear;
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
    return first.count() + added.count();
  }

  /** Reads the edges of the owned vertices in {@code [from, to)}, but for near ones. */
  void read(int from, int to, Edges into) {
    into.size = 0;
    first.read(from, to, true, into);
    added.read(from, to, true, into);
  }
}
