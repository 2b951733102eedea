package org.crosscut.base.codec;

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

  private static final int SIGNIFICAND_MASK = 0x007fffff;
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

  // The tables' first octave as constants: each midpoint, and by how much the bits rise there.
  private static final int FIRST_MIDPOINT = MIDPOINTS[0];
  private static final int SECOND_MIDPOINT = MIDPOINTS[1];
  private static final int THIRD_MIDPOINT = MIDPOINTS[2];
  private static final int FOURTH_MIDPOINT = MIDPOINTS[3];
  private static final int FIRST_RISE = bits(1) - bits(0);
  private static final int SECOND_RISE = bits(2) - bits(1);
  private static final int THIRD_RISE = bits(3) - bits(2);
  private static final int FOURTH_RISE = bits(4) - bits(3);

  private static final int LOWEST_BITS = bits(MIN_STEP);
  private static final int HIGHEST_BITS = bits(MAX_STEP);

  private WeightCode() {}

  private static int bits(int step) {
    return Float.floatToRawIntBits(weight(step));
  }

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
    return Float.floatToRawIntBits(weight) & SIGNIFICAND_MASK;
  }

  /** The weight of a step from {@link #MIN_STEP} to {@link #MAX_STEP}. */
  public static float weight(int step) {
    return WEIGHTS[step - MIN_STEP];
  }

  /** The weight as it will be decoded. */
  public static float round(float weight) {
    return weight(step(weight));
  }

  /**
   * The same on a weight's bits, with no table and no branch, so that a loop can use vector
   * instructions. What is not positive becomes the lowest step.
   */
  public static int roundBits(int bits) {
    int within = Math.min(Math.max(bits, LOWEST_BITS), HIGHEST_BITS);
    int significand = within & SIGNIFICAND_MASK;
    return (within - significand)
        + ((FIRST_MIDPOINT - 1 - significand) >> 31 & FIRST_RISE)
        + ((SECOND_MIDPOINT - 1 - significand) >> 31 & SECOND_RISE)
        + ((THIRD_MIDPOINT - 1 - significand) >> 31 & THIRD_RISE)
        + ((FOURTH_MIDPOINT - 1 - significand) >> 31 & FOURTH_RISE);
  }
}
