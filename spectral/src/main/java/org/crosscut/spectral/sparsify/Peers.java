package org.crosscut.spectral.sparsify;

/** The other banks, as one bank's sparsifier needs them. */
public interface Peers {
  /** All banks, this one included. */
  int banks();

  /** Each ghost's bank, unsigned, from the first ghost on. */
  byte[] ghostBank();

  /**
   * Tells each peer the classes of the own accounts that it pays, and fills in the ghosts' with
   * what the peers tell. Collective.
   */
  void swapClassesInPlace(byte[] byVertex);
}
