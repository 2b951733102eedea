package org.crosscut.spectral.kernel;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;
import org.crosscut.graph.Graph;

/**
 * The kernel on the Vector API.
 *
 * <p>It uses one species throughout, as the JIT compiles a vector call to one instruction only
 * while the species is a constant. Each row is a call of its own, which gets the loop compiled
 * after a few thousand rows: until then every vector is an allocation.
 */
final class VectorKernel implements Kernel {
  private static final VectorSpecies<Float> SPECIES =
      FloatVector.SPECIES_PREFERRED.length() >= WIDTH
          ? FloatVector.SPECIES_256
          : FloatVector.SPECIES_128;
  private static final int LANES = SPECIES.length();

  private static final VectorShuffle<Float> SWAP_ONES = SPECIES.shuffleFromOp(lane -> lane ^ 1);
  private static final VectorShuffle<Float> SWAP_TWOS = SPECIES.shuffleFromOp(lane -> lane ^ 2);
  private static final VectorShuffle<Float> SWAP_FOURS =
      SPECIES.shuffleFromOp(lane -> (lane ^ 4) % LANES);
  private static final VectorMask<Float> ONES = VectorMask.fromLong(SPECIES, 0b10101010);
  private static final VectorMask<Float> TWOS = VectorMask.fromLong(SPECIES, 0b11001100);
  private static final VectorMask<Float> FOURS = VectorMask.fromLong(SPECIES, 0b11110000);

  @Override
  public void stepRowInPlace(Graph graph, int v, float scale, Step step, float[] x, float[] y) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int column = 0; column < WIDTH; column += LANES) {
      FloatVector sum = FloatVector.zero(SPECIES);
      for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
        sum = sum.add(load(x, target[e] * WIDTH + column).mul(weight[e]));
      }
      int at = v * WIDTH + column;
      sum.mul(step.neighbours() * scale)
          .add(load(x, at).mul(step.current()))
          .add(load(y, at).mul(step.previous()))
          .intoArray(y, at);
    }
  }

  @Override
  public float squareDistance(float[] a, int aRow, float[] b, int bRow) {
    FloatVector squares = squares(a, aRow * WIDTH, b, bRow * WIDTH);
    if (LANES < WIDTH) {
      squares = squares.add(squares(a, aRow * WIDTH + LANES, b, bRow * WIDTH + LANES));
    }
    return total(squares);
  }

  /** Eight sums across lanes share their shuffles, and add in the order of {@link #total}. */
  @Override
  public void squareDistances(
      float[] block, int row, int[] others, int from, int to, float[] into) {
    if (LANES < WIDTH) {
      Kernel.super.squareDistances(block, row, others, from, to, into);
      return;
    }
    for (int i = from; i < to; i += WIDTH) {
      FloatVector near = load(block, row * WIDTH);
      FloatVector first = fold(pair(block, near, others, i), pair(block, near, others, i + 2), TWOS, SWAP_TWOS);
      FloatVector second = fold(pair(block, near, others, i + 4), pair(block, near, others, i + 6), TWOS, SWAP_TWOS);
      fold(first, second, FOURS, SWAP_FOURS).intoArray(into, i);
    }
  }

  private static FloatVector pair(float[] block, FloatVector near, int[] others, int at) {
    FloatVector first = near.sub(load(block, others[at] * WIDTH));
    FloatVector second = near.sub(load(block, others[at + 1] * WIDTH));
    return fold(first.mul(first), second.mul(second), ONES, SWAP_ONES);
  }

  /** Adds each lane to the one that it swaps with: b's in the masked lanes, and a's elsewhere. */
  private static FloatVector fold(
      FloatVector a, FloatVector b, VectorMask<Float> ofB, VectorShuffle<Float> swap) {
    return a.blend(b, ofB).add(b.blend(a, ofB).rearrange(swap));
  }

  private static FloatVector squares(float[] a, int aOffset, float[] b, int bOffset) {
    FloatVector difference = load(a, aOffset).sub(load(b, bOffset));
    return difference.mul(difference);
  }

  /**
   * Adds the lanes in a fixed order. {@link FloatVector#reduceLanes} may change its order when the
   * JIT compiles it, which would make results depend on timing.
   */
  private static float total(FloatVector lanes) {
    FloatVector twos = lanes.add(lanes.rearrange(SWAP_ONES));
    FloatVector fours = twos.add(twos.rearrange(SWAP_TWOS));
    return LANES == 4 ? fours.lane(0) : fours.lane(0) + fours.lane(4);
  }

  private static FloatVector load(float[] values, int offset) {
    return FloatVector.fromArray(SPECIES, values, offset);
  }
}
