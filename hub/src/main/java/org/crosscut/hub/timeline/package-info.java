/**
 * Where a round's time goes. None of it has a say in the round.
 *
 * <p>While a round runs, the leader's {@link org.crosscut.hub.timeline.Lookout} notes each site's
 * stage from its heartbeats.
 */
package org.crosscut.hub.timeline;
