package org.crosscut.spectral.sparsify.measure;

import static org.crosscut.spectral.sparsify.measure.ErrorProbe.SIDES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Follows the {@link Suspects}' vectors outward for a few hops, without a pass over the share.
 *
 * <p>Each neighbour takes the value that would err most, as in a {@linkplain Stars star}. What a
 * vertex has received and not yet passed on is <em>pending</em>, and each hop passes on only the
 * largest of those, as Andersen, Chung and Lang (2006) push PageRank. So the work does not grow
 * with the share.
 */
final class Ripples {
  private static final int HOPS = 3;

  /** The entries that a hop reads for either side. */
  private static final int ENTRIES_A_HOP = 50_000;

  private final Comparison comparison;
  private final Graph share;
  private final float limit;

  // With a number for each side of each owned vertex.
  private final float[] value;
  private final float[] pending;

  private final boolean[] isReached;
  private final IntArrayList reached = new IntArrayList();

  private Ripples(Comparison comparison, double limit) {
    this.comparison = comparison;
    this.share = comparison.exact();
    this.limit = (float) limit;
    this.value = new float[share.owned() * SIDES];
    this.pending = new float[value.length];
    this.isReached = new boolean[share.owned()];
  }

  /** The region that the vectors from these owned vertices, by side, fill most. Collective. */
  static Region from(Comparison comparison, int[][] suspects, double limit) {
    Ripples ripples = new Ripples(comparison, limit);
    for (int side = 0; side < SIDES; side++) {
      for (int v : suspects[side]) {
        ripples.add(v, side, 1 / (float) Math.sqrt(comparison.diagonal()[v]));
      }
    }
    for (int hop = 0; hop < HOPS; hop++) {
      ripples.hop(hop == 0);
    }
    int[] rows = Indices.where(ripples.isReached.length, v -> ripples.isReached[v]);
    return Region.around(comparison, rows, ripples.value);
  }

  /** The first hop passes on all suspects, however long their rows are. */
  private void hop(boolean isFirst) {
    int[] rows = reached.toIntArray();
    float[][] mass = comparison.masses(rows, pending);
    float[] least =
        isFirst
            ? new float[] {Float.MIN_NORMAL, Float.MIN_NORMAL}
            : Region.thresholds(share, rows, mass, ENTRIES_A_HOP, ENTRIES_A_HOP);
    IntArrayList[] messages = new IntArrayList[share.team().size()];
    Arrays.setAll(messages, _ -> new IntArrayList());
    for (int side = 0; side < SIDES; side++) {
      for (int i = 0; i < rows.length; i++) {
        if (mass[side][i] >= least[side]) {
          passOn(rows[i], side, messages);
        }
      }
    }
    int[][] pushes = Arrays.stream(messages).map(IntArrayList::toIntArray).toArray(int[][]::new);
    for (int[] message : Collectives.exchange(share.team(), pushes)) {
      for (int at = 0; at < message.length; at += 2) {
        follow(message[at] / SIDES, message[at] % SIDES, Float.intBitsToFloat(message[at + 1]));
      }
    }
  }

  /** A push is the place in its owner's arrays, and the force on it. */
  private void passOn(int v, int side, IntArrayList[] messages) {
    float moved = pending[v * SIDES + side];
    pending[v * SIDES + side] = 0;
    for (int e = share.start()[v], rank = 0; e < share.start()[v + 1]; e++) {
      float weight = share.weight()[e];
      float force = Stars.force(limit, 2 * side - 1, weight, comparison.kept()[e] - weight);
      int id = share.globalId(share.target()[e]);
      rank = share.partition().owner(id, rank);
      messages[rank].add((id - share.partition().first(rank)) * SIDES + side);
      messages[rank].add(Float.floatToRawIntBits(force * moved));
    }
  }

  private void follow(int v, int side, float force) {
    float degree = comparison.diagonal()[v];
    add(
        v,
        side,
        force / Stars.stiffness(limit, 2 * side - 1, degree, comparison.diagonalChange()[v]));
  }

  private void add(int v, int side, float more) {
    value[v * SIDES + side] += more;
    pending[v * SIDES + side] += more;
    if (!isReached[v]) {
      isReached[v] = true;
      reached.add(v);
    }
  }
}
