package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterIds;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.PageBundles;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Holds;

/**
 * Sends the hub's labels to the banks, and takes their changes back. Each rank sends its own pages,
 * and banks tell each other of their ghosts, but for {@link ShortLists}. All methods are
 * collective.
 */
final class LabelPost {
  private final Merged merged;
  private final Team team;
  private final int[] label;
  private final int k;
  private final int limit;
  private final ShortLists shortLists;

  /** {@code label} is by slot, and {@code limit} counts clusters and islands. */
  LabelPost(Merged merged, int[] label, int k, int limit) {
    this.merged = merged;
    this.team = merged.graph().team();
    this.label = label;
    this.k = k;
    this.limit = limit;
    this.shortLists = new ShortLists(merged, label, k, limit);
  }

  /** In the order in which the banks need them. Returns the exact totals. */
  ClusterTotals send(Courier courier) {
    tellBanks(courier, Assignment.TOPIC, new Assignment(limit)::encode);
    sendPages(courier, Assignment.TOPIC, this::encodeLabels);
    shortLists.send(courier);
    Holds.Measured measured = Holds.measure(merged.graph(), label, k);
    ClusterTotals totals = measured.totals();
    tellBanks(courier, Assignment.TOTALS_TOPIC, () -> Assignment.encodeTotals(totals.encode()));
    sendPages(courier, Assignment.HOLDS_TOPIC, number -> encodeHolds(number, measured.hold()));
    shortLists.mend(courier);
    return totals;
  }

  /** The ids are by label. */
  void sendIds(Courier courier, int[] ids) {
    tellBanks(courier, ClusterIds.TOPIC, () -> ClusterIds.encode(ids));
  }

  private void tellBanks(Courier courier, String topic, Supplier<byte[]> message) {
    if (team.rank() == 0) {
      Banks.tell(courier, merged.layout().banks(), topic, message.get());
    }
  }

  private void sendPages(Courier courier, String topic, IntFunction<byte[]> encode) {
    new PageBundles(courier, topic).send(places(), encode);
  }

  private List<PageBundles.Place> places() {
    return merged.pages().stream().map(Page::place).toList();
  }

  private byte[] encodeLabels(int number) {
    Page page = merged.pages().get(number);
    int first = merged.firstSlot(page);
    int[] labels = Arrays.copyOfRange(label, first, first + page.rows());
    return Assignment.encodePage(limit, merged.runs().get(number), labels);
  }

  /** {@code hold} is by owned vertex. */
  private byte[] encodeHolds(int number, byte[] hold) {
    Page page = merged.pages().get(number);
    int first = merged.firstSlot(page);
    return Assignment.encodeHolds(hold, first, first + page.rows());
  }

  /** Waits for the banks' refinement, and returns a new array of the final labels by slot. */
  int[] receiveChanges(Courier courier) {
    // While the banks still work.
    int[] changed = label.clone();
    List<Page> own = merged.pages();
    List<byte[]> coded = new PageBundles(courier, LabelChanges.TOPIC).receive(places());
    List<LabelChanges> changes =
        Parallel.map(own.size(), i -> LabelChanges.decode(coded.get(i), k, own.get(i).rows()));
    Graph graph = merged.graph();
    long[] moved = new long[Math.ceilDiv(graph.owned(), Long.SIZE)];
    for (int i = 0; i < own.size(); i++) {
      int[] places = changes.get(i).places();
      for (int j = 0; j < places.length; j++) {
        int v = merged.firstSlot(own.get(i)) + places[j];
        changed[v] = changes.get(i).labels()[j];
        moved[v / Long.SIZE] |= 1L << v;
      }
    }
    graph.refreshChanged(changed, moved);
    shortLists.sendChanges(courier, changed);
    return changed;
  }
}
