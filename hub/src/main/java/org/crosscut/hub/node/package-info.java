/**
 * A node of the hub. {@link org.crosscut.hub.node.HubNode} puts it together; {@link
 * org.crosscut.hub.node.RoundDesk} takes requests for rounds, from HTTP and from the schedule.
 */
package org.crosscut.hub.node;
