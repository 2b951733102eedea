package org.crosscut.spectral.eigen;

import org.crosscut.spectral.dense.Matrix;

/** The polynomial that stays within 1 on [cutoff, 2] and grows fastest below it. */
record ChebyshevFilter(double cutoff) {
  /**
   * The log of the gain at eigenvalue 0. The gain bounds the filtered block's condition number,
   * whose square must stay well inside double precision for the Gram matrix to be of use.
   */
  private static final double LOG_GAIN = 12;

  /** The number of products with the Laplacian; it grows as 1 / sqrt(cutoff). */
  double degree() {
    double zero = centre() / radius();
    return Math.max(2, Math.floor(LOG_GAIN / StrictMath.log(zero + Math.sqrt(zero * zero - 1))));
  }

  /** Filters each column of {@code block}. Collective. */
  void applyInPlace(Laplacian laplacian, Matrix block) {
    double degree = degree();
    laplacian.byPanels(
        block,
        block,
        (panel, zeros) -> {
          Matrix current = panel;
          Matrix previous = zeros;
          for (int step = 0; step < degree; step++) {
            laplacian.recur((step == 0 ? 1 : 2) / radius(), centre(), current, previous);
            Matrix next = previous;
            previous = current;
            current = next;
          }
          return current;
        });
  }

  private double centre() {
    return (2 + cutoff) / 2;
  }

  private double radius() {
    return (2 - cutoff) / 2;
  }
}
