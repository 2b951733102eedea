package org.crosscut.spectral.kernel;

import jdk.incubator.vector.FloatVector;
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
