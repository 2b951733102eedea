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
      out.putSigned(context + 1, step(amount));
    }
  }

  /** Reads what {@link #put} wrote under {@code context} and the context after it. */
  public double get(SymbolReader in, int context) {
    return in.get(context) == 0 ? 0 : amount(in.getSigned(context + 1));
  }

  /** What the amount would be after {@link #put} and {@link #get}. */
  public double round(double amount) {
    return amount == 0 ? 0 : amount(step(amount));
  }

  private int step(double amount) {
    return (int) Math.round(Math.log(amount) / Math.log(2) * stepsAnOctave);
  }

  private double amount(int step) {
    return StrictMath.pow(2, (double) step / stepsAnOctave);
  }
}
