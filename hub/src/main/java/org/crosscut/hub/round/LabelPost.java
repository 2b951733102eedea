package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.hub.round.GhostVertices.Stretch;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Topics;

/**
 * Sends the hub's labels to the banks, and takes their changes back. Each rank sends the pages that
 * begin in its strips, and its own stretches of ghosts. All methods are collective.
 *
 * <p>The hub knows every list of ghosts, so it sends their labels itself, which saves the trip from
 * the ghost's bank to the payer's.
 */
final class LabelPost {
  private final Merged merged;
  private final Team team;
  private final Partition banks;
  private final int[] label;
  private final int limit;

  /** {@code label} is by slot, and {@code limit} counts clusters and islands. */
  LabelPost(Merged merged, int[] label, int limit) {
    this.merged = merged;
    this.team = merged.graph().team();
    this.banks = merged.tiling().banks();
    this.label = label;
    this.limit = limit;
  }

  /** These are most of the bytes, so they should leave first. */
  void sendGhostLabels(Courier courier) {
    GhostVertices tickets = merged.tickets();
    int[] labels = Tables.lookUp(team, merged.graph().partition(), label, tickets.vertices());
    List<Stretch> own = tickets.own();
    List<byte[]> coded =
        Parallel.map(
            own.size(),
            i -> {
              int from = tickets.offset(own.get(i));
              return GhostLabels.encode(limit, labels, from, from + own.get(i).ghosts());
            });
    for (int i = 0; i < own.size(); i++) {
      Stretch stretch = own.get(i);
      int place =
          stretch.firstTicket() - merged.layout().firstTicket(stretch.payee(), stretch.payer());
      String topic = Topics.piece(GhostLabels.topic(stretch.payee()), place / GhostLabels.SEGMENT);
      courier.send(stretch.payer(), topic, coded.get(i));
    }
  }

  /** {@code hold} is by owned vertex. */
  void sendAssignments(Courier courier, byte[] totals, byte[] hold) {
    Assignment assignment = new Assignment(limit, totals);
    if (team.rank() == 0) {
      byte[] encoded = assignment.encode();
      IntStream.range(0, banks.ranks()).forEach(b -> courier.send(b, Assignment.TOPIC, encoded));
    }
    int[] sizes = new int[team.size()];
    merged.tiling().strips().stream()
        .filter(LabelPost::beginsPage)
        .forEach(strip -> sizes[strip.rank()] += merged.tiling().pageRows(strip));
    Partition pages = Partition.ofSizes(sizes);
    int[] labels = byPages(pages, v -> label[v]);
    int[] holds = byPages(pages, v -> hold[v]);
    List<Strip> strips = merged.strips();
    int[] own = Indices.where(strips.size(), i -> beginsPage(strips.get(i)));
    List<byte[]> coded =
        Parallel.map(
            own.length,
            i -> {
              int offset = strips.get(own[i]).firstVertex() - pages.first(team.rank());
              return assignment.encodePage(merged.runsOfPage(own[i]), labels, holds, offset);
            });
    for (int i = 0; i < own.length; i++) {
      Strip strip = strips.get(own[i]);
      courier.send(strip.bank(), Topics.piece(Assignment.TOPIC, strip.page()), coded.get(i));
    }
  }

  private static boolean beginsPage(Strip strip) {
    return strip.firstRow() % EdgePage.ROWS == 0;
  }

  private int[] byPages(Partition pages, IntUnaryOperator ofOwned) {
    int[] owned = new int[merged.graph().owned()];
    Arrays.setAll(owned, ofOwned);
    return Tables.assemble(team, pages, List.of(new Tables.Piece(merged.graph().first(), owned)));
  }

  /** Waits for the banks' refinement, and returns the final labels by slot. */
  int[] receiveChanges(Courier courier, int k) {
    int[] changed = label.clone();
    List<Strip> own = merged.strips();
    List<byte[]> pages =
        own.stream().map(strip -> strip.receive(courier, LabelChanges.TOPIC)).toList();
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
