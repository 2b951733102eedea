package org.crosscut.spectral.sparsify.error;

import java.util.BitSet;

/** The factors that a repair puts on the vertices' rates. */
public final class Raises {
  private static final float FOR_BLAME = 1.6f;

  private final float everywhere;
  private final BitSet blamedLow;
  private final BitSet blamedHigh;

  Raises(float everywhere, BitSet blamedLow, BitSet blamedHigh) {
    this.everywhere = everywhere;
    this.blamedLow = blamedLow;
    this.blamedHigh = blamedHigh;
  }

  /** That of a vertex that is not blamed. */
  public float everywhere() {
    return everywhere;
  }

  public float of(int v) {
    return everywhere * (blamedLow.get(v) ? FOR_BLAME : 1) * (blamedHigh.get(v) ? FOR_BLAME : 1);
  }
}
