/**
 * Who computes at a site, and what is done when one of them fails. These are pure machines: time,
 * and all that was heard, are arguments.
 *
 * <ul>
 *   <li>The {@link org.crosscut.site.team.Lineup} picks a team that meets a round's {@link
 *       org.crosscut.site.team.Needs}, avoiding the round's {@link
 *       org.crosscut.site.team.Distrust}, by the {@link org.crosscut.site.team.Appetite} that it
 *       has shown. {@link org.crosscut.site.team.Shortfall} says what is lacking, and {@link
 *       org.crosscut.site.team.Slowness} whom to spare. A new leader first looks for a {@link
 *       org.crosscut.site.team.Legacy}.
 *   <li>A node's {@link org.crosscut.site.team.Pulse} says how it answers its leader, and its
 *       {@link org.crosscut.site.team.Absence} how much of the time it runs.
 *   <li>The {@link org.crosscut.site.team.Supervisor} follows a team's {@code Host}s, by each one's
 *       {@link org.crosscut.site.team.Standing} and {@link org.crosscut.site.team.Ending}, and has
 *       spares run the ranks that are in trouble. {@code Partings} finds nodes that have lost each
 *       other, {@link org.crosscut.site.team.Stillness} a seat that gets nowhere, and {@code
 *       Deadline} a team whose steps do not end. {@code Crawl} finds a slow machine by its {@link
 *       org.crosscut.site.team.Demand}, and {@code Ranges} watches a bank's ranges. The remedy
 *       depends on the {@link org.crosscut.site.team.Phase}.
 * </ul>
 */
package org.crosscut.site.team;
