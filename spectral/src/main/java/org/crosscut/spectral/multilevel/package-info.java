/**
 * The default method: spectral clustering on aggregates of accounts, at any size.
 *
 * <p>{@link org.crosscut.spectral.multilevel.Multilevel} runs these steps. All are partitioned over
 * the team, but for the work on whole aggregates, which rank 0 does.
 *
 * <ol>
 *   <li>{@code DanglingTrees} peels trees, which follow the vertex that they hang on. {@code
 *       HeavyGroups} and {@code HeavyLinkage} find rings. The {@code Core} is what is left.
 *   <li>{@code Votes} are weights in which large payments, processors and chains count for little.
 *   <li>The {@code HeadStart} finds the communities that stand together in the order of the rows,
 *       which it cuts into {@code Tiles}. Large and clear communities need only {@code Balls} and a
 *       {@code Muster}. Else a {@code Tile} copies its rows to a {@code TileGraph}, grows {@code
 *       Patches}, merges them, votes, and joins {@code Siblings}. {@code Regions} makes a {@code
 *       Cover} of the rest by plurality {@code Ballot}, and {@code Merging} joins those into at
 *       most about 3k {@code Aggregates}. Votes purify them, or {@code Settling} if they are faint.
 *   <li>Where communities span the banks, runs of rows are tried as regions first, by their {@code
 *       Order}.
 *   <li>{@code Drafts} clusters the aggregates by their eigenvectors, and hands the result to the
 *       {@link org.crosscut.spectral.search.Search}.
 *   <li>A {@code Draft} in doubt is clarified. {@code Settling} moves single vertices, except where
 *       that is {@code Erosion}, and it is cut into new aggregates with light {@code Paths} as
 *       further rings. {@code Halving} parts close communities. Both pass beliefs along {@code
 *       Couplings}.
 *   <li>It is held against one from a {@link org.crosscut.spectral.sketch.Sketch}, and one without
 *       rings, each where there is cause.
 *   <li>{@code ChainLabels} gives the labels that no community needs to long {@code Chains}, and
 *       cuts other chains in the middle. {@code SpareLabels} gives the rest to pieces, by a {@code
 *       PiecePlan}, or to {@code TightPairs}.
 *   <li>{@link org.crosscut.spectral.refine.Refinement} moves single vertices.
 * </ol>
 *
 * <p>{@code Contraction}, {@code Borders} and {@code NodeRow} sum a sample of a graph into
 * aggregates at rank 0. An array by slot lasts only for one step, and at most one weighting exists
 * beside the votes. Those are stored only once a step is to read most of them.
 */
package org.crosscut.spectral.multilevel;
