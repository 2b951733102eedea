package org.crosscut.spectral.sparsify.boundary;

/**
 * The other banks, as one bank's sparsifier needs them. The bank's <em>rows</em> are the own
 * accounts of its share, and then those that only other banks pay.
 */
public interface Peers {
  /** All banks, this one included. */
  int banks();

  int self();

  /** Each ghost's bank, unsigned, from the first ghost on. */
  byte[] ghostBank();

  int rows();

  /** The rows that a peer pays. */
  int[] paid(int peer);

  /**
   * Tells each ghost's bank its byte. Returns what each peer tells of the rows that it {@linkplain
   * #paid pays}. Collective.
   */
  byte[][] swapSupport(byte[] byVertex);

  /**
   * Tells each peer the classes of the rows that it pays. Returns the ghosts', by vertex.
   * Collective.
   */
  byte[] swapClasses(byte[] byRow);
}
