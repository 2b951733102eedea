/**
 * The hub's side of a round, with no socket. {@link org.crosscut.hub.round.HubRound} runs the
 * stages:
 *
 * <ol>
 *   <li>{@code Layout} checks the uploads' headers, and {@code Tiling} deals their pages to ranks.
 *   <li>{@code Delivery} fetches a rank's {@code Parts} as they arrive, through a {@code Feed}. The
 *       rosters become {@code Ghosts}, and the pages the {@code Uploaded} edges.
 *   <li>Each far edge goes, {@code Reversed} and in {@code Streams}, to its other end's rank, and
 *       {@code Strips} of rows are written in {@code Waves} as their {@code NearParts} come: {@code
 *       MergedRows} deals all to {@code Piles} and then to rows, and joins {@code Twins}. The
 *       {@code Merged} graph then gets the banks' {@code Patches}. {@code Solving} runs all of
 *       this, and the solver.
 *   <li>{@code History} names the clusters after the last round's.
 *   <li>{@code LabelPost} sends labels down and takes the banks' changes back.
 *   <li>{@code Screening} finds ring candidates, and {@code RingPost} has the banks score them.
 *   <li>{@code Promises} refuses a round that has broken one, by the {@code FinalCuts}.
 * </ol>
 *
 * <p>{@link org.crosscut.hub.round.AuditGraph} keeps the merged graph for an audit. {@link
 * org.crosscut.hub.round.HubMemory} says what a rank needs, and {@code StageClock} times the
 * stages.
 */
package org.crosscut.hub.round;
