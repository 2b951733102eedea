package org.crosscut.protocol.wire;

import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.WeightCode;

/**
 * Writes or reads the weights of an {@link EdgePage}'s rows. Each step is coded less the mean of
 * the page's usual step and the row's earlier ones.
 *
 * @param rows the bank's; targets from there on are ghosts
 * @param firstContext the first of ten
 */
record StepCoder(EdgePage page, int usualStep, int rows, int firstContext) {
  private static final int EARLIER_STEPS = 4;

  /** Writes the usual step. */
  static StepCoder begin(EdgePage page, int rows, int firstContext, SymbolWriter out) {
    long sum = 0;
    for (int step : page.step()) {
      sum += step;
    }
    int usualStep = (int) Math.round((double) sum / Math.max(1, page.step().length));
    out.putSigned(RowCoder.SIZES, usualStep);
    return new StepCoder(page, usualStep, rows, firstContext);
  }

  /** Reads the usual step. */
  static StepCoder begin(EdgePage page, int rows, int firstContext, SymbolReader in) {
    return new StepCoder(page, in.getSigned(RowCoder.SIZES), rows, firstContext);
  }

  void write(int i, SymbolWriter out) {
    int[] step = page.step();
    long sum = usualStep;
    for (int first = page.start()[i], e = first; e < page.start()[i + 1]; sum += step[e++]) {
      out.putSigned(context(e - first, e), step[e] - mean(sum, e - first));
    }
  }

  void read(int i, SymbolReader in) {
    int[] step = page.step();
    long sum = usualStep;
    for (int first = page.start()[i], e = first; e < page.start()[i + 1]; sum += step[e++]) {
      step[e] = checked(in.getSigned(context(e - first, e)) + mean(sum, e - first));
    }
  }

  static int checked(int step) {
    if (outsideScale(step) < 0) {
      throw new FormatException("no weight has step " + step);
    }
    return step;
  }

  /** Negative if no weight has this step. */
  static long outsideScale(long step) {
    return (step - WeightCode.MIN_STEP) | (WeightCode.MAX_STEP - step);
  }

  private int context(int earlier, int e) {
    return firstContext + 2 * Math.min(earlier, EARLIER_STEPS) + (page.target()[e] < rows ? 0 : 1);
  }

  private static int mean(long sum, int earlier) {
    return (int) Math.floorDiv(sum, earlier + 1);
  }
}
