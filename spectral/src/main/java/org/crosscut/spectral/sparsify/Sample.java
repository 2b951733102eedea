package org.crosscut.spectral.sparsify;

import org.crosscut.graph.pairs.Pairs;

/**
 * A thinned share.
 *
 * @param kept on the share's tiles. The weights are steps of the weight code, as a file stores
 *     them.
 * @param error the largest relative change of the quadratic form that measurement found
 * @param boundedEdges the boundary pairs, kept or not, that were sampled on the strength of a
 *     peer's resistance class. The measurement takes that class on trust.
 * @param repairs how often it was mended or drawn again
 * @param redrawn whether it is another than the one that {@link Previews} were shown and patched
 */
public record Sample(Pairs kept, double error, long boundedEdges, int repairs, boolean redrawn)
    implements AutoCloseable {
  @Override
  public void close() {
    kept.close();
  }
}
