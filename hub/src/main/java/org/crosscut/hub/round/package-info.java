/**
 * The hub's side of a round, with no socket or disk. {@link org.crosscut.hub.round.HubRound} runs
 * the stages:
 *
 * <ol>
 *   <li>{@code Layout} numbers all vertices and ghosts from the uploads' indexes.
 *   <li>{@code Merge} decodes rosters ({@code BankRows}) and pages ({@code PageEdges}) over the
 *       team.
 *   <li>The solver clusters the {@code Merged} graph.
 *   <li>{@code History} names the clusters after the last round's.
 *   <li>{@code LabelPost} sends labels down and takes the banks' changes back.
 *   <li>{@code RingPost} has the banks score ring candidates.
 *   <li>{@code Promises} refuses a round that has broken one.
 * </ol>
 *
 * <p>{@link org.crosscut.hub.round.AuditGraph} keeps the merged graph for an audit.
 */
package org.crosscut.hub.round;
