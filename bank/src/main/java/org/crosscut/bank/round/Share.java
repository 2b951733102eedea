package org.crosscut.bank.round;

import org.crosscut.graph.Graph;

/**
 * One rank's part of the pairs that a bank owns at its cut. It needs no word from any peer.
 *
 * @param ghostStarts each bank's first ghost, then the number of vertices
 */
record Share(Graph graph, int[] ghostStarts) {
  /** The number of the bank's own accounts among the vertices. They come first. */
  int own() {
    return ghostStarts[0];
  }
}
