package org.crosscut.graph;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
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

  private final int[] start;
  private final boolean[] isCoded;
  private final LongAdder count = new LongAdder();

  /**
   * Collective.
   *
   * @param named all neighbours that other ranks own; any other of their vertices gets a slot too
   */
  public GraphWriter(Team team, Partition partition, Distinct named, long aboutEntries) {
    int pages = Math.ceilDiv(partition.count(team.rank()), Graph.PAGE_ROWS);
    this.team = team;
    this.partition = partition;
    this.halo = new Halo(team, partition, named);
    this.start = new int[partition.count(team.rank()) + 1];
    this.isCoded = new boolean[pages];
    Arrays.fill(isCoded, true);
    this.targets = new Shelf(pages, aboutEntries);
    this.weights = new Shelf(pages, aboutEntries);
  }

  /** Replaces so many ids, which are owned or were named, by their slots. */
  public void toSlotsInPlace(int[] ids, int size) {
    halo.toSlotsInPlace(ids, 0, size);
  }

  /**
   * Takes the rows of one page, from any thread and in any order.
   *
   * @param rowStart the entries of owned vertex v begin at {@code rowStart[v - from]}, from zero on
   * @param code by entry, its {@link EntryCode}
   */
  public void write(int from, int to, int[] rowStart, int[] slot, int[] code, Column.Coder coder) {
    int size = rowStart[to - from];
    System.arraycopy(rowStart, 1, start, from + 1, to - from);
    targets.putPlain(from / Graph.PAGE_ROWS, coder, slot, size);
    weights.putPlain(from / Graph.PAGE_ROWS, coder, code, size);
    count.add(size);
  }

  /** Lets the rows be read that have been written so far. None may be written meanwhile. */
  public void publish() {
    targets.publish();
    weights.publish();
  }

  /** A new reader of the published rows, for one thread, which lasts until the {@link #finish}. */
  public Rows rows() {
    return new Rows(new Entries.InColumns(start, 0, targets, weights, isCoded), null);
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
    Entries entries =
        new Entries.InColumns(start, count.sum(), targets.seal(), weights.seal(), isCoded);
    return new Graph(team, partition, entries, halo);
  }
}
