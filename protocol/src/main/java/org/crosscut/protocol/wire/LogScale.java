package org.crosscut.protocol.wire;

/**
 * Amounts rounded to a geometric ladder, so that the relative error is the same at every magnitude.
 * Zero stays exactly zero.
 */
public record LogScale(int stepsAnOctave) {
  /** For sums that leave a bank: off by at most 0.37%. */
  public static final LogScale SUMS = new LogScale(96);

  public void put(SymbolWriter out, int context, double amount) {
    if (!(amount >= 0 && amount < Double.POSITIVE_INFINITY)) {
      throw new IllegalArgumentException("an amount must be finite and not negative");
    }
    out.put(context, amount == 0 ? 0 : 1);
    if (amount > 0) {
      out.putSigned(context + 1, (int) Math.round(Math.log(amount) / Math.log(2) * stepsAnOctave));
    }
  }

  /** Reads what {@link #put} wrote under {@code context} and the context after it. */
  public double get(SymbolReader in, int context) {
    return in.get(context) == 0
        ? 0
        : StrictMath.pow(2, (double) in.getSigned(context + 1) / stepsAnOctave);
  }
}
