/**
 * The round as state machines, with no clock, socket or disk.
 *
 * <p>Each site has a replicated state ({@link org.crosscut.protocol.control.HubState}, {@link
 * org.crosscut.protocol.control.BankState}) that only logged events change, and a pure decider that
 * its leader runs ({@link org.crosscut.protocol.control.Coordinator}, {@link
 * org.crosscut.protocol.control.Participant}). The hub keeps repeating what it wants, a {@link
 * org.crosscut.protocol.control.Directive}, and each bank what it has, a {@link
 * org.crosscut.protocol.control.Report}. Neither describes a change, so loss, repetition and
 * reordering cost only time. So it is with a round's bytes: each voter has a {@link
 * org.crosscut.protocol.control.Tally} of its {@link org.crosscut.protocol.control.Traffic}, which
 * the hub holds to a {@code Budget} by its {@code Grants}. A leader's {@code Purse} logs bytes
 * before it lets them go.
 *
 * <p>A site that fails begins a new attempt alone ({@link org.crosscut.protocol.control.Attempts}),
 * and reads its {@link org.crosscut.protocol.control.Letters} again. The hub's {@code Survey} of
 * all {@link org.crosscut.protocol.control.Standing}s has others begin again only if a message that
 * they used has changed, and publishes only if each {@link org.crosscut.protocol.control.Basis}
 * names the attempts that are published.
 *
 * <p>A <em>tenure</em> is one node's unbroken spell as leader, named by a random number. An attempt
 * is computed by at most one tenure at each site, because the first to log its claim wins. A log
 * may also receive events from a deposed leader, so every event is guarded and otherwise ignored. A
 * new tenure goes on from the last one's {@link org.crosscut.protocol.control.Silence}.
 *
 * <p>The hub is also each bank's {@link org.crosscut.protocol.control.Witness}, by which a log that
 * was restored from a backup learns what it lacks.
 *
 * <p>There may be two hubs ({@link org.crosscut.protocol.control.HubSite}), of which the owner of
 * the banks' {@link org.crosscut.protocol.control.Fence} publishes. A {@link
 * org.crosscut.protocol.control.HubLeader} is that coordinator or an {@code Understudy}, as its
 * {@link org.crosscut.protocol.control.Office} says, and a bank's {@code Hubs} deals with both. A
 * hub that lacks the newest clustering gets it from a bank by {@code Adoption}.
 *
 * <p>{@link org.crosscut.protocol.control.DryRun} takes all of this through one round in memory.
 */
package org.crosscut.protocol.control;
