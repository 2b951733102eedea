package org.crosscut.spectral.sparsify.error;

import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.slow.Halves;

/**
 * Lifts a fault of any shape out of noise on the whole share, for eight bytes a vertex.
 *
 * <p>If the best error so far is t, the vectors that err more are those on which &plusmn;(H - G) -
 * t G is positive. Each step is one of Chebyshev's recurrence for that form over the diagonal,
 * which holds all other vectors down. Unlike a {@link Probe} it keeps no products, and so needs
 * only two vectors a side, in {@link Halves}. Any vector is a witness, so rounding them does no
 * harm.
 */
final class WideSearch implements Leads {
  /** For each side, a vertex's product with G and then with H. */
  private static final int SUMS = 2 * Comparison.SIDES;

  /** The other side's true error may be this many times what has been found. */
  private static final double MARGIN = 1.1;

  private final Comparison comparison;
  private final Diagonal diagonal;
  private final double limit;
  private final double[] error = new double[Comparison.SIDES];
  private int[] current;
  private int[] previous;

  /** The next vector is 2x + (ofExact Gx + ofKept Hx) / degree, less the previous one. */
  private record Term(float ofExact, float ofKept) {}

  WideSearch(Comparison comparison, Diagonal diagonal, double limit, Start start) {
    int[] x = new int[comparison.tiles().vertices()];
    Parallel.forRange(
        x.length,
        1 << 14,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            x[v] = Halves.of(start.value(0, v), start.value(1, v));
          }
        });
    this.comparison = comparison;
    this.diagonal = diagonal;
    this.limit = limit;
    this.current = x;
    this.previous = x.clone();
  }

  /** Takes so many steps on both sides, each in one pass. Collective. */
  void run(int steps) {
    for (int step = 0; step < steps; step++) {
      Term low = term(0);
      Term high = term(1);
      double[] energy =
          comparison
              .exact()
              .sums(
                  SUMS,
                  (tile, into) -> {
                    float[] sums = new float[SUMS * (tile.to() - tile.from())];
                    multiply(tile, 0, sums);
                    comparison.kept().read(tile.index(), kept -> multiply(kept, 1, sums));
                    for (int v = tile.from(), at = 0; at < sums.length; v++, at += SUMS) {
                      advance(v, sums, at, low, high, into);
                    }
                  },
                  Shared.of(previous).atFarEnds());
      for (int side = 0; side < Comparison.SIDES && current.length > 0; side++) {
        error[side] =
            Math.max(
                error[side], Comparison.sign(side) * (energy[2 * side + 1] / energy[2 * side] - 1));
      }
      int[] next = previous;
      previous = current;
      current = next;
    }
    previous = new int[0];
    comparison.tiles().share(current);
  }

  /** A Laplacian is at most twice its diagonal, which bounds how negative the form can be. */
  private Term term(int side) {
    double gain = 2 / (error[side] + Math.max(limit, MARGIN * error[1 - side]));
    int sign = Comparison.sign(side);
    return new Term((float) (-gain * (sign + error[side])), (float) (gain * sign));
  }

  private float[] multiply(Tile tile, int graph, float[] sums) {
    int offset = graph - SUMS * tile.from();
    while (tile.next()) {
      if (tile.isInside()) {
        addAtBoth(tile.size(), tile.near, tile.far, tile.weight, offset, sums);
      } else {
        addAtNear(tile.size(), tile.near, tile.far, tile.weight, offset, sums);
      }
    }
    return sums;
  }

  private void addAtNear(
      int size, int[] near, int[] far, float[] weight, int offset, float[] sums) {
    int[] x = current;
    Hoist.arrays(near, far, weight, sums, x);
    for (int i = 0; i < size; i++) {
      flow(x[near[i]], x[far[i]], weight[i], sums, SUMS * near[i] + offset);
    }
  }

  private void addAtBoth(
      int size, int[] near, int[] far, float[] weight, int offset, float[] sums) {
    int[] x = current;
    Hoist.arrays(near, far, weight, sums, x);
    for (int i = 0; i < size; i++) {
      flow(x[near[i]], x[far[i]], weight[i], sums, SUMS * near[i] + offset);
      flow(x[near[i]], x[far[i]], -weight[i], sums, SUMS * far[i] + offset);
    }
  }

  private static void flow(int here, int there, float weight, float[] sums, int at) {
    sums[at] += weight * (Halves.first(here) - Halves.first(there));
    sums[at + 2] += weight * (Halves.second(here) - Halves.second(there));
  }

  private void advance(int v, float[] sums, int at, Term low, Term high, double[] energy) {
    float degree = diagonal.degree(v);
    float ground = (float) comparison.ground(v, degree);
    float down = Halves.first(current[v]);
    float up = Halves.second(current[v]);
    float exactDown = sums[at] + ground * down;
    float keptDown = sums[at + 1] + ground * down;
    float exactUp = sums[at + 2] + ground * up;
    float keptUp = sums[at + 3] + ground * up;
    energy[0] += (double) down * exactDown;
    energy[1] += (double) down * keptDown;
    energy[2] += (double) up * exactUp;
    energy[3] += (double) up * keptUp;
    previous[v] =
        Halves.of(
            2 * down
                + (low.ofExact * exactDown + low.ofKept * keptDown) / degree
                - Halves.first(previous[v]),
            2 * up
                + (high.ofExact * exactUp + high.ofKept * keptUp) / degree
                - Halves.second(previous[v]));
  }

  @Override
  public float value(int side, int v) {
    return side == 0 ? Halves.first(current[v]) : Halves.second(current[v]);
  }

  /** By vertex, its part of one side's mass, which stands for its energy. */
  private Largest.Score parts(int side) {
    double total =
        Parallel.sum(
            current.length,
            1 << 14,
            (from, to) -> {
              double sum = 0;
              for (int v = from; v < to; v++) {
                sum += diagonal.mass(v, value(side, v));
              }
              return sum;
            });
    return v -> (float) (diagonal.mass(v, value(side, v)) / total);
  }

  Finding finding(int side) {
    return new Finding(
        side,
        error[side],
        part -> {
          Largest.Score parts = parts(side);
          for (int v = 0; v < current.length; v++) {
            part.is(v, parts.of(v));
          }
        });
  }

  @Override
  public Region region(int side) {
    return new Region(
        comparison,
        Largest.items(current.length, parts(side), diagonal::pairs, Region.entries(comparison)));
  }
}
