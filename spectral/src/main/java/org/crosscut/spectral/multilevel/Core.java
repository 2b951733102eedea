package org.crosscut.spectral.multilevel;

/**
 * What is set aside before aggregation.
 *
 * @param label by slot: a heavy group, {@link Regions#OUT}, or else {@link Regions#FREE} until a
 *     draft puts its region there
 * @param free the number of free vertices on all ranks
 */
@SuppressWarnings("ArrayRecordComponent")
record Core(DanglingTrees trees, Chains chains, int[] label, int groups, long free) {
  boolean isGroup(int node) {
    return node >= 0 && node < groups;
  }
}
