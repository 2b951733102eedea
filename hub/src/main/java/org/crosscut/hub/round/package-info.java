/**
 * The hub's side of a round, with no socket or disk. {@link org.crosscut.hub.round.HubRound} runs
 * the stages:
 *
 * <ol>
 *   <li>From the uploads' headers, {@code Layout} numbers the ghosts, and {@code Tiling} numbers
 *       the vertices and cuts them into strips.
 *   <li>{@code Delivery} fetches a rank's parts of the uploads as they arrive, through a {@code
 *       Feed}, and {@code Decoded} reads them. {@code GhostVertices} finds the ghosts' vertices.
 *   <li>{@code StripEdges} and {@code FarEntries} then give {@code StripRows}, which make up {@code
 *       MergedRows}. {@code Merging} builds them before the weights have come if it can, and {@code
 *       LateWeights} fills those in.
 *   <li>The solver clusters the {@code Merged} graph. {@code Solving} runs all of this, and once
 *       more if the indexes name a repair.
 *   <li>{@code History} names the clusters after the last round's.
 *   <li>{@code LabelPost} sends labels down and takes the banks' changes back.
 *   <li>{@code Screening} finds ring candidates, and {@code RingPost} has the banks score them.
 *   <li>{@code Promises} refuses a round that has broken one.
 * </ol>
 *
 * <p>{@link org.crosscut.hub.round.AuditGraph} keeps the merged graph for an audit. {@link
 * org.crosscut.hub.round.HubMemory} says what a rank needs, and {@code StageClock} times the
 * stages.
 */
package org.crosscut.hub.round;
