package org.crosscut.graph;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import java.util.function.IntConsumer;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * One rank's part of an undirected weighted graph, in compressed sparse rows.
 *
 * <p>A <em>slot</em> is a local vertex number. Slots below {@link #owned} are this rank's vertices,
 * in global order. The rest are the <em>halo</em>: their neighbours that other ranks own, in about
 * the order in which the rows first name them. Each owned vertex has a row with all its edges,
 * sorted by the neighbour's global id, without loops or repeats. An edge stands in both its ends'
 * rows with the same weight.
 *
 * <p>Accessors return the backing arrays, which must not be changed. Those by entry may be longer
 * than {@link #entries}.
 */
public final class Graph {
  private static final int ROWS_A_CHUNK = 1 << 12;

  private final Team team;
  private final Partition partition;
  private final int first;
  private final int[] start;
  private final int[] target;
  private final float[] weight;
  private final Halo halo;

  private Graph(
      Team team, Partition partition, int[] start, int[] target, float[] weight, Halo halo) {
    this.team = team;
    this.partition = partition;
    this.first = partition.first(team.rank());
    this.start = start;
    this.target = target;
    this.weight = weight;
    this.halo = halo;
  }

  /**
   * Builds the graph from edges between global ids. Any rank may give any edge. Parallel edges add
   * up and loops are dropped; the result does not depend on order. Collective.
   */
  public static Graph build(Team team, Partition partition, List<EdgeList> edges) {
    List<EdgeSlice> slices = EdgeSlice.cut(edges);
    Rows rows =
        Rows.sort(
            team.size() == 1 ? slices : EdgeRouter.route(team, partition, slices),
            partition,
            team.rank());
    return ofRows(team, partition, rows.start(), rows.target(), rows.weight());
  }

  /**
   * Wraps rows that already have this class's form, but with global ids as targets. Takes over the
   * arrays, and renumbers the targets in place. Collective.
   */
  public static Graph ofRows(
      Team team, Partition partition, int[] start, int[] globalTarget, float[] weight) {
    HaloLayout layout =
        HaloLayout.localizeInPlace(partition, team.rank(), globalTarget, start[start.length - 1]);
    Halo halo = new Halo(team, partition, layout);
    return new Graph(team, partition, start, globalTarget, weight, halo);
  }

  /** As {@link #ofRows}, for rows that are read only a few times and have no locality. */
  public static Graph ofScatteredRows(
      Team team, Partition partition, int[] start, int[] globalTarget, float[] weight) {
    HaloLayout layout =
        HaloLayout.ascendingInPlace(partition, team.rank(), globalTarget, start[start.length - 1]);
    return new Graph(
        team, partition, start, globalTarget, weight, new Halo(team, partition, layout));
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
    return owned() + halo.ids().length;
  }

  /** The number of entries in this rank's rows. */
  public int entries() {
    return start[owned()];
  }

  /** Row v is the entries from {@code start[v]} to {@code start[v + 1]}. */
  public int[] start() {
    return start;
  }

  /** Each entry's neighbour, as a slot. */
  public int[] target() {
    return target;
  }

  public float[] weight() {
    return weight;
  }

  public int globalId(int slot) {
    int[] ids = halo.ids();
    if (ids.length == 0) {
      return first + slot;
    }
    // Whether a row's next neighbour is in the halo cannot be foreseen, so there is no branch.
    int isOwned = (slot - owned()) >> 31;
    return (first + slot) & isOwned | ids[(slot - owned()) & ~isOwned] & ~isOwned;
  }

  /** A new array of the weighted degrees by slot. Halo slots are zero until refreshed. */
  public double[] degrees() {
    double[] degrees = new double[slots()];
    Parallel.forRange(
        owned(),
        ROWS_A_CHUNK,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            double degree = 0;
            for (int e = start[v]; e < start[v + 1]; e++) {
              degree += weight[e];
            }
            degrees[v] = degree;
          }
        });
    return degrees;
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(int[] bySlot) {
    halo.refresh(bySlot);
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(byte[] bySlot) {
    halo.refresh(
        1,
        (vertices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            message[i] = bySlot[vertices[i]];
          }
        },
        (message, row, slot, count) -> System.arraycopy(message, row, bySlot, slot, count));
  }

  /**
   * Refreshes a halo that was right until its owners changed some vertices, and sends only those.
   * Collective.
   *
   * @param changed lists this rank's changed vertices; a team of one never calls it
   */
  public void refreshChanged(int[] bySlot, Consumer<IntConsumer> changed) {
    if (team.size() > 1) {
      BitSet marks = new BitSet(owned());
      changed.accept(marks::set);
      halo.refreshChanged(bySlot, marks);
    }
  }

  /** Fills the halo slots with their owners' values. Collective. */
  public void refresh(double[] bySlot) {
    refresh(bySlot, 1);
  }

  /** Fills the halo slots' rows of {@code width} numbers with their owners'. Collective. */
  public void refresh(double[] bySlot, int width) {
    RowCodecs.doubles(halo, bySlot, width);
  }

  /** Fills the halo slots' rows of {@code width} numbers with their owners'. Collective. */
  public void refresh(float[] bySlot, int width) {
    RowCodecs.floats(halo, bySlot, width);
  }

  /** For refreshing values that have a coding of their own. */
  public Halo halo() {
    return halo;
  }

  /**
   * Refreshes with half the bytes, for vectors that may be a little off. The owned rows are first
   * rounded in place to 8 significant bits, so all ranks still see one and the same vector. A team
   * of one has nothing to save, and does not round. Collective.
   */
  public void roundAndRefresh(float[] bySlot, int width) {
    if (team.size() == 1) {
      return;
    }
    Parallel.forRange(
        owned() * width,
        ROWS_A_CHUNK * width,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            int bits = Float.floatToRawIntBits(bySlot[i]);
            bySlot[i] = Float.intBitsToFloat((bits + (1 << (Short.SIZE - 1))) & (-1 << Short.SIZE));
          }
        });
    RowCodecs.upperHalves(halo, bySlot, width);
  }

  /** Folds the values in halo slots into their owners' entries. Collective. */
  public void combineHaloIntoOwners(int[] bySlot, IntBinaryOperator combine) {
    halo.combineIntoOwners(bySlot, combine);
  }

  /** The same edges with other weights, which the caller keeps symmetric. */
  public Graph withWeights(float[] newWeight) {
    return new Graph(team, partition, start, target, newWeight, halo);
  }

  /**
   * Other rows for the owned vertices, whose targets are this graph's slots. Its halo is the part
   * of this one that they name. Takes over the arrays, and renumbers the targets in place.
   * Collective.
   */
  public Graph withRows(int[] newStart, int[] newTarget, float[] newWeight) {
    Halo part = team.size() == 1 ? halo : halo.narrowInPlace(newTarget, newStart[owned()]);
    return new Graph(team, partition, newStart, newTarget, newWeight, part);
  }

  /**
   * Merges vertices that are given the same new id, and drops those given -1, as well as edges of
   * weight zero. Collective.
   */
  public Graph contract(int[] newGlobalIdOfSlot, Partition newPartition) {
    List<EdgeList> edges =
        Parallel.mapRanges(
            owned(), ROWS_A_CHUNK, (from, to) -> renumbered(from, to, newGlobalIdOfSlot));
    return build(team, newPartition, edges);
  }

  private EdgeList renumbered(int from, int to, int[] newId) {
    EdgeList edges = new EdgeList((start[to] - start[from]) / 2);
    for (int v = from; v < to; v++) {
      int a = newId[v];
      for (int e = start[v]; a >= 0 && e < start[v + 1]; e++) {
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
