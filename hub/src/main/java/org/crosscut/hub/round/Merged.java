package org.crosscut.hub.round;

import java.util.List;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * One rank's part of the merged sparsifier.
 *
 * @param rosters those that this rank keeps, in bank order
 * @param boundary the cross-bank edges that this rank decoded, from payer to payee
 * @param audit at rank 0 of an audited round, the parts in the order read; otherwise empty
 */
record Merged(
    Layout layout,
    Graph graph,
    List<BankRows> rosters,
    List<EdgeList> boundary,
    List<byte[]> audit) {}
