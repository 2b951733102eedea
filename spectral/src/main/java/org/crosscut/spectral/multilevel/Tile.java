package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Regions.FREE;
import static org.crosscut.spectral.multilevel.Regions.OUT;

import java.util.stream.IntStream;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.tuning.Tuning;

/**
 * One of the {@link Tiles}, as a graph of its own.
 *
 * @param heldOut some of its edges, which the graph lacks
 * @param label by vertex: {@link Regions#FREE} for those that are at home here
 * @param atHome their number
 * @param offered the number of vertices that were free
 */
@SuppressWarnings("ArrayRecordComponent")
record Tile(Graph graph, EdgeList heldOut, int[] label, int atHome, int offered) {
  /** A vertex belongs in a tile, or in a community, that has this share of its votes. */
  static final float QUORUM = 1f / 3;

  /** One edge in this many is held out; a power of two. */
  private static final int HELD_OUT = 8;

  /** A tile in which fewer are at home would show its communities no better than the whole. */
  private static final double LEAST_SHARE_AT_HOME = 0.6;

  /** Larger patches are less pure, and smaller ones have too few links to be merged well. */
  private static final int MOST_IN_PATCH = 512;

  /** The rows from which a patch's links are summed. */
  private static final int ROWS_A_PATCH = 128;

  /** Regions are pure enough to be compared once a sweep moves less than this share. */
  private static final double CALM_SHARE = 0.15;

  /**
   * Where communities keep less, so few votes leave them mixed, and the tile counts for nothing.
   */
  private static final double LEAST_KEPT_SHARE = 0.92;

  /** {@link Siblings} costs their cube. So many are left only of a graph like a heap of chains. */
  private static final int MOST_REGIONS = 1024;

  private static final int ROWS_A_BATCH = 256;
  private static final Numbering NONE = new Numbering(new int[0], 0);

  /** Copies so many rows, from one on, without the edges that lead to others. */
  static Tile cut(Graph whole, int[] outerLabel, int from, int length) {
    long entries = IntStream.range(from, from + length).mapToLong(whole::length).sum();
    Rows rows = whole.rows();
    int[] start = new int[length + 1];
    int[] target = new int[Math.toIntExact(entries + 1)];
    float[] weight = new float[target.length];
    EdgeList heldOut = new EdgeList(target.length / (2 * HELD_OUT));
    int[] label = new int[length];
    int atHome = 0;
    int offered = 0;
    for (int v = 0, at = 0; v < length; v++) {
      if (v % ROWS_A_BATCH == 0) {
        rows.read(from + v, from + Math.min(length, v + ROWS_A_BATCH));
      }
      int[] outerTarget = rows.target();
      float[] outerWeight = rows.weight();
      int first = rows.start()[v % ROWS_A_BATCH];
      int end = rows.start()[v % ROWS_A_BATCH + 1];
      heldOut.makeRoom(end - first);
      float all = 0;
      float near = 0;
      // Each flag is -1 or 0, as a branch would be a guess.
      for (int e = first; e < end; e++) {
        int other = outerTarget[e] - from;
        float vote = outerWeight[e];
        int inside = ~(other | length - 1 - other) >> 31;
        int held = (v + other & HELD_OUT - 1) - 1 >> 31;
        heldOut.addIf((inside & held & v - other) >>> 31, v, other, vote);
        target[at] = other;
        weight[at] = vote;
        at -= inside & ~held;
        all += vote;
        near += Float.intBitsToFloat(Float.floatToRawIntBits(vote) & inside);
      }
      start[v + 1] = at;
      label[v] = outerLabel[from + v] == FREE && near > QUORUM * all ? FREE : OUT;
      atHome += label[v] == FREE ? 1 : 0;
      offered += outerLabel[from + v] == FREE ? 1 : 0;
    }
    Graph graph = Graph.ofRows(Team.SOLO, Partition.even(length, 1), start, target, weight);
    return new Tile(graph, heldOut, label, atHome, offered);
  }

  /**
   * By vertex, its community or a negative label. {@link Patches} are merged into a few regions for
   * each cluster, votes make those pure, and the {@link Siblings} among them are joined.
   *
   * @param cluster the vertices in a mean cluster
   */
  Numbering communities(double cluster, Tuning tuning, long seed) {
    if (atHome <= LEAST_SHARE_AT_HOME * offered) {
      return NONE;
    }
    int patchSize = (int) Math.min(cluster / tuning.seedsACluster(), MOST_IN_PATCH);
    int patches = Patches.growInPlace(graph, label, patchSize, seed);
    // Two close communities part only if several regions last in them. Joining is for Siblings.
    Cover cover = new Cover(graph, label, 0, cluster / tuning.nodesACluster(), tuning, seed);
    cover.expectFloods();
    cover.adopt(patches);
    int k = (int) Math.ceil(atHome / cluster);
    int stride = Math.max(1, patchSize / ROWS_A_PATCH);
    Aggregates nodes =
        Contraction.rough(Aggregates.weighting(graph, stride), label, patches, stride);
    cover.renumber(Merging.fragments(nodes, tuning.nodesACluster() * k, tuning).number());
    if (cover.count() > MOST_REGIONS) {
      return NONE;
    }
    cover.voteInOrder(tuning.purifyingSweeps(), CALM_SHARE * atHome);
    cover.dropEmpty();
    cover.renumber(Siblings.of(heldOut, label, cover.count()).number());
    return keptShare() < LEAST_KEPT_SHARE ? NONE : new Numbering(label, cover.count());
  }

  /** Of the held-out votes between vertices with regions, the share inside one. */
  private double keptShare() {
    double kept = 0;
    double all = Double.MIN_NORMAL;
    for (int i = 0; i < heldOut.size(); i++) {
      int a = label[heldOut.from()[i]];
      int b = label[heldOut.to()[i]];
      float vote = (a | b) < 0 ? 0 : heldOut.weight()[i];
      all += vote;
      kept += a == b ? vote : 0;
    }
    return kept / all;
  }
}
