package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Pool;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Slabs;
import org.crosscut.hub.round.Listed.Edges;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.SplitPage;
import org.crosscut.protocol.wire.SplitReader;

/**
 * The edges on one rank's pages, each at the row that listed it. A part is decoded when it arrives,
 * in the background. But once rows are being written, a {@link SplitPage}'s near part is kept as it
 * came.
 */
final class Uploaded implements AutoCloseable {
  private final Layout layout;
  private final Tiling tiling;
  private final List<Page> pages;

  /** Owned vertices by page. */
  private final Partition rows;

  private final int firstVertex;
  private final Slabs slabs = new Slabs();

  /** By bank, its {@link Ghosts#tables table}, until its far parts have been read. */
  private final int[][] ghosts;

  // By page.
  private final Listed[] first;
  private final List<List<Listed>> far;
  private final int[] partsRead;
  private final Map<Integer, byte[]> firstLayer = new ConcurrentHashMap<>();
  private final int[][] runs;
  private final int[] endOfBlocks;
  private final int[] reach;
  private final int[] partsBeforeNear;
  private final MemorySegment[] near;
  private final Decoded[] decoded;

  // The pages that have their first edges, all that are not near, and all.
  private final BitSet stored = new BitSet();
  private final BitSet weighed = new BitSet();
  private final BitSet whole = new BitSet();

  private final Aside<Boolean> reading;
  private boolean hasEnded;
  private volatile boolean isWriting;

  /** Begins to read the pages. {@code ghosts} are the {@link Ghosts#tables}. */
  Uploaded(int rank, Layout layout, Tiling tiling, int[][] ghosts, Parts parts, Progress progress) {
    this.layout = layout;
    this.tiling = tiling;
    this.pages = tiling.pages(rank);
    this.rows =
        Partition.ofSizes(
            pages.isEmpty() ? new int[1] : pages.stream().mapToInt(Page::rows).toArray());
    this.firstVertex = tiling.vertices().first(rank);
    this.ghosts = ghosts;
    this.first = new Listed[pages.size()];
    this.far = new ArrayList<>(Collections.nCopies(pages.size(), List.of()));
    this.partsRead = new int[pages.size()];

    this.runs = new int[pages.size()][];
    this.partsBeforeNear = new int[pages.size()];
    this.endOfBlocks = new int[pages.size()];
    this.reach = new int[pages.size()];
    this.near = new MemorySegment[pages.size()];
    this.decoded = new Decoded[pages.size()];
    this.reading = new Aside<>("uploads", () -> readAll(parts, progress));
  }

  private boolean readAll(Parts parts, Progress progress) {
    Pool<Edges> scratch = new Pool<>(Edges::new);
    try (var _ = progress.span("pages")) {
      List<Page> due = inTurn();
      parts.fetch(
          due.stream().map(layout::part).toList(),
          (body, place) -> scratch.use(edges -> take(numberOf(due.get(place)), body, edges)));
      return true;
    } finally {
      tell(() -> hasEnded = true);
    }
  }

  /** Its pages, in the order in which they would come from banks that keep step. */
  List<Page> inTurn() {
    return pages.stream()
        .sorted(
            Comparator.comparingDouble(
                page -> tiling.turn(page.firstVertex(), page.firstVertex() + 1)))
        .toList();
  }

  private int numberOf(Page page) {
    return rows.owner(page.firstVertex() - firstVertex);
  }

  private synchronized void tell(Runnable change) {
    change.run();
    notifyAll();
  }

  /** Waits for a page's first part. An early one has no codes. */
  Listed awaitFirst(Page page) {
    return first[await(stored, numberOf(page))];
  }

  /** Waits for all its edges but the near ones: the first part's, and any that were added. */
  List<Listed> awaitFar(Page page) {
    return far.get(await(weighed, numberOf(page)));
  }

