/**
 * The running node, for banks and hub alike: it gives the round's pure deciders their sockets,
 * disks and threads.
 *
 * <ul>
 *   <li>Every node has a {@link org.crosscut.site.node.Worker}, which computes when asked.
 *   <li>A voter adds a {@link org.crosscut.site.node.Voter}: the log, stored files and a gateway.
 *       It answers reads from its {@code ServedState}, and without the stale mark only under a
 *       {@code Lease}.
 *   <li>The leader adds a {@link org.crosscut.site.node.Tenure}, which runs the decider, keeps in
 *       touch with its {@link org.crosscut.site.node.Crew}, and follows each attempt as a {@link
 *       org.crosscut.site.node.Job}.
 *   <li>The {@code Lineup} says who computes. Rank 0 is a voter's {@code RankZero}, which at a
 *       follower reaches other sites through a {@code CourierRelay}.
 *   <li>{@link org.crosscut.site.node.Heap} maps a round's memory ahead of it.
 * </ul>
 *
 * <p>What differs between a bank and the hub is a {@link org.crosscut.site.node.Role}.
 */
package org.crosscut.site.node;
