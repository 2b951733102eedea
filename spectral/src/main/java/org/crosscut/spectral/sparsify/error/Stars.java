package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.codec.Packed;

/**
 * The errors of all vertices' <em>stars</em>. A star is the vector that is one at its vertex, and
 * at each neighbour has the value that would err most if all else were zero. Pairs of two
 * neighbours are taken to end at zero, so the errors are estimates.
 *
 * <p>The extreme eigenvectors of a sparse random matrix are local: each sits on one vertex, or on a
 * heavy pair, and fades within a few hops. Stars find that place in one pass, where random vectors
 * take twenty.
 *
 * @param steps by vertex, the upward error in a byte above the downward one
 * @param suspects by side, the vertices with the largest errors
 */
record Stars(char[] steps, int[][] suspects) {
  /** So a byte reaches to twice the limit. */
  static final int STEPS_A_LIMIT = 128;

  /** More suspects would each get too little of the region. */
  private static final int ENTRIES_A_SUSPECT = 23_000;

  private static final int VERTICES_A_SUSPECT = 200;

  /** Collective. */
  static Stars of(Comparison comparison, Diagonal diagonal, float limit) {
    int vertices = comparison.tiles().vertices();
    int count =
        Math.clamp(
            vertices / VERTICES_A_SUSPECT, 1, Region.entries(comparison) / ENTRIES_A_SUSPECT);
    char[] steps = new char[vertices];
    List<byte[]> byTile =
        comparison
            .exact()
            .gather(tile -> {
              float[] error = new StarSums(diagonal, limit, tile).errors(comparison);
              for (int v = tile.from(), to = tile.to(), at = 0;
                  v < to;
                  v++, at += Comparison.SIDES) {
                steps[v] =
                    (char) (steps(error[at + 1], limit) << Byte.SIZE | steps(error[at], limit));
              }
              return Packed.join(
                  Packed.of(worst(error, 0, tile.from(), count)),
                  Packed.of(worst(error, 1, tile.from(), count)));
            });
    comparison.tiles().share(steps);
    int[][] suspects = new int[Comparison.SIDES][];
    Arrays.setAll(
        suspects,
        side ->
            byTile.stream()
                .flatMapToLong(
                    some -> Arrays.stream(Packed.longs(some), side * count, (side + 1) * count))
                .sorted()
                .skip(Math.max(0, byTile.size() - 1L) * count)
                .filter(star -> star != 0)
                .mapToInt(star -> (int) star)
                .toArray());
    return new Stars(steps, suspects);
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
