/**
 * A voter's cache of its bank's graph, from which a round makes its share without reading the
 * ledger. See journal/standing-graph.md.
 *
 * <p>A {@code Preparation} reads a pin of the ledger, and stores one district's exact sums on a
 * layout: a {@code Head}, a {@code TileFile} of {@code Sheet}s for each tile, and the {@code
 * LooseSums} that fit none. A {@code Fold} adds the ledger's tail to those, tile by tile in a
 * {@code TileMerge}. Both use a {@code Dealer} to put sums into {@code Bags}, as {@code SumWords}.
 * {@link org.crosscut.bank.standing.Standing} is the way in.
 */
package org.crosscut.bank.standing;
