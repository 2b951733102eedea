/**
 * A node of the hub. {@link org.crosscut.hub.node.HubNode} puts it together; {@link
 * org.crosscut.hub.node.RoundDesk} takes requests for rounds, from HTTP and from the schedule.
 * {@code Promotion} takes an operator's word to take over. {@code HubErrands} counts a round's
 * vertices, and serves a bank that missed an outcome. The {@code Jury} of each voter's {@code
 * Juror} refuses a round in time while the log cannot be written.
 */
package org.crosscut.hub.node;
