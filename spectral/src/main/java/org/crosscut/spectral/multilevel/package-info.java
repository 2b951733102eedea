/**
 * The default method: spectral clustering on aggregates of accounts, at any size.
 *
 * <p>{@link org.crosscut.spectral.multilevel.Multilevel} runs these steps. All but the fifth to
 * seventh are partitioned over the team.
 *
 * <ol>
 *   <li>{@code DanglingTrees} peels trees, which follow the vertex that they hang on.
 *   <li>{@code HeavyGroups} and {@code HeavyLinkage} find rings; each is one aggregate. {@code
 *       Chains} sets long chains aside. The {@code Core} is what is left.
 *   <li>{@code Votes} are weights in which one-off large payments count for little.
 *   <li>{@code Regions} and {@code Ballot} cover the rest with regions, by plurality vote.
 *   <li>{@code Merging} joins regions into about 3k {@code Aggregates}, with more votes on the way.
 *   <li>{@code CoarseClusters} clusters those by their eigenvectors, and {@code Assignment} moves
 *       whole aggregates.
 *   <li>{@code Communities} and {@code Reunion} free the labels that hold only pieces or leftovers.
 *       {@code Drafts} runs steps 4 to 7, perhaps several times, and keeps the best by {@code
 *       Merit}.
 *   <li>{@code TightPairs} finds a use for those labels.
 *   <li>{@link org.crosscut.spectral.refine.Refinement} moves single vertices.
 * </ol>
 *
 * <p>{@code Contraction} and {@code NodeRow} sum a graph into aggregates at rank 0. {@code
 * Numbering}, {@code Members} and {@code Vertices} are the steps' shared arrays and loops.
 *
 * <p>{@link org.crosscut.spectral.multilevel.BankRegions} runs steps 3 to 5 at a bank, for a round
 * with groups.
 */
package org.crosscut.spectral.multilevel;
