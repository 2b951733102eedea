/**
 * The hub's side of a round, with no socket or disk. {@link org.crosscut.hub.round.HubRound} runs
 * the stages:
 *
 * <ol>
 *   <li>{@code Tiling} numbers the vertices and cuts them into strips, from the banks' sizes.
 *   <li>{@code Delivery} passes each part of an upload to its rank as it arrives, through a {@code
 *       Feed}, and {@code Decoded} reads it there.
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
 * GroupSizes} counts the accounts behind each vertex.
 */
package org.crosscut.hub.round;
