/**
 * A bank's groups, which come after publication (journal/small-groups.md). The leader's {@link
 * org.crosscut.bank.groups.Collector} makes a {@code Haul} of the hub's pages, and its engine's
 * {@link org.crosscut.bank.groups.Filing} turns their rows into places in the label table. Each of
 * that table's parts gets a {@code GroupPart}, and a {@link org.crosscut.bank.groups.GroupTable}
 * reads them.
 */
package org.crosscut.bank.groups;
