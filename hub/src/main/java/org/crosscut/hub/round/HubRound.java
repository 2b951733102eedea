package org.crosscut.hub.round;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Kept;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.Relay;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.RowCount;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.Solver;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Holds;
import org.jspecify.annotations.Nullable;

/**
 * One hub node's part in one round: merge, solve, send labels down, check, and send the outcome.
 *
 * <p>All ranks run the same steps. A new attempt waits here until the last one has left, and reuses
 * the merged graph and its solution if the uploads and the team are the same. A {@code Refusal} is
 * thrown on every rank.
 */
public final class HubRound {
  private final RoundSpec spec;
  private final LastingTeam team = new LastingTeam();
  private final Kept<Merged> keptMerged = new Kept<>();
  private final Kept<Solution> keptSolution = new Kept<>();

  public HubRound(RoundSpec spec) {
    this.spec = spec;
  }

  /** Runs one attempt as rank 0. */
  public synchronized HubResult lead(
      Team attemptTeam, Courier courier, @Nullable Outcome previous, Progress progress) {
    return Objects.requireNonNull(run(attemptTeam, courier, previous, progress));
  }

  /** Runs one attempt as any other rank. */
  public synchronized void assist(Team attemptTeam, Courier courier) {
    run(attemptTeam, courier, null, Progress.NONE);
  }

  private @Nullable HubResult run(
      Team attemptTeam, Courier ofRank, @Nullable Outcome previous, Progress progress) {
    team.renew(attemptTeam);
    Courier courier = team.rank() == 0 ? ofRank : null;
    progress.stage("sparsify");

    Tiling tiling = tile(courier);
    GroupSizes sizes =
        spec.hasGroups()
            ? GroupSizes.read(team, tiling, aboutGroups(courier, GroupNumbers.SIZES_TOPIC))
            : GroupSizes.ones(team, tiling);
    Merged merged = merge(courier, tiling, sizes.total(), progress);
    List<Upload.Stamp> stamps = merged.layout().stamps();
    Graph graph = merged.graph();
    int[] accounts = sizes.owned();
    int k = spec.k();
    Solution fresh =
        keptSolution.get(
            team,
            stamps,
            () -> Solver.solve(graph, accounts, k, spec.method(), spec.seed(), progress));
    History history = new History(merged, ofRank);
    Solution solution = history.carryOn(fresh, accounts, spec);
    int limit = k + solution.islands();

    progress.stage("labels");
    LabelPost post = new LabelPost(merged, solution.label(), limit);
    post.sendGhostLabels(ofRank);
    post.sendAssignments(
        ofRank,
        ClusterTotals.measure(graph, accounts, solution.label(), k).encode(),
        Holds.measure(graph, solution.label(), k, merged.paid()));

    progress.stage("refine at banks");
    RingPost rings = new RingPost(merged, accounts, solution.label(), limit);
    rings.send(courier);
    int[] label = post.receiveChanges(ofRank, k);
    // Refined labels split groups, so their cuts are checked under the hub's own.
    ClusterTotals kept =
        ClusterTotals.measure(graph, accounts, spec.hasGroups() ? solution.label() : label, k);
    List<byte[]> counted = aboutGroups(courier, GroupNumbers.OVERLAPS_TOPIC);
    Lineage lineage =
        history.lineage(
            () -> spec.hasGroups() ? history.overlaps(counted) : history.overlaps(accounts, label),
            limit,
            previous);
    int[] ringLabels = rings.ofMembers(label);

    progress.stage("score");
    ClusterTable table = courier == null ? null : receiveSums(courier, ClusterSums.TOPIC, limit);
    ClusterTable checked =
        courier == null || !spec.hasGroups()
            ? table
            : receiveSums(courier, GroupNumbers.SUMS_TOPIC, limit);
    Relay.checkAtRankZero(
        team,
        () -> Promises.checkClusters(spec, sizes.total(), Objects.requireNonNull(checked), kept));
    return courier == null || table == null
        ? null
        : conclude(
            courier,
            merged,
            sizes.total(),
            new Outcome(
                spec.round(), k, table, rings.receive(courier, ringLabels, k, table), lineage));
  }

  private Tiling tile(@Nullable Courier courier) {
    List<byte[]> announced = courier == null ? List.of() : fromEachBank(courier, RowCount.TOPIC);
    int[] rows =
        Collectives.broadcast(team, announced.stream().mapToInt(RowCount::decode).toArray());
    return new Tiling(rows, team.size());
  }

  private Merged merge(@Nullable Courier courier, Tiling tiling, int accounts, Progress progress) {
    long memoryBytes = Collectives.sum(team, Runtime.getRuntime().maxMemory());
    Consumer<Layout> admit =
        layout -> {
          Promises.checkUploads(spec, layout, accounts);
          Solver.checkFeasible(tiling.banks().total(), spec.k(), spec.method(), memoryBytes);
          progress.stage("merge");
        };
    Delivery delivery = new Delivery(spec, team, courier, tiling, admit);
    Supplier<Merged> merge =
        () -> {
          keptSolution.drop();
          return Merged.of(team, tiling, delivery);
        };
    // A first attempt merges while indexes are still missing, so a kept graph is judged afterwards.
    if (!keptMerged.get(team, null, merge).layout().stamps().equals(delivery.layout().stamps())) {
      keptMerged.drop();
    }
    return keptMerged.get(team, null, merge);
  }

  private ClusterTable receiveSums(Courier courier, String topic, int limit) {
    List<byte[]> sums = fromEachBank(courier, topic);
    return ClusterTable.of(
        limit, sums.stream().map(sum -> ClusterSums.decode(sum, limit)).toList());
  }

  private HubResult conclude(Courier courier, Merged merged, int accounts, Outcome outcome) {
    byte[] encoded = outcome.encode();
    Layout layout = merged.layout();
    for (int bank = 0; bank < layout.banks(); bank++) {
      courier.send(bank, Outcome.TOPIC, encoded);
    }
    return new HubResult(
        encoded,
        accounts,
        layout.uploads().stream().mapToLong(upload -> upload.stamp().cut()).toArray(),
        layout.uploads().stream().map(upload -> upload.header().errors()).toList(),
        spec.audit() ? AuditGraph.encode(spec, layout.indexes(), merged.audit()) : null);
  }

  /** Empty except at rank 0 of a round with groups. */
  private List<byte[]> aboutGroups(@Nullable Courier courier, String topic) {
    return courier == null || !spec.hasGroups() ? List.of() : fromEachBank(courier, topic);
  }

  private List<byte[]> fromEachBank(Courier courier, String topic) {
    return IntStream.range(0, spec.hub()).mapToObj(bank -> courier.receive(bank, topic)).toList();
  }
}
