package org.crosscut.spectral.refine;

/** Overrides of constants by system property, for racing variants of the method. */
public final class Tune {
  private Tune() {}

  public static java.util.function.BiConsumer<String, int[]> hook = (a, b) -> {};

  public static double d(String name, double value) {
    return Double.parseDouble(System.getProperty(name, Double.toString(value)));
  }

  public static int i(String name, int value) {
    return Integer.getInteger(name, value);
  }
}
