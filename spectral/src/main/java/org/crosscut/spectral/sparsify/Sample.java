package org.crosscut.spectral.sparsify;

import java.util.List;
import java.util.function.Supplier;
import org.crosscut.graph.EdgeList;

/**
 * A thinned share. All but the edges are the same on every rank.
 *
 * @param listing lists the edges when asked, as a sample that went ahead needs no second list
 * @param error the largest relative change of the quadratic form that measurement found
 * @param boundedEdges the boundary pairs, kept or not, that were sampled on the strength of a
 *     peer's resistance class. The measurement takes that class on trust.
 * @param repairs how many samples were measured and rejected before this one
 */
public record Sample(
    Supplier<List<EdgeList>> listing, double error, long boundedEdges, int repairs) {
  /**
   * A new list of this rank's part of the kept edges, each once and in the order of the rows. Their
   * ends are slots of the share, of which the first is owned. Their weights are exact steps of the
   * weight code.
   */
  public List<EdgeList> kept() {
    return listing.get();
  }
}
