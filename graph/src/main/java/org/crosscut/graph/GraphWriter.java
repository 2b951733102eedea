package org.crosscut.graph;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/** Makes a packed {@link Graph} of rows that are never all in the heap. */
public final class GraphWriter {
  private final Team team;
  private final Partition partition;
  private final Halo halo;
  private final Shelf targets;
  private final Shelf weights;

  /** Until the end, a row's end is counted from its page's first entry. */
  private final int[] start;

  private final int[] entriesOfPage;

  /**
   * Collective.
   *
   * @param named all neighbours that other ranks own, and no other of their vertices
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
    boolean[] isCoded = new boolean[entriesOfPage.length];
    Arrays.fill(isCoded, true);
    long count = before[entriesOfPage.length];
    Entries entries = new Entries.InColumns(start, count, targets.seal(), weights.seal(), isCoded);
    return new Graph(team, partition, entries, halo);
  }
}
