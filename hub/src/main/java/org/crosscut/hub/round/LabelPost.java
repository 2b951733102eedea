package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.stage.Relay;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.jspecify.annotations.Nullable;

/**
 * Sends the hub's labels to the banks, and takes their changes back. Keepers do the coding.
 *
 * <p>The hub knows every list of ghosts, so it sends their labels itself, which saves the trip from
 * the ghost's bank to the payer's.
 */
final class LabelPost {
  private final Merged merged;
  private final Layout layout;
  private final Team team;
  private final Partition byKeeper;

  /** For each bank that this rank keeps, its labels by row. */
  private final List<int[]> labels;

  /** Collective. {@code label} is by slot. */
  LabelPost(Merged merged, int[] label) {
    this.merged = merged;
    this.layout = merged.layout();
    this.team = merged.graph().team();
    this.byKeeper = layout.verticesByKeeper(team.size());
    this.labels = toKeepers(label);
  }

  private List<int[]> toKeepers(int[] owned) {
    int[] kept = Tables.move(team, merged.graph().partition(), byKeeper, owned);
    int first = byKeeper.first(team.rank());
    return merged.rosters().stream()
        .map(BankRows::bank)
        .map(bank ->
            Arrays.copyOfRange(
                kept, layout.firstVertex(bank) - first, layout.firstVertex(bank + 1) - first))
        .toList();
  }

  /** Collective. {@code limit} counts clusters and islands; {@code hold} is by owned vertex. */
  void send(@Nullable Courier courier, int limit, byte[] totals, byte[] hold) {
    List<int[]> holds = toKeepers(Tables.widen(hold));
    int banks = layout.banks();
    List<byte[]> coded =
        Parallel.map(
            labels.size() * banks,
            task -> {
              int kept = task / banks;
              int to = task % banks;
              BankRows rows = merged.rosters().get(kept);
              return to == rows.bank()
                  ? new Assignment(limit, totals, labels.get(kept), holds.get(kept))
                      .encode(rows.blockStarts())
                  : GhostLabels.encode(Tables.select(labels.get(kept), rows.paidRows()[to]), limit);
            });
    List<byte[]> messages = Relay.gather(team, coded);
    for (int i = 0; courier != null && i < messages.size(); i++) {
      int about = i / banks;
      int to = i % banks;
      courier.send(to, to == about ? Assignment.TOPIC : GhostLabels.topic(about), messages.get(i));
    }
  }

  /** Waits for every bank's refinement, and returns the final labels by slot. Collective. */
  int[] receiveChanges(@Nullable Courier courier, int k) {
    List<byte[]> arrived =
        courier == null
            ? List.of()
            : IntStream.range(0, layout.banks())
                .mapToObj(bank -> courier.receive(bank, LabelChanges.TOPIC))
                .toList();
    List<byte[]> changes = Relay.scatter(team, arrived, layout.keepers(team.size())::owner);
    Parallel.forEach(
        changes.size(),
        i -> LabelChanges.applyInPlace(changes.get(i), k, labels.get(i), 0, labels.get(i).length));
    Graph graph = merged.graph();
    int[] owned = Tables.move(team, byKeeper, graph.partition(), Tables.join(labels));
    int[] label = Arrays.copyOf(owned, graph.slots());
    graph.refresh(label);
    return label;
  }
}
