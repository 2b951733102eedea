package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Finds the communities of one of the {@link Tiles}. {@link Patches} are merged into a few regions
 * for each cluster, votes make those pure, and the {@link Siblings} among them are joined.
 *
 * @param cluster the rows of a mean cluster that take part
 * @param block as in {@link Tiles.Cut}
 */
record Tile(TileGraph graph, double cluster, double block, Tuning tuning) {
  /** A vertex belongs in a tile, or in a community, that has this share of its votes. */
  static final float QUORUM = 1f / 3;

  /** Smaller clusters are found after a few turns anyway, and a tile would have too many. */
  private static final int FEWEST_IN_CLUSTER = 256;

  /** A tile in which fewer are at home would show its communities no better than the whole. */
  static final double LEAST_SHARE_AT_HOME = 0.6;

  /** Larger patches are less pure, and smaller ones have too few links to be merged well. */
  private static final int MOST_IN_PATCH = 512;

  /** Regions are pure enough to be compared once a sweep moves less than this share. */
  private static final double CALM_SHARE = 0.15;

  // The same among close communities, before they are joined and after.
  private static final double CALM_CLOSE = 0.05;
  private static final double CALM_JOINED = 0.015;

  /** Close communities get so many times the patches and regions, or small ones are lost. */
  private static final int FINER = 2;

  /** With more in a tile, {@link Siblings} would cost more than all else. */
  private static final int MOST_CLUSTERS_IF_FINER = 48;

  /** In mean clusters. Without a penalty on size, a region would flood its whole family. */
  private static final double USUAL_JOINED = 3;

  /** Regions that keep this share of the votes that were held out need no more sweeps. */
  private static final double CLEAR_SHARE = 0.92;

  /** With less, more sweeps would leave them mixed, and the tile counts for nothing. */
  private static final double HOPELESS_SHARE = 0.45;

  /** Regions that are so many times larger than is expected may have fused communities. */
  private static final double MOST_IN_CLEAR = 4;

  /** Close communities keep so many times as much of those votes as of the others. */
  private static final double CONFIRMED_SHARE = 0.85;

  /** Rows that together have less of their votes in the tile may belong to a community outside. */
  static final double SURE_SHARE = 0.55;

  /** {@link Siblings} costs their cube. So many are left only of a graph like a heap of chains. */
  private static final int MOST_REGIONS = 1024;

  /**
   * What a tile shows.
   *
   * @param community by row, or a negative label; empty if the tile counts for nothing
   * @param inhabited as in {@link TileGraph}
   * @param sure marks each 64 rows whose communities need no votes on the whole graph
   * @param isClear whether nearly all votes stay in their community
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Found(short[] community, int count, int inhabited, long[] sure, boolean isClear) {
    static final Found NOTHING = new Found(new short[0], 0, 0, new long[0], true);
  }

  /** Fills a thread's copy with a tile's rows, and searches them. */
  static Found search(TileGraph copy, Rows money, Tiles.Cut cut, Tuning tuning, long seed) {
    if (cut.cluster() < FEWEST_IN_CLUSTER) {
      return Found.NOTHING;
    }
    int offered = copy.fill(money, cut, tuning.processorInMeanDegrees());
    int atHome = copy.sizes(0)[TileGraph.OFFSET + Regions.FREE];
    double cluster = cut.cluster() * offered / Math.max(1, copy.inhabited);
    return atHome <= LEAST_SHARE_AT_HOME * offered || cluster < FEWEST_IN_CLUSTER / 2.0
        ? Found.NOTHING
        : new Tile(copy, cluster, cut.block(), tuning).search(atHome, seed);
  }

  private Found search(int atHome, long seed) {
    int patchSize = (int) Math.min(cluster / tuning.seedsACluster(), MOST_IN_PATCH);
    Patches patches = new Patches(graph, patchSize, seed);
    int count = joined(patches.nodes(patches.count()), atHome, 1, CALM_SHARE);
    if (count == 0) {
      return Found.NOTHING;
    }
    // Chance parts had split each row's votes for its own community.
    graph.sweepStrays(count);
    double kept = Siblings.of(graph, count).keptShare();
    if (kept >= CLEAR_SHARE) {
      // One region that has flooded a bank's faint communities keeps everything too.
      boolean isFlooded = atHome > count * MOST_IN_CLEAR * Math.max(cluster, block);
      return isFlooded ? Found.NOTHING : found(count, true);
    }
    return kept < HOPELESS_SHARE || block == 0 ? Found.NOTHING : close(atHome, patchSize, seed);
  }

  /**
   * Starts again for close communities, whose patches are mixed until they have voted. Such
   * communities never keep nearly all. But unlike mixtures, they keep about as much of the edges
   * that were held out as of those that voted.
   */
  private Found close(int atHome, int patchSize, long seed) {
    graph.clear();
    int finer = atHome < MOST_CLUSTERS_IF_FINER * cluster ? FINER : 1;
    int size = Math.max(patchSize / finer, Math.ceilDiv(graph.rows, TileGraph.MOST_LABELS));
    Patches patches = new Patches(graph, size, seed);
    int grown = purify(patches.count(), CALM_SHARE * atHome, cluster);
    int count = joined(patches.nodes(grown), atHome, finer, CALM_CLOSE);
    if (count == 0) {
      return Found.NOTHING;
    }
    count = purify(count, CALM_JOINED * atHome, USUAL_JOINED * cluster);
    boolean isPure = Siblings.of(graph, count).keptShare() >= CONFIRMED_SHARE * graph.keptShare();
    return isPure ? found(count, false) : Found.NOTHING;
  }

  /** Merges, purifies and joins. Returns the regions that are left, or zero if too many are. */
  private int joined(Aggregates patches, int atHome, int finer, double calmShare) {
    int wanted = finer * tuning.nodesACluster() * (int) Math.ceil(atHome / cluster);
    Numbering regions = Merging.fragments(patches, wanted, tuning);
    if (regions.count() > MOST_REGIONS) {
      return 0;
    }
    graph.renumber(regions.number());
    // Two close communities part only if several regions last in them. Joining is for Siblings.
    int parts = purify(regions.count(), calmShare * atHome, cluster / tuning.nodesACluster());
    Numbering whole = Siblings.of(graph, parts).joins();
    graph.renumber(whole.number());
    return whole.count();
  }

  private Found found(int count, boolean isClear) {
    long[] sure =
        Marks.where(
            Math.ceilDiv(graph.rows, Long.SIZE), word -> graph.nearShare(word) > SURE_SHARE);
    return new Found(Arrays.copyOf(graph.label, graph.rows), count, graph.inhabited, sure, isClear);
  }

  /** Votes for a region beyond the usual size count less. Returns the number that are left. */
  private int purify(int regions, double calmMoves, double usualSize) {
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
