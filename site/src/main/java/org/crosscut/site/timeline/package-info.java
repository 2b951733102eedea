/**
 * How a site measures its part of a round. None of it has a say in the round.
 *
 * <p>Every node keeps a {@link org.crosscut.site.timeline.Logbook}: the stages that its ranks
 * report, and readings of its {@code Cores}. Every voter's {@link
 * org.crosscut.site.timeline.Gatherer} copies each node's {@code Page} as the round goes on, so a
 * page outlives its node and the leader, and has {@code Summing} make the site's sheet. At a bank
 * the {@link org.crosscut.site.timeline.Informant} gives that to the hub when it asks.
 */
package org.crosscut.site.timeline;
