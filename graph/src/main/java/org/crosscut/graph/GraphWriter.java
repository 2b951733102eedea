package org.crosscut.graph;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/** Makes a packed {@link Graph} of rows that are never all in the heap. */
public final class GraphWriter {
  /** So many owned vertices, from a multiple on, are {@linkplain #refresh refreshed} together. */
  public static final int STRETCH = Halo.STRETCH;

  private final Team team;
  private final Partition partition;
  private final Halo halo;
  private final Shelf targets;
  private final Shelf weights;

  /** Until the end, a row's end is counted from its page's first entry. */
  private final int[] start;

  private final int[] entriesOfPage;
  private final boolean[] isCoded;

  /**
   * Collective.
   *
   * @param named all neighbours that other ranks own; any other of their vertices gets a slot too
   */
  public GraphWriter(Team team, Partition partition, Distinct named, long aboutEntries) {
    this(
        team,
        partition,
        new Halo(team, partition, named),
        new Shelf(pages(team, partition), aboutEntries),
        new Shelf(pages(team, partition), aboutEntries));
  }

  GraphWriter(Team team, Partition partition, Halo halo, Shelf targets, Shelf weights) {
    this.team = team;
    this.partition = partition;
    this.halo = halo;
    this.start = new int[partition.count(team.rank()) + 1];
    this.entriesOfPage = new int[pages(team, partition)];
    this.isCoded = new boolean[entriesOfPage.length];
    Arrays.fill(isCoded, true);
    this.targets = targets;
    this.weights = weights;
  }

  private static int pages(Team team, Partition partition) {
    return Math.ceilDiv(partition.count(team.rank()), Graph.PAGE_ROWS);
  }

  /**
   * Takes the rows of some whole pages, from any thread and in any order.
   *
   * @param rowStart the entries of owned vertex v begin at {@code rowStart[v - from]}
   * @param target global ids, which are used up
   * @param code by entry, its {@link EntryCode}
   */
  public void write(
      int from, int to, int[] rowStart, int[] target, int[] code, Column.Coder coder) {
    for (int first = from, last; first < to; first = last) {
      last = first + Math.min(to - first, Graph.PAGE_ROWS);
      int page = first / Graph.PAGE_ROWS;
      int begin = rowStart[first - from];
      int end = rowStart[last - from];
      count(first, last, rowStart, first - from);
      halo.toSlotsInPlace(target, begin, end);
      targets.put(page, coder.write(target, begin, end));
      weights.put(page, coder.write(code, begin, end));
    }
  }

  /** Notes the lengths of one page's rows, whose starts begin at {@code rowStart[at]}. */
  void count(int from, int to, int[] rowStart, int at) {
    for (int v = from + 1; v <= to; v++) {
      start[v] = rowStart[at + v - from] - rowStart[at];
    }
    entriesOfPage[from / Graph.PAGE_ROWS] = start[to];
  }

  /** Lets the rows be read that have been written so far. None may be written meanwhile. */
  public void publish() {
    targets.publish();
    weights.publish();
  }

  /** A new reader of the published rows, for one thread, which lasts until the {@link #finish}. */
  public Rows rows() {
    return new Rows(new Entries.InColumns(start, 0, targets, weights, isCoded), null, false);
  }

  public int owned() {
    return start.length - 1;
  }

  public int slots() {
    return halo.slots();
  }

  /** {@link Graph#refresh} for the stretches whose first vertex their owner chooses. Collective. */
  public void refresh(char[] bySlot, IntPredicate isChosen) {
    halo.refreshSome(BySlot.of(bySlot), isChosen);
  }

  /** Once all rows are written. */
  public Graph finish() {
    long[] before = new long[entriesOfPage.length + 1];
    for (int page = 0; page < entriesOfPage.length; page++) {
      before[page + 1] = before[page] + entriesOfPage[page];
    }
    Parallel.forRange(
        start.length - 1,
        Graph.PAGE_ROWS,
        (from, to) -> {
          for (int v = from, shift = (int) before[from / Graph.PAGE_ROWS]; v < to; v++) {
            start[v + 1] += shift;
          }
        });
    long count = before[entriesOfPage.length];
    Entries entries = new Entries.InColumns(start, count, targets.seal(), weights.seal(), isCoded);
    return new Graph(team, partition, entries, halo);
  }
}
