package org.crosscut.spectral.kernel;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.crosscut.spectral.kernel.Block.INTS;
import static org.crosscut.spectral.kernel.Block.ROUNDING;
import static org.crosscut.spectral.kernel.Block.UPPER;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernel on the Vector API, with vectors of 128 bits, which every processor has.
 *
 * <p>Each row is a call of its own, which gets the loop compiled after a few thousand rows: until
 * then every vector is an allocation. So is one that passes to or from a helper of ours, whenever
 * the JIT declines to inline that, and so there are none.
 */
final class VectorKernel implements Kernel {
  private static final VectorSpecies<Integer> ROW = IntVector.SPECIES_128;
  private static final VectorSpecies<Float> HALF = FloatVector.SPECIES_128;

  @Override
  public void stepRowInPlace(Matrix matrix, int i, Step step, int[] x, int[] y) {
    int[] target = matrix.target();
    float[] weight = matrix.weight();
    FloatVector upper = FloatVector.zero(HALF);
    FloatVector lower = upper;
    for (int e = matrix.start()[i], end = matrix.start()[i + 1]; e < end; e++) {
      IntVector far = IntVector.fromArray(ROW, x, target[e] * INTS);
      FloatVector factor = FloatVector.broadcast(HALF, weight[e]);
      upper = upper.add(far.and(UPPER).reinterpretAsFloats().mul(factor));
      lower = lower.add(far.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().mul(factor));
    }
    int at = matrix.vertex()[i] * INTS;
    IntVector current = IntVector.fromArray(ROW, x, at);
    IntVector previous = IntVector.fromArray(ROW, y, at);
    upper =
        upper
            .mul(step.neighbours())
            .add(current.and(UPPER).reinterpretAsFloats().mul(step.current()))
            .add(previous.and(UPPER).reinterpretAsFloats().mul(step.previous()));
    lower =
        lower
            .mul(step.neighbours())
            .add(current.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().mul(step.current()))
            .add(previous.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().mul(step.previous()));
    IntVector lowerHalves = lower.reinterpretAsInts().add(ROUNDING).lanewise(LSHR, Short.SIZE);
    upper.reinterpretAsInts().add(ROUNDING).and(UPPER).or(lowerHalves).intoArray(y, at);
  }

  @Override
  public void squareDistances(int[] block, int row, int[] others, int from, int to, float[] parts) {
    IntVector near = IntVector.fromArray(ROW, block, row * INTS);
    FloatVector nearUpper = near.and(UPPER).reinterpretAsFloats();
    FloatVector nearLower = near.lanewise(LSHL, Short.SIZE).reinterpretAsFloats();
    for (int place = from; place < to; place++) {
      IntVector far = IntVector.fromArray(ROW, block, others[place] * INTS);
      FloatVector upper = far.and(UPPER).reinterpretAsFloats().sub(nearUpper);
      FloatVector lower = far.lanewise(LSHL, Short.SIZE).reinterpretAsFloats().sub(nearLower);
      upper.mul(upper).add(lower.mul(lower)).intoArray(parts, place * INTS);
    }
  }
}
