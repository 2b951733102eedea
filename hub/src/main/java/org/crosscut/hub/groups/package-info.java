/**
 * The hub's work on groups, after publication and outside any team (journal/small-groups.md).
 *
 * <ol>
 *   <li>Each rank leaves its {@link org.crosscut.hub.groups.Sample} with its engine's {@link
 *       org.crosscut.hub.groups.Workshop}, which cuts it into {@code Stripes}. Two voters keep each
 *       in their {@code Depot}, as a {@code Bundle}.
 *   <li>The leader's {@code Foreman} takes an {@code Inventory}, and gives each {@code Lot} to a
 *       node's {@link org.crosscut.hub.groups.GroupService}, as a {@code Piecework}. Its {@code
 *       Findings}, the groups and their {@code Cores}, each get a {@code Portrait}, by which {@code
 *       Ranking} scores them. The result goes to two depots as well.
 *   <li>The foreman logs the list, and the {@code Counter} answers the banks.
 * </ol>
 */
package org.crosscut.hub.groups;
