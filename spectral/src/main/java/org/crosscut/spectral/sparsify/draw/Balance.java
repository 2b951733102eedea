package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.jspecify.annotations.Nullable;

/** How far a sample leaves each vertex of a tile from its degree, and how freely it can move. */
final class Balance {
  /**
   * A raised edge can overshoot by more than a dropped one falls short, so errors lean upward. The
   * aim is below the degree by this part of the limit on the error, times the local conductance.
   */
  private static final double LEAN_IN_LIMITS = 0.04;

  /** In parts of the weight that counts, so that its rounding cannot cause a strong pull. */
  private static final float LEAST_ROOM = 1 / 16f;

  // Of the vertices that were last read.

  /** The degree aimed at, less the sampled one. A row that was not sampled does not lean. */
  final float[] missing = new float[Tile.CHUNK];

  /** What a pull of one at the vertex adds to its degree. */
  final float[] room = new float[Tile.CHUNK];

  /** The inverse of the local resistance. */
  final float[] conductance = new float[Tile.CHUNK];

  private final float[] sampled = new float[Tile.CHUNK];
  private final int[] bits = new int[Tile.CHUNK];
  private final Ends ends;
  private final int from;
  private final float[] due;
  private final Sums counted;
  private final @Nullable Sums mobility;

  /**
   * Sums one tile of a sample.
   *
   * @param moves whether the room is wanted
   */
  Balance(List<Pairs> sample, int index, Ends ends, float[][] due, boolean moves) {
    this.from = sample.getFirst().tiles().from(index);
    int to = sample.getFirst().tiles().to(index);
    this.ends = ends;
    this.due = due[index];
    this.counted = new Sums(from, to);
    this.mobility = moves ? new Sums(from, to) : null;
    for (Pairs file : sample) {
      try (Tile tile = file.open(index)) {
        while (tile.next()) {
          add(tile);
        }
      }
    }
  }

  /** The columns serve as scratch. */
  private void add(Tile tile) {
    int size = tile.size();
    Drawn.countedWeights(size, tile.weightBits, bits, tile.weight);
    counted.add(tile, tile.weight, tile.weight);
    if (mobility != null) {
      Drawn.mobilities(size, tile.weightBits, bits, room);
      mobility.add(tile, room, room);
    }
  }

  /** Fills the columns for up to a chunk of vertices. */
  void read(int first, int count) {
    System.arraycopy(ends.table(), first, bits, 0, count);
    Magnitudes.values(count, bits, Character.SIZE, bits, conductance);
    System.arraycopy(due, first - from, missing, 0, count);
    if (mobility != null) {
      mobility.read(first, count, room);
      widenInPlace(count, missing, room);
    }
    counted.read(first, count, sampled);
    leanInPlace(
        count, (float) (LEAN_IN_LIMITS * ends.budget().limit()), sampled, conductance, missing);
  }

  private static void widenInPlace(int count, float[] due, float[] room) {
    Hoist.arrays(due, room);
    for (int i = 0; i < count; i++) {
      room[i] = Math.max(room[i], LEAST_ROOM * due[i]);
    }
  }

  /** Turns roots of resistances into conductances, and what is due into what is missing. */
  private static void leanInPlace(
      int count, float lean, float[] counted, float[] root, float[] due) {
    Hoist.arrays(counted, root, due);
    for (int i = 0; i < count; i++) {
      float lacking = due[i] - counted[i];
      float inverse = 1 / root[i];
      root[i] = inverse * inverse;
      due[i] = lacking - Math.min(Math.abs(lacking), lean * inverse * inverse);
    }
  }
}
