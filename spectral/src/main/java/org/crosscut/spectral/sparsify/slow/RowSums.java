package org.crosscut.spectral.sparsify.slow;

import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** By own account, the briefs of its degree and of the number of its pairs, with {@link Links}. */
record RowSums(int[] briefs) {
  RowSums(int accounts) {
    this(new int[accounts]);
  }

  void set(int v, float degree, float pairs) {
    briefs[v] =
        Math.min(Magnitudes.brief(degree), Magnitudes.INFINITE - 1) << Character.SIZE
            | Magnitudes.brief(pairs);
  }

  float degree(int v) {
    return Magnitudes.value(briefs[v] >>> Character.SIZE);
  }

  float pairs(int v) {
    return Magnitudes.value((char) briefs[v]);
  }

  float meanWeight(int v) {
    return degree(v) / Math.max(1, pairs(v));
  }
}
