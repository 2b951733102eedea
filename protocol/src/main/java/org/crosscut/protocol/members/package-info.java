/**
 * Who the members are. A {@link org.crosscut.protocol.members.Membership} gives each bank a number
 * for good. It changes by {@link org.crosscut.protocol.members.Motion}s, which each bank keeps in
 * its {@link org.crosscut.protocol.members.Register} and tells the hubs as its {@link
 * org.crosscut.protocol.members.Stance}. A newcomer's {@link org.crosscut.protocol.members.Contact}
 * is logged with it, so no site needs a new configuration.
 */
package org.crosscut.protocol.members;
