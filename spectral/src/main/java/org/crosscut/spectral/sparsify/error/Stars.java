package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosscut.base.Counts;
import org.crosscut.base.codec.Packed;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;

/**
 * The errors of all vertices' <em>stars</em>. A star is the vector that is one at its vertex, and
 * at each neighbour has the value that would err most if all else were zero. Pairs of two
 * neighbours are taken to end at zero, so the errors are estimates.
 *
 * <p>The extreme eigenvectors of a sparse random matrix are local: each sits on one vertex, or on a
 * heavy pair, and fades within a few hops. Stars find that place in one pass, where random vectors
 * take twenty.
 */
final class Stars {
  /** So a byte reaches to twice the limit. */
  static final int STEPS_A_LIMIT = 128;

  /** More suspects would each get too little of the region. */
  private static final int ENTRIES_A_SUSPECT = 23_000;

  private static final int VERTICES_A_SUSPECT = 200;

  private final Diagonal diagonal;
  private final float limit;
  private final int count;
  private final char[] steps;

  /** By tile, the {@link #worst} of one side and then of the other. */
  private final long[][] worstByTile;

  private Stars(Comparison comparison, Diagonal diagonal, float limit) {
    int vertices = comparison.tiles().vertices();
    this.diagonal = diagonal;
    this.limit = limit;
    this.count =
        Math.clamp(
            vertices / VERTICES_A_SUSPECT, 1, Region.entries(comparison) / ENTRIES_A_SUSPECT);
    this.steps = new char[vertices];
    this.worstByTile = new long[comparison.tiles().count()][];
  }

  /** Collective. */
  static Stars of(Comparison comparison, Diagonal diagonal, float limit) {
    Stars stars = new Stars(comparison, diagonal, limit);
    stars.renew(comparison, _ -> true);
    return stars;
  }

  /** Scores some tiles again, after the diagonal's were summed again. Collective. */
  void renew(Comparison changed, IntPredicate tiles) {
    List<byte[]> byTile =
        changed
            .exact()
            .gather(
                tile -> tiles.test(tile.index()) ? score(changed, tile) : new byte[0],
                Shared.of(steps).atFarEnds().where(tiles));
    for (int tile = 0; tile < worstByTile.length; tile++) {
      if (tiles.test(tile)) {
        worstByTile[tile] = Packed.longs(byTile.get(tile));
      }
    }
  }

  private byte[] score(Comparison comparison, Tile tile) {
    float[] error = new StarSums(diagonal, limit, tile).errors(comparison);
    for (int v = tile.from(), to = tile.to(), at = 0; v < to; v++, at += Comparison.SIDES) {
      steps[v] = (char) (steps(error[at + 1], limit) << Byte.SIZE | steps(error[at], limit));
    }
    return Packed.join(
        Packed.of(worst(error, 0, tile.from(), count)),
        Packed.of(worst(error, 1, tile.from(), count)));
  }

  /** By vertex, the upward error in a byte above the downward one. */
  char[] steps() {
    return steps;
  }

  /** The largest error of a star, to either side. */
  float largest() {
    long largest = Arrays.stream(worstByTile).flatMapToLong(Arrays::stream).reduce(0, Math::max);
    return Float.intBitsToFloat((int) (largest >>> Integer.SIZE));
  }

  /** By side, the vertices with the largest errors. */
  int[][] suspects() {
    int[][] suspects = new int[Comparison.SIDES][];
    Arrays.setAll(
        suspects,
        side ->
            Arrays.stream(worstByTile)
                .flatMapToLong(some -> Arrays.stream(some, side * count, (side + 1) * count))
                .sorted()
                .skip(Math.max(0, worstByTile.length - 1L) * count)
                .filter(star -> star != 0)
                .mapToInt(star -> (int) star)
                .toArray());
    return suspects;
  }

  private static int steps(float error, float limit) {
    return Math.min(0xff, (int) (error * (STEPS_A_LIMIT / limit) + 0.5f));
  }

  /** The largest positive errors of one side, each above its vertex, and zeros for the rest. */
  private static long[] worst(float[] error, int side, int from, int count) {
    long[] worst = new long[count];
    int least = 0;
    for (int at = side; at < error.length; at += Comparison.SIDES) {
      int bits = Float.floatToRawIntBits(error[at]);
      if (bits > least) {
        worst[0] = (long) bits << Integer.SIZE | from + at / Comparison.SIDES;
        Counts.finishSortInPlace(worst);
        least = (int) (worst[0] >>> Integer.SIZE);
      }
    }
    return worst;
  }
}
