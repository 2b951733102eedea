package org.crosscut.spectral.sparsify.slow;

/** Lets a test of another package call a {@link Panel}'s vector code. */
public final class PanelKernels {
  private PanelKernels() {}

  public static Runnable calls() {
    int[] places = new int[8];
    float[] numbers = new float[8];
    float[] lines = new float[256];
    Panel.Term term = new Panel.Term(1, 1, 1);
    return () -> {
      Panel.addRows(places.length, places, places, numbers, lines);
      Panel.combine(0, numbers.length, term, numbers, 128, lines);
    };
  }
}
