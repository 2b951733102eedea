package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Each vertex's sums, in one int. From the top it has G's degree with its ground (15 bits), H's
 * over that (12 bits), and the octave of its number of pairs (5 bits). A rank has those of its
 * tiles and their far ends, and must {@link #learn} any others.
 */
final class Diagonal implements Scan {
  /**
   * Keeps what is left of a rounded degree, once a heavy pair is taken from it, above the noise.
   */
  private static final double ROUNDING_SLACK = 0.014;

  private static final int LENGTH_BITS = 5;
  private static final int MOST_RATIO = (1 << 12) - 1;
  private static final int RATIO_OF_ONE = 1 << 10;
  private static final int DEGREE_MASK = -1 << 17;

  private final Comparison comparison;
  private final int[] codes;

  /** By own account, the brief of its number of pairs. */
  private final char[] lengths;

  private Diagonal(Comparison comparison) {
    this.comparison = comparison;
    this.lengths = new char[comparison.tiles().own()];
    this.codes = new int[comparison.tiles().vertices()];
  }

  /** Collective. */
  static Diagonal of(Comparison comparison) {
    Diagonal diagonal = new Diagonal(comparison);
    comparison.pass(diagonal);
    return diagonal;
  }

  /** Sums some tiles again, whose sample has changed. Collective. */
  void renew(Comparison changed, IntPredicate tiles) {
    changed.pass(tiles, this);
  }

  @Override
  public Reader open(int from, int to) {
    double[] exact = new double[2 * (to - from)];
    double[] kept = new double[to - from];
    Chunks sum =
        (tile, isKept) -> {
          for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
            int[] end = side == 0 ? tile.near : tile.far;
            if (isKept) {
              Columns.addAt(tile.size(), end, from, tile.weight, kept);
            } else {
              add(tile.size(), end, tile.weight, from, exact);
            }
          }
        };
    return new Reader(
        true,
        sum,
        () -> {
          for (int v = from, at = 0; v < to; v++, at += 2) {
            codes[v] = encode(v, exact[at], kept[v - from], (int) exact[at + 1]);
          }
          for (int v = from, end = Math.min(to, lengths.length); v < end; v++) {
            lengths[v] = Magnitudes.brief((float) exact[2 * (v - from) + 1]);
          }
          return NOTHING;
        });
  }

  /** Sums the weights, and counts them. */
  private static void add(int size, int[] end, float[] weight, int from, double[] sums) {
    Hoist.arrays(end, weight, sums);
    for (int i = 0; i < size; i++) {
      sums[2 * (end[i] - from)] += weight[i];
      sums[2 * (end[i] - from) + 1]++;
    }
  }

  private int encode(int v, double exact, double kept, int pairs) {
    double ground = comparison.ground(v, exact);
    float degree = (float) Math.min(Float.MAX_VALUE, (exact + ground) * (1 + ROUNDING_SLACK));
    int ratio =
        Math.min(MOST_RATIO, (int) (RATIO_OF_ONE * (kept + ground) / (exact + ground) + 0.5));
    return Float.floatToRawIntBits(degree) << 1 & DEGREE_MASK
        | ratio << LENGTH_BITS
        | Integer.SIZE - Integer.numberOfLeadingZeros(pairs);
  }

  @Override
  public List<Shared> written() {
    return List.of(Shared.of(codes).atFarEnds());
  }

  @Override
  public void finish(List<int[]> byTile) {}

  /** Gives every rank the codes of some vertices. Collective. */
  void learn(int[] vertices) {
    Tiles tiles = comparison.tiles();
    if (tiles.team().size() == 1) return;
    int[] mine =
        Arrays.stream(vertices)
            .filter(v -> tiles.isMine(tiles.tileOf(v)))
            .flatMap(v -> IntStream.of(v, codes[v]))
            .toArray();
    int[] all = Collectives.allGather(tiles.team(), mine);
    for (int at = 0; at < all.length; at += 2) codes[all[at]] = all[at + 1];
  }

  /** By vertex. */
  int[] codes() {
    return codes;
  }

  /** Positive, and about 1% too high. */
  static float degreeIn(int code) {
    return Float.intBitsToFloat(bitsOfDegreeIn(code));
  }

  static int bitsOfDegreeIn(int code) {
    return (code & DEGREE_MASK) >>> 1;
  }

  /** H's degree less G's, over G's. */
  static float changeIn(int code) {
    return ((code >>> LENGTH_BITS & MOST_RATIO) - RATIO_OF_ONE) * (1f / RATIO_OF_ONE);
  }

  float degree(int v) {
    return degreeIn(codes[v]);
  }

  /** The pairs of an own account of this rank, to 0.2%. */
  int length(int account) {
    return (int) Magnitudes.value(lengths[account]);
  }

  /** About how many pairs a vertex has. */
  int pairs(int v) {
    return (int) (11L << (codes[v] & (1 << LENGTH_BITS) - 1) >> 4);
  }

  /**
   * A vertex's degree times the square of its value. It is raised by up to a quarter, so that a
   * threshold can part those that equal weights make alike.
   */
  float mass(int v, float value) {
    return degree(v) * value * value * (1 + (v * 0x9e3779b9 >>> 2) * 0x1p-32f);
  }
}
