package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Joins those of a tile's few regions that are only chance parts of one community.
 *
 * <p>Votes cut even a random graph into parts that keep most of their weight, so regions are judged
 * by edges that were <em>held out</em> of the votes. Those fall on chance parts at random, and stay
 * inside true ones. The closest two sets are joined until one is left, and a set of that tree
 * becomes one region if its parts hardly keep more than by chance.
 */
final class Siblings {
  // Parts are distinct if they keep more than this, from chance (0) to all (1), and so many
  // standard errors. Mixtures of two communities differ only a little, and the search can still
  // join them.
  private static final double LEAST_SEPARATION = 0.02;
  private static final double ERRORS = 2;

  /** Parts that keep this much are distinct however few their edges. */
  private static final double SURE_SEPARATION = 0.5;

  /** The weight of an edge, averaged by weight. */
  private final double usualEdge;

  /** Between sets, each named by its lowest region. The diagonal has the weight inside. */
  private final double[][] weight;

  /** The same between regions. */
  private final double[][] byRegion;

  private final double[] volume;

  private Siblings(double[][] weight, double usualEdge) {
    this.usualEdge = usualEdge;
    this.byRegion = weight;
    this.weight = Arrays.stream(weight).map(double[]::clone).toArray(double[][]::new);
    this.volume = Arrays.stream(weight).mapToDouble(row -> Arrays.stream(row).sum()).toArray();
  }

  /** The tile's labels are below {@code count}. */
  static Siblings of(TileGraph tile, int count) {
    double[][] weight = new double[count][count];
    double sum = 0;
    double squares = 0;
    for (int i = 0; i < tile.heldOutCount; i++) {
      int a = tile.label[(int) (tile.heldOut[i] >> Integer.SIZE)];
      int b = tile.label[TileGraph.neighbour((int) tile.heldOut[i])];
      if (a >= 0 && b >= 0) {
        double vote = TileGraph.vote((int) tile.heldOut[i]);
        weight[a][b] += vote;
        weight[b][a] += vote;
        sum += vote;
        squares += vote * vote;
      }
    }
    return new Siblings(weight, squares / sum);
  }

  /** Of the held-out votes between regions, the share inside one. */
  double keptShare() {
    double kept = 0;
    double all = Double.MIN_NORMAL;
    for (int a = 0; a < byRegion.length; a++) {
      for (int b = 0; b < byRegion.length; b++) {
        all += byRegion[a][b];
        kept += a == b ? byRegion[a][b] : 0;
      }
    }
    return kept / all;
  }

  /** Call it once. */
  Numbering joins() {
    int count = volume.length;
    DisjointSets tree = new DisjointSets(count);
    DisjointSets whole = new DisjointSets(count);

    for (int pair = closest(); pair >= 0; pair = closest()) {
      int kept = pair / count;
      absorb(weight, volume, kept, pair % count);
      tree.union(kept, pair % count);
      int[] regions = IntStream.range(kept, count).filter(r -> tree.find(r) == kept).toArray();
      if (!areDistinct(byRegion, regions, whole)) {
        Arrays.stream(regions).forEach(region -> whole.union(kept, region));
      }
    }
    return Numbering.of(whole, count);
  }

  /** Judges the parts that these regions lie in, by the weight among the regions. */
  private boolean areDistinct(double[][] weight, int[] regions, DisjointSets parts) {
    int[] part = Arrays.stream(regions).map(parts::find).toArray();
    double[] held = new double[weight.length];
    double inside = 0;
    for (int a = 0; a < regions.length; a++) {
      for (int b = 0; b < regions.length; b++) {
        held[part[a]] += weight[regions[a]][regions[b]];
        inside += part[a] == part[b] ? weight[regions[a]][regions[b]] : 0;
      }
    }
    double all = Arrays.stream(held).sum();
    double chance = Arrays.stream(held).map(votes -> votes * votes).sum() / all;
    double error = Math.sqrt(2 * usualEdge / all * chance / (all - chance));
    double separation = (inside - chance) / (all - chance);
    return separation > Math.min(SURE_SEPARATION, LEAST_SEPARATION + ERRORS * error);
  }

  /** The lower set times their number plus the higher, or -1 if no two are linked. */
  private int closest() {
    double[] scale = Arrays.stream(volume).map(votes -> StrictMath.pow(votes, -0.75)).toArray();
    int pair = -1;
    double most = 0;
    for (int a = 0; a < scale.length; a++) {
      for (int b = a + 1; volume[a] > 0 && b < scale.length; b++) {
        double closeness = weight[a][b] > 0 ? weight[a][b] * scale[a] * scale[b] : 0;
        if (closeness > most) {
          most = closeness;
          pair = a * scale.length + b;
        }
      }
    }
    return pair;
  }

  /** Adds one set's row, column and volume to another's. */
  static void absorb(double[][] weight, double[] volume, int kept, int gone) {
    for (double[] row : weight) {
      row[kept] += row[gone];
      row[gone] = 0;
    }
    Arrays.setAll(weight[kept], other -> weight[kept][other] + weight[gone][other]);
    volume[kept] += volume[gone];
    volume[gone] = 0;
  }
}
