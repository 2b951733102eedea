package org.crosscut.bank.round.upload;

import java.util.function.Supplier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.Watchlist;

/**
 * What a bank and the hub say to each other about the bank's accounts, once its upload has left.
 * The hub may know them singly or in groups. Arrays are by seat, and all methods are collective.
 */
public interface HubLink {
  /**
   * The hub's clustering.
   *
   * @param holds for a row, a class of the weight that other banks pay it from within its cluster
   */
  record Labels(Assignment assignment, int[] labels, int[] holds) {}

  /** The row under which the hub knows each row. */
  int[] sentAs();

  /** Sends the labels of the given round, which may be {@link Lineage#NO_ROUND}. */
  void sendEarlierLabels(long round, int[] labels);

  /** Only a round with groups may have a trial 1 after trial 0. */
  Labels receiveLabels(int trial);

  /**
   * Tells the hub what refinement changed.
   *
   * @param assignedSums sums the raw edges under the hub's own labels, if that is needed
   */
  void sendChanges(Labels assigned, int[] labels, Supplier<ClusterSums> assignedSums);

  /** The same at every rank. */
  Watchlist receiveWatchlist(String topic);
}
