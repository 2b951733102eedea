/**
 * Where a round's time goes. None of it has a say in the round.
 *
 * <p>While a round runs, the leader's {@code Lookout} notes each site's stage from its heartbeats.
 * Once it is committed or refused, the {@code Canvass} asks each bank for its sheet, with bytes
 * that the round has left over. All that goes into the round's {@code Chronicle}, which each
 * voter's {@code Archive} keeps and shares. {@link org.crosscut.hub.timeline.Timelines} answers
 * clients, by a {@code Tabulation} of each {@code Phase} and the {@code Limit}.
 */
package org.crosscut.hub.timeline;
