package org.crosscut.protocol.outcome;

import java.util.List;

/**
 * One row of the cluster table. Volume and cut are those of the true snapshot, rounded.
 *
 * @param cluster the id: below k for a cluster, k or more for an island
 * @param accountsByBank one count for each member, in the round's order of banks
 */
public record Cluster(
    int cluster, List<Long> accountsByBank, double volume, double cut, double conductance)
    implements Spread {}
