package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Finds the communities of one of the {@link Tiles}. {@link Patches} are merged into a few regions
 * for each cluster, votes make those pure, and the {@link Siblings} among them are joined.
 *
 * @param cluster the vertices in a mean cluster
 */
record Tile(TileGraph graph, double cluster, Tuning tuning) {
  /** A vertex belongs in a tile, or in a community, that has this share of its votes. */
  static final float QUORUM = 1f / 3;

  /** A tile in which fewer are at home would show its communities no better than the whole. */
  private static final double LEAST_SHARE_AT_HOME = 0.6;

  /** Larger patches are less pure, and smaller ones have too few links to be merged well. */
  private static final int MOST_IN_PATCH = 512;

  /** Regions are pure enough to be compared once a sweep moves less than this share. */
  private static final double CALM_SHARE = 0.15;

  /**
   * Where communities keep less, so few votes leave them mixed, and the tile counts for nothing.
   */
  private static final double LEAST_KEPT_SHARE = 0.92;

  /** Rows that together have less of their votes in the tile may belong to a community outside. */
  private static final double SURE_SHARE = 0.55;

  /** {@link Siblings} costs their cube. So many are left only of a graph like a heap of chains. */
  private static final int MOST_REGIONS = 1024;

  /**
   * What a tile shows.
   *
   * @param community by row, or a negative label; empty if the tile counts for nothing
   * @param sure marks each 64 rows whose communities need no votes on the whole graph
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Found(short[] community, int count, long[] sure) {
    static final Found NOTHING = new Found(new short[0], 0, new long[0]);
  }

  /** Searches so many rows, from one on. Only the {@link Regions#FREE} ones take part. */
  Found search(Graph money, int[] label, int from, int length, long seed) {
    if (graph.fill(money, label, from, length) <= LEAST_SHARE_AT_HOME) {
      return Found.NOTHING;
    }
    int atHome = graph.sizes(0)[TileGraph.OFFSET + Regions.FREE];
    int patchSize = (int) Math.min(cluster / tuning.seedsACluster(), MOST_IN_PATCH);
    int wanted = tuning.nodesACluster() * (int) Math.ceil(atHome / cluster);
    Numbering regions =
        Merging.fragments(new Patches(graph, patchSize, seed).nodes(), wanted, tuning);
    if (regions.count() > MOST_REGIONS) {
      return Found.NOTHING;
    }
    graph.renumber(regions.number());
    Numbering whole = Siblings.of(graph, purify(regions.count(), CALM_SHARE * atHome)).joins();
    graph.renumber(whole.number());
    // Chance parts had split each row's votes for its own community.
    graph.sweep(DoubleStream.generate(() -> 1).limit(whole.count()).toArray());
    if (Siblings.of(graph, whole.count()).keptShare() < LEAST_KEPT_SHARE) {
      return Found.NOTHING;
    }
    long[] sure =
        Marks.where(Math.ceilDiv(length, Long.SIZE), word -> graph.nearShare(word) > SURE_SHARE);
    return new Found(Arrays.copyOf(graph.label, length), whole.count(), sure);
  }

  /** Returns the number of regions that are left. */
  private int purify(int regions, double calmMoves) {
    // Two close communities part only if several regions last in them. Joining is for Siblings.
    double usualSize = cluster / tuning.nodesACluster();
    double[] appeal = new double[regions];
    for (int sweep = 0; sweep < tuning.purifyingSweeps(); sweep++) {
      int[] size = graph.sizes(regions);
      Arrays.setAll(appeal, region -> 1 / (1 + size[TileGraph.OFFSET + region] / usualSize));
      if (graph.sweep(appeal) <= calmMoves) {
        break;
      }
    }
    int[] size = graph.sizes(regions);
    int[] number = new int[regions];
    int left = 0;
    for (int region = 0; region < regions; region++) {
      number[region] = size[TileGraph.OFFSET + region] > 0 ? left++ : Regions.OUT;
    }
    graph.renumber(number);
    return left;
  }
}
