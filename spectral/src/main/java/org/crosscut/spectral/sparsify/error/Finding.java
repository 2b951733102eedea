package org.crosscut.spectral.sparsify.error;

/**
 * What one search has found on one side. It is the same at every rank.
 *
 * @param error the size of its witness's
 */
record Finding(int side, double error, Witness witness) {
  /** A witness is spread out if the blamed vertices have less of its energy than this. */
  static final double LOCAL_ENERGY = 0.3;

  /** Tells each vertex's part of its energy. The parts add up to about one. */
  interface Witness {
    void forEach(Part part);
  }

  /** Hears of one vertex. */
  interface Part {
    void is(int v, double part);
  }
}
