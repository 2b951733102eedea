package org.crosscut.spectral.sparsify;

import org.crosscut.spectral.sparsify.draw.Ends;
import org.crosscut.spectral.sparsify.error.Remoteness;

/** All that a sample of a share needs beside its pairs. It holds no file and no team. */
public final class Rates {
  final Ends ends;
  final Remoteness remoteness;
  final long seed;

  Rates(Ends ends, Remoteness remoteness, long seed) {
    this.ends = ends;
    this.remoteness = remoteness;
    this.seed = seed;
  }
}