  private int await(BitSet done, int page) {
    if (!arrive(() -> done.get(page))) awaitAll();
    return page;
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

  private void take(int number, byte[] body, Edges scratch) {
    Page page = pages.get(number);
    EdgeLayers layers = layout.header(page.bank()).page(page.index());
    int before = partsRead[number]++;
    if (before == 0 && SplitPage.isEarly(body)) {
      scratch.reader.readEarly(body, layers);
      noteBlocks(number, scratch.reader);
      first[number] = list(page, scratch.reader.byRow(), scratch);
      tell(() -> stored.set(number));
    } else if (reach[number] > 0) {
      if (isWriting) {
        near[number] = slabs.keep(MemorySegment.ofArray(body));
      } else {
        readNear(number, body, scratch);
        decoded[number] = Decoded.of(scratch, slabs);
      }
      tell(() -> whole.set(number));
    } else if (!firstLayer.containsKey(number) && (before > 0 || SplitPage.isFar(body))) {
      scratch.reader.readFar(body, layers);
      takeFar(number, scratch);
    } else if (before == 0 && EdgePage.hasOnlyPairs(body)) {
      firstLayer.put(number, body);
    } else {
      IntArrayList blocks = new IntArrayList();
      byte[] pairs = firstLayer.remove(number);
      EdgePage read =
          layers.decode(pairs == null ? List.of(body) : List.of(pairs, body), blocks::add);
      runs[number] =
          LabelRuns.starts(blocks.toIntArray(), read.firstRow(), read.firstRow() + page.rows());
      first[number] = list(page, read, scratch).weighed(read.step(), slabs, scratch);
      hasFar(number, List.of(first[number]));
      tell(() -> whole.set(number));
    }
  }

  private Listed list(Page page, EdgePage edges, Edges scratch) {
    int bank = page.bank();
    return Listed.of(page, edges, tiling.banks().count(bank), ghosts[bank], slabs, scratch);
  }

  private void takeFar(int number, Edges scratch) {
    Page page = pages.get(number);
    SplitReader reader = scratch.reader;
    noteBlocks(number, reader);
    reach[number] = page.firstOfBank() + reader.reach();
    partsBeforeNear[number] = partsRead[number];
    boolean isFirst = partsRead[number] == 1;
    SplitReader.requireSteps(isFirst ? 0 : first[number].size(), reader.earlySteps().length);
    EdgePage read = reader.byRow();
    Listed own = list(page, read, scratch).weighed(read.step(), slabs, scratch);
    if (isFirst) first[number] = own;
    hasFar(
        number,
        isFirst
            ? List.of(own)
            : List.of(first[number].weighed(reader.earlySteps(), slabs, scratch), own));
  }

  private synchronized void hasFar(int number, List<Listed> all) {
    far.set(number, all);
    stored.set(number);
    weighed.set(number);
    if (weighed.nextClearBit(0) == pages.size()) Arrays.fill(ghosts, new int[0]);
    notifyAll();
  }

  /** With other blocks, a pair could be both near and far. */
  private void noteBlocks(int number, SplitReader reader) {
    if (runs[number] == null) {
      runs[number] = reader.runs();
      endOfBlocks[number] = reader.reach();
    } else if (!Arrays.equals(runs[number], reader.runs())
        || endOfBlocks[number] != reader.reach()) {
      throw disagreement(pages.get(number));
    }
  }

  static FormatException disagreement(Page page) {
    return new FormatException(
        "the parts of page %d of bank %d disagree on its blocks"
            .formatted(page.index(), page.bank()));
  }

  void beginWriting() {
    isWriting = true;
  }

  /** Reads a near part that has come. */
  void readNear(int number, Edges into) {
    if (decoded[number] != null) {
      decoded[number].read(into);
    } else {
      readNear(number, near[number].toArray(ValueLayout.JAVA_BYTE), into);
    }
  }

  private void readNear(int number, byte[] body, Edges into) {
    Page page = pages.get(number);
    into.readNear(body, layout.header(page.bank()).page(page.index()));
    noteBlocks(number, into.reader);
  }

  /** For whatever else is needed until the rows are written. */
  Slabs slabs() {
    return slabs;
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

  /** Of the far edges. */
  long count() {
    return far.stream().flatMap(List::stream).mapToLong(Listed::size).sum();
  }
}
