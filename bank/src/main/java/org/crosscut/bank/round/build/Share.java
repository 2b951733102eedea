package org.crosscut.bank.round.build;

import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Sparsifier;

/**
 * One rank's part of the pairs that a bank owns at its cut. It needs no word from any peer.
 *
 * @param ghostBank by slot, a ghost's bank, or else {@link Sparsifier#OWN}
 */
public record Share(Graph graph, Runs runs, byte[] ghostBank) {
  public Share(Graph graph, Runs runs) {
    this(graph, runs, runs.ghostBanks(graph));
  }

  public boolean isOwn(int slot) {
    return ghostBank[slot] == Sparsifier.OWN;
  }
}
