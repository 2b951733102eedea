/**
 * Rounds in which the hub sees groups of accounts. {@link org.crosscut.bank.round.groups.Grouping}
 * cuts all but the {@code HeavyEnds} into {@code Groups}, and stands between the accounts and the
 * hub.
 */
package org.crosscut.bank.round.groups;
