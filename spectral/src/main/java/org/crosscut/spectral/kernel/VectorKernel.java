package org.crosscut.spectral.kernel;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import org.crosscut.graph.Graph;

/**
 * The kernel on the Vector API.
 *
 * <p>It uses one species throughout. The JIT compiles a vector call to one instruction only while
 * the species is a constant, and a gather is bound by memory, so 512 bits gain little over 256.
 * Each row is a call of its own, which gets the loop compiled after a few thousand rows: until then
 * every vector is an allocation.
 */
final class VectorKernel implements Kernel {
  private static final VectorSpecies<Float> SPECIES =
      FloatVector.SPECIES_PREFERRED.length() >= 8
          ? FloatVector.SPECIES_256
          : FloatVector.SPECIES_128;
  private static final int LANES = SPECIES.length();

  private final ScalarKernel scalar = new ScalarKernel();

  @Override
  public void stepRowsInPlace(
      Graph graph, float[] rowScale, Step step, float[] x, float[] y, int width, int from, int to) {
    if (width % LANES != 0) {
      scalar.stepRowsInPlace(graph, rowScale, step, x, y, width, from, to);
      return;
    }
    if (width == LANES) {
      // A constant width leaves fewer instructions between loads, so more misses overlap.
      for (int v = from; v < to; v++) {
        stepLanes(graph, rowScale[v], step, x, y, LANES, v, 0);
      }
      return;
    }
    for (int v = from; v < to; v++) {
      for (int column = 0; column < width; column += LANES) {
        stepLanes(graph, rowScale[v], step, x, y, width, v, column);
      }
    }
  }

  private static void stepLanes(
      Graph graph, float scale, Step step, float[] x, float[] y, int width, int v, int column) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    FloatVector sum = FloatVector.zero(SPECIES);
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      sum = sum.add(load(x, target[e] * width + column).mul(weight[e]));
    }
    int at = v * width + column;
    sum.mul(step.neighbours() * scale)
        .add(load(x, at).mul(step.current()))
        .add(load(y, at).mul(step.previous()))
        .intoArray(y, at);
  }

  @Override
  public float squareDistance(float[] a, int aOffset, float[] b, int bOffset, int length) {
    int whole = SPECIES.loopBound(length);
    FloatVector sum = FloatVector.zero(SPECIES);
    for (int i = 0; i < whole; i += LANES) {
      FloatVector difference = load(a, aOffset + i).sub(load(b, bOffset + i));
      sum = sum.add(difference.mul(difference));
    }
    return total(sum)
        + scalar.squareDistance(a, aOffset + whole, b, bOffset + whole, length - whole);
  }

  /**
   * Adds the lanes in a fixed order. {@link FloatVector#reduceLanes} may change its order when the
   * JIT compiles it, which would make results depend on timing.
   */
  private static float total(FloatVector sum) {
    float four = (sum.lane(0) + sum.lane(1)) + (sum.lane(2) + sum.lane(3));
    return LANES == 4 ? four : four + ((sum.lane(4) + sum.lane(5)) + (sum.lane(6) + sum.lane(7)));
  }

  private static FloatVector load(float[] values, int offset) {
    return FloatVector.fromArray(SPECIES, values, offset);
  }
}
