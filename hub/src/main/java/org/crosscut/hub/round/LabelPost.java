package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Relay;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.hub.round.GhostVertices.Stretch;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.LabelRuns;
import org.jspecify.annotations.Nullable;

/**
 * Sends the hub's labels to the banks, and takes their changes back. Each rank codes its own strips
 * and its own stretches of ghosts, and rank 0 only joins the segments. All methods are collective.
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
  void sendGhostLabels(@Nullable Courier courier) {
    GhostVertices tickets = merged.tickets();
    int[] labels = Tables.lookUp(team, merged.graph().partition(), label, tickets.vertices());
    List<Stretch> own = tickets.own();
    List<byte[]> coded =
        Parallel.map(
            own.size(),
            i -> {
              int from = tickets.offset(own.get(i));
              return GhostLabels.segment(limit, labels, from, from + own.get(i).ghosts());
            });
    if (courier == null) {
      Relay.gather(team, coded);
    } else {
      GhostLists lists = new GhostLists(merged.layout(), courier);
      Relay.gather(team, coded, lists::add);
    }
  }

  /** Sends each list as soon as it is whole, so that rank 0 never holds the labels twice. */
  private static final class GhostLists {
    private final Layout layout;
    private final Courier courier;
    private final List<byte[]> segments = new ArrayList<>();
    private int list;

    GhostLists(Layout layout, Courier courier) {
      this.layout = layout;
      this.courier = courier;
      sendWhole();
    }

    /** Segments come in the order of their tickets. */
    void add(byte[] segment) {
      segments.add(segment);
      sendWhole();
    }

    private void sendWhole() {
      for (int banks = layout.banks(); list < banks * banks; list++) {
        int payee = list / banks;
        int payer = list % banks;
        int ghosts = layout.firstTicket(payee, payer + 1) - layout.firstTicket(payee, payer);
        if (segments.size() < Math.ceilDiv(ghosts, GhostLabels.SEGMENT)) {
          return;
        }
        if (payer != payee) {
          courier.send(payer, GhostLabels.topic(payee), GhostLabels.seal(segments));
        }
        segments.clear();
      }
    }
  }

  /** {@code hold} is by owned vertex. */
  void sendAssignments(@Nullable Courier courier, byte[] totals, byte[] hold) {
    List<Strip> own = merged.strips();
    List<byte[]> coded =
        Parallel.map(
            own.size(),
            i -> {
              Strip strip = own.get(i);
              int[] runs =
                  LabelRuns.starts(
                      merged.blockStarts().get(i),
                      strip.firstRow(),
                      strip.firstRow() + strip.rows());
              return Assignment.segment(limit, runs, label, hold, merged.firstSlot(strip));
            });
    List<byte[]> segments = Relay.gather(team, coded);
    List<Strip> all = merged.tiling().strips();
    for (int bank = 0, next = 0; courier != null && bank < banks.ranks(); bank++) {
      int first = next;
      while (next < all.size() && all.get(next).bank() == bank) {
        next++;
      }
      courier.send(
          bank, Assignment.TOPIC, Assignment.seal(limit, totals, segments.subList(first, next)));
    }
  }

  /** Waits for every bank's refinement, and returns the final labels by slot. */
  int[] receiveChanges(@Nullable Courier courier, int k) {
    int[] changed = label.clone();
    List<byte[]> arrived =
        courier == null
            ? List.of()
            : IntStream.range(0, banks.ranks())
                .mapToObj(bank -> courier.receive(bank, LabelChanges.TOPIC))
                .toList();
    List<byte[]> messages = Relay.multicast(team, arrived, merged.tiling()::owners);
    int[] own = merged.tiling().banksOf(team.rank());
    List<LabelChanges> changes =
        Parallel.map(own.length, i -> LabelChanges.decode(messages.get(i), k, banks.count(own[i])));
    Graph graph = merged.graph();
    IntArrayList moved = new IntArrayList();
    for (int i = 0; i < own.length; i++) {
      int[] places = changes.get(i).places();
      for (int j = 0; j < places.length; j++) {
        int slot = banks.first(own[i]) + places[j] - graph.first();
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
