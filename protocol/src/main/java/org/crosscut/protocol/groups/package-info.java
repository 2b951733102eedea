/**
 * What sites tell each other of groups, after a round's publication (journal/small-groups.md). The
 * hub deals the clusters into {@link org.crosscut.protocol.groups.Lots}. With each {@code Slip} a
 * bank asks for, and gets, a piece of a part: first the {@code Preface} with the {@code GroupList},
 * and then its {@code LotPage} of each lot.
 */
package org.crosscut.protocol.groups;
