package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Narrow;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterIds;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Holds;

/**
 * Sends the hub's labels to the banks, and takes their changes back. Each rank sends the pages that
 * begin in its strips. All methods are collective.
 */
final class LabelPost {
  private final Merged merged;
  private final Team team;
  private final int[] label;
  private final int limit;

  /** {@code label} is by slot, and {@code limit} counts clusters and islands. */
  LabelPost(Merged merged, int[] label, int limit) {
    this.merged = merged;
    this.team = merged.graph().team();
    this.label = label;
    this.limit = limit;
  }

  /** In the order in which the banks need them. */
  void send(Courier courier, int k) {
    tellBanks(courier, Assignment.TOPIC, new Assignment(limit, false)::encode);
    sendPages(courier, Holds.measure(merged.graph(), label, k, merged.paid()));
    byte[] totals = ClusterTotals.measure(merged.graph(), label, k).encode();
    tellBanks(courier, Assignment.TOTALS_TOPIC, () -> Assignment.encodeTotals(totals));
  }

  /** The ids are by label. */
  void sendIds(Courier courier, int[] ids) {
    tellBanks(courier, ClusterIds.TOPIC, () -> ClusterIds.encode(ids));
  }

  private void tellBanks(Courier courier, String topic, Supplier<byte[]> message) {
    if (team.rank() == 0) {
      byte[] body = message.get();
      IntStream.range(0, merged.layout().banks()).forEach(bank -> courier.send(bank, topic, body));
    }
  }

  /** {@code hold} is by owned vertex. */
  private void sendPages(Courier courier, byte[] hold) {
    List<Strip> strips = merged.strips();
    List<int[]> labels = byPages(v -> label[v]);
    List<int[]> holds = byPages(v -> hold[v]);
    int[] own = Indices.where(strips.size(), i -> beginsPage(strips.get(i)));
    List<byte[]> coded =
        Parallel.map(
            own.length,
            i ->
                Assignment.encodePage(
                    limit, merged.runsOfPage(own[i]), labels.get(own[i]), holds.get(own[i])));
    for (int i = 0; i < own.length; i++) {
      Strip strip = strips.get(own[i]);
      courier.send(strip.bank(), Topics.piece(Assignment.TOPIC, strip.page()), coded.get(i));
    }
  }

  private static boolean beginsPage(Strip strip) {
    return strip.firstRow() % EdgePage.ROWS == 0;
  }

  /** By own strip, the values of its rows; for one that begins a page, those of the whole page. */
  private List<int[]> byPages(IntUnaryOperator ofOwned) {
    Tiling tiling = merged.tiling();
    List<Strip> own = merged.strips();
    List<int[]> values =
        Parallel.map(
            own.size(),
            i -> {
              int first = merged.firstSlot(own.get(i));
              int[] rows = new int[own.get(i).rows()];
              Arrays.setAll(rows, row -> ofOwned.applyAsInt(first + row));
              return rows;
            });
    if (own.isEmpty()) {
      return values;
    }
    if (!beginsPage(own.getFirst())) {
      int pageVertex = own.getFirst().firstVertex() - own.getFirst().firstRow() % EdgePage.ROWS;
      team.send(tiling.vertices().owner(pageVertex), Narrow.of(values.getFirst()));
    }
    List<int[]> lastPage = new ArrayList<>(List.of(values.getLast()));
    List<Strip> all = tiling.strips();
    for (int next = tiling.stripsByRank().first(team.rank() + 1);
        beginsPage(own.getLast()) && next < all.size() && !beginsPage(all.get(next));
        next++) {
      lastPage.add(Narrow.ints(team.receive(all.get(next).rank())));
    }
    values.set(own.size() - 1, Tables.join(lastPage));
    return values;
  }

  /** Waits for the banks' refinement, and returns the final labels by slot. */
  int[] receiveChanges(Courier courier, int k) {
    int[] changed = label.clone();
    List<Strip> own = merged.strips();
    List<byte[]> pages =
        courier.receiveAll(own.stream().map(strip -> strip.said(LabelChanges.TOPIC)).toList());
    List<LabelChanges> changes =
        Parallel.map(
            own.size(),
            i -> LabelChanges.decode(pages.get(i), k, merged.tiling().pageRows(own.get(i))));
    Graph graph = merged.graph();
    IntArrayList moved = new IntArrayList();
    for (int i = 0; i < own.size(); i++) {
      Strip strip = own.get(i);
      int[] places = changes.get(i).places();
      for (int j = 0; j < places.length; j++) {
        int slot = merged.firstSlot(strip) - strip.firstRow() % EdgePage.ROWS + places[j];
        if (slot >= 0 && slot < graph.owned()) {
          changed[slot] = changes.get(i).labels()[j];
          moved.add(slot);
        }
      }
    }
    graph.refreshChanged(changed, mark -> moved.intStream().forEach(mark));
    return changed;
  }
}
