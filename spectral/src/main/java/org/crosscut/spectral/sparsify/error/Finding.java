package org.crosscut.spectral.sparsify.error;

/**
 * What one search has found on one side. It is the same at every rank.
 *
 * @param error the size of its witness's
 */
record Finding(int side, double error, Witness witness) {
  /** A witness is spread out if the blamed vertices have less of its energy than this. */
  static final double LOCAL_ENERGY = 0.3;

  /** A vertex is blamed if it has this many times the mean of a witness's energy. */
  private static final double BLAME = 20;

  /** The part of a witness's energy above which one of so many vertices is blamed. */
  static double blameFrom(int vertices) {
    return BLAME / vertices;
  }

  /** Tells each vertex's part of its energy. The parts add up to about one. */
  interface Witness {
    void forEach(Part part);
  }

  /** Hears of one vertex. */
  interface Part {
    void is(int v, double part);
  }
}
