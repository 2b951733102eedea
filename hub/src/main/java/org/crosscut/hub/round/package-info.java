/**
 * The hub's side of a round, with no socket or disk. {@link org.crosscut.hub.round.HubRound} runs
 * the stages:
 *
 * <ol>
 *   <li>{@code Tiling} numbers the vertices and cuts them into strips, from the banks' sizes.
 *   <li>{@code Delivery} fetches a rank's parts of the uploads as they arrive, through a {@code
 *       Feed}, and {@code Decoded} reads them.
 *   <li>{@code Layout} numbers the ghosts from the uploads' indexes, and {@code GhostVertices}
 *       finds their vertices. {@code StripEdges} and {@code FarEntries} then give {@code
 *       StripRows}.
 *   <li>The solver clusters the {@code Merged} graph.
 *   <li>{@code History} names the clusters after the last round's.
 *   <li>{@code LabelPost} sends labels down and takes the banks' changes back.
 *   <li>{@code RingPost} has the banks score ring candidates.
 *   <li>{@code Promises} refuses a round that has broken one.
 * </ol>
 *
 * <p>{@link org.crosscut.hub.round.AuditGraph} keeps the merged graph for an audit. {@code
 * GroupSizes} counts the accounts behind each vertex, {@link org.crosscut.hub.round.HubMemory} says
 * what a rank needs, and {@code StageClock} times the stages.
 */
package org.crosscut.hub.round;
