/**
 * The running node, for banks and hub alike: it gives the round's pure deciders their sockets,
 * disks and threads.
 *
 * <ul>
 *   <li>Every node has a {@link org.crosscut.site.node.Worker}, which follows the leader's {@code
 *       Orders}. It runs each rank as a {@code RankRun} in its {@link
 *       org.crosscut.site.engine.Engine}, with its {@code Pace} and a {@code Liaison} with whoever
 *       leads. That makes {@code TeamCalls}, and has a {@code CourierRelay} to the gateway, which
 *       waits through {@code Arrivals}. {@code Members} lets workers join a running site, and
 *       {@code Routes} avoids nodes that cannot be reached.
 *   <li>A voter adds a {@link org.crosscut.site.node.Voter}: the log, stored files and a gateway.
 *       It answers reads from its {@code ServedState}, and without the stale mark only under a
 *       {@code Lease}.
 *   <li>The leader adds a {@link org.crosscut.site.node.Tenure}, which runs the decider, keeps in
 *       touch with its {@link org.crosscut.site.node.Crew}, and follows each attempt as a {@link
 *       org.crosscut.site.node.Job}, which serves its ranks at a {@code TeamDesk}, and keeps their
 *       {@code HomeMail}.
 *   <li>The leader's {@code Roll} calls every node. {@code Staffing} gives what it hears to the
 *       machines of {@code site.team}, which pick a team and keep its ranks running.
 *   <li>In a large round {@code Porterage} has the hub's followers carry uploads, which ranks fetch
 *       through {@code Porters}.
 * </ul>
 *
 * <p>What differs between a bank and the hub is a {@link org.crosscut.site.node.Role}.
 */
package org.crosscut.site.node;
