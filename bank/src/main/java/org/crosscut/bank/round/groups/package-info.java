/**
 * A round in which the hub sees groups of accounts. {@code Groups} cuts all but the {@code
 * HeavyEnds} into groups, {@code GroupShare} is their graph, and {@link
 * org.crosscut.bank.round.groups.Grouping} uploads it and carries the hub's answers back to the
 * accounts.
 */
package org.crosscut.bank.round.groups;
