package org.crosscut.graph.codec;

/**
 * Edge weights as whole steps on a logarithmic scale: step s stands for 2<sup>s/4</sup>. Rounding
 * moves a weight by at most 9.1%, which hides the amount and counts toward the sparsifier's error.
 * The steps cover all normal floats, about 1e-38 to 3e38.
 */
public final class WeightCode {
  public static final int STEPS_AN_OCTAVE = 4;
  public static final int MIN_STEP = Float.MIN_EXPONENT * STEPS_AN_OCTAVE;
  public static final int MAX_STEP = (Float.MAX_EXPONENT + 1) * STEPS_AN_OCTAVE - 1;

  /** The most that rounding changes a weight by, as a fraction of it. */
  public static final double MAX_ERROR = StrictMath.pow(2, 0.5 / STEPS_AN_OCTAVE) - 1;

  private static final int QUARTER_SHIFT = 21;

  private static final float[] WEIGHTS = new float[MAX_STEP - MIN_STEP + 1];

  /** The significands at which rounding moves on to the next step. */
  private static final int[] MIDPOINTS = new int[STEPS_AN_OCTAVE];

  static {
    for (int step = MIN_STEP; step <= MAX_STEP; step++) {
      WEIGHTS[step - MIN_STEP] = (float) StrictMath.pow(2, (double) step / STEPS_AN_OCTAVE);
    }
    for (int i = 0; i < STEPS_AN_OCTAVE; i++) {
      MIDPOINTS[i] = significand((float) StrictMath.pow(2, (i + 0.5) / STEPS_AN_OCTAVE));
    }
  }

  private WeightCode() {}

  /** The nearest step to a positive weight. One beyond the scale gets the step at its end. */
  public static int step(float weight) {
    if (!(weight > 0)) {
      throw new IllegalArgumentException("a weight must be positive, got " + weight);
    }
    // Each quarter of an octave's significands holds one midpoint.
    int quarter = significand(weight) >>> QUARTER_SHIFT;
    int reached = (MIDPOINTS[quarter] - 1 - significand(weight)) >>> 31;
    int step = Math.getExponent(weight) * STEPS_AN_OCTAVE + quarter + reached;
    return Math.clamp(step, MIN_STEP, MAX_STEP);
  }

  private static int significand(float weight) {
    return Float.floatToRawIntBits(weight) & 0x007fffff;
  }

  /** The weight of a step from {@link #MIN_STEP} to {@link #MAX_STEP}. */
  public static float weight(int step) {
    return WEIGHTS[step - MIN_STEP];
  }

  /** The weight as it will be decoded. */
  public static float round(float weight) {
    return weight(step(weight));
  }
}
