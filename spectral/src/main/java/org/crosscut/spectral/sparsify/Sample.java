package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.EdgeList;

/**
 * A thinned share. All but {@code kept} are the same on every rank.
 *
 * @param kept this rank's part of the kept edges, each once and in the order of the rows. Their
 *     ends are slots of the share, of which the first is owned and has the lower global id. Their
 *     weights are exact steps of the weight code
 * @param error the largest relative change of the quadratic form that measurement found
 * @param boundedEdges the boundary pairs, kept or not, that were sampled on the strength of a
 *     peer's resistance class. The measurement takes that class on trust.
 * @param repairs how many samples were measured and rejected before this one
 */
public record Sample(List<EdgeList> kept, double error, long boundedEdges, int repairs) {}
