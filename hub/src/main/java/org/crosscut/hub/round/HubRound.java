package org.crosscut.hub.round;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.hub.analysis.Shortlist;
import org.crosscut.hub.analysis.Succession;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.lasting.Overlaps;
import org.crosscut.spectral.refine.ClusterTotals;
import org.jspecify.annotations.Nullable;

/**
 * One hub node's part in one round: merge, solve, send labels down, check, and send the outcome.
 *
 * <p>All ranks run the same steps. A new attempt waits here until the last one has left, and reuses
 * the merged graph and its solution if the uploads and the team are the same. Any rank may throw a
 * {@code Refusal}.
 */
public final class HubRound {
  private final RoundSpec spec;
  private final LastingTeam team = new LastingTeam();
  private final Solving solving;

  public HubRound(RoundSpec spec) {
    this.spec = spec;
    this.solving = new Solving(spec, team);
  }

  /**
   * Runs one attempt. Collective.
   *
   * @param previous the last outcome, which only rank 0 needs
   * @param requestedAt when the round was asked for
   * @return the result, at rank 0
   */
  public synchronized Optional<HubResult> run(
      Team attemptTeam,
      Courier courier,
      @Nullable Outcome previous,
      Instant requestedAt,
      Progress listener) {
    team.renew(attemptTeam);
    StageClock progress = new StageClock(listener);
    Solving.Solved solved = solving.run(courier, progress);
    Merged merged = solved.merged();
    History history = solved.history();
    GroupSizes sizes = solved.sizes();
    Graph graph = merged.graph();
    int[] accounts = sizes.owned();
    int k = spec.k();
    progress.stage("lasting ids");
    Solution first = history.carryOn(solved.fresh(), accounts, spec);
    int limit = k + first.islands();

    progress.stage("labels");
    new LabelPost(merged, first.label(), limit).send(courier, accounts, k);
    progress.stage("refine at banks");
    Trials.Tried tried =
        spec.hasGroups() ? new Trials(spec, solved).run(first, courier) : new Trials.Tried(first);
    Solution solution = tried.solution();
    LabelPost post = new LabelPost(merged, solution.label(), limit);
    Shortlist found =
        Shortlist.of(graph, accounts, merged.tiling().banks(), solution.label(), limit);
    Proposing proposing = new Proposing(solved, found, previous, courier);
    int[] refined = post.receiveChanges(courier, k);
    Supplier<Overlaps> overlaps =
        spec.hasGroups()
            ? () -> history.overlaps(fromEachBank(courier, GroupNumbers.OVERLAPS_TOPIC))
            : () -> history.overlaps(accounts, refined);
    History.Names names = history.name(overlaps, k, limit, previous);
    post.sendIds(courier, names.ids());
    RingPost rings = proposing.finish();
    int[] label = Tables.select(names.ids(), refined);
    Lineage lineage = names.lineage();
    // Refined labels split groups, so their cuts are checked under the hub's own.
    ClusterTotals kept =
        ClusterTotals.measure(graph, accounts, spec.hasGroups() ? solution.label() : label, k);
    if (team.rank() > 0) {
      return Optional.empty();
    }

    progress.stage("score");
    ClusterTable table = receiveSums(courier, ClusterSums.TOPIC, limit);
    ClusterTable checked =
        spec.hasGroups() ? receiveSums(courier, GroupNumbers.SUMS_TOPIC, limit) : table;
    Promises.checkClusters(spec, sizes.total(), checked, kept);
    if (spec.hasGroups()) {
      List<byte[]> strays = fromEachBank(courier, GroupNumbers.STRAYS_TOPIC);
      Promises.checkGroups(spec, table, strays, tried);
    }
    List<Candidate> candidates = rings.receive(courier, k, table);
    List<Trail> trails =
        Succession.of(
            new Trail.Night(spec.round(), requestedAt),
            candidates,
            previous != null && previous.round() == lineage.since() ? previous : null,
            fromEachBank(courier, RingOverlaps.TOPIC).stream().map(RingOverlaps::decode).toList());
    Outcome outcome = new Outcome(spec.round(), k, table, candidates, lineage, trails);
    return Optional.of(
        conclude(courier, solved.uploads(), sizes.total(), solution, outcome, progress));
  }

  private ClusterTable receiveSums(Courier courier, String topic, int limit) {
    List<byte[]> sums = fromEachBank(courier, topic);
    return ClusterTable.of(
        limit, sums.stream().map(sum -> ClusterSums.decode(sum, limit)).toList());
  }

  private HubResult conclude(
      Courier courier,
      List<Upload> uploads,
      int accounts,
      Solution solution,
      Outcome outcome,
      StageClock clock) {
    byte[] encoded = outcome.encode();
    Map<String, Map<String, Double>> errors = new LinkedHashMap<>();
    for (int bank = 0; bank < uploads.size(); bank++) {
      courier.send(bank, Outcome.TOPIC, encoded);
      errors.put(spec.banks().get(bank), uploads.get(bank).header().errors());
    }
    List<Long> cuts = uploads.stream().map(upload -> upload.stamp().cut()).toList();
    Manifest.Solver solver =
        spec.method() == Method.TEXTBOOK
            ? null
            : new Manifest.Solver(solution.weakClusters(), solution.sketched());
    return new HubResult(
        new HubResult.Figures(accounts, cuts, errors, solver, clock.stop()),
        encoded,
        spec.audit() ? AuditGraph.encode(spec, uploads, courier) : null);
  }

  private List<byte[]> fromEachBank(Courier courier, String topic) {
    return IntStream.range(0, spec.hub()).mapToObj(bank -> courier.receive(bank, topic)).toList();
  }
}
