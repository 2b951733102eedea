/**
 * The default method: spectral clustering on aggregates of accounts, at any size.
 *
 * <p>{@link org.crosscut.spectral.multilevel.Multilevel} runs these steps. All but the sixth are
 * partitioned over the team.
 *
 * <ol>
 *   <li>{@code DanglingTrees} peels trees, which follow the vertex that they hang on.
 *   <li>{@code HeavyGroups} and {@code HeavyLinkage} find rings; each is one aggregate.
 *   <li>{@code Damping} cuts down one-off large payments.
 *   <li>{@code Regions} and {@code Ballot} cover the rest with regions, by plurality vote.
 *   <li>{@code Merging} joins regions into about 3k {@code Aggregates}, with more votes on the way.
 *   <li>{@code CoarseClusters} clusters those by their eigenvectors, on rank 0. {@code Assignment}
 *       moves whole aggregates, and {@code Reunion} rejoins crisp communities that were split.
 *   <li>{@link org.crosscut.spectral.refine.Refinement} moves single vertices.
 * </ol>
 *
 * <p>{@link org.crosscut.spectral.multilevel.BankRegions} runs steps 3 to 5 at a bank, for a round
 * with groups.
 */
package org.crosscut.spectral.multilevel;
