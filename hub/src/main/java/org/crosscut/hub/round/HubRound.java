package org.crosscut.hub.round;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.hub.analysis.Shortlist;
import org.crosscut.hub.analysis.Succession;
import org.crosscut.hub.flows.FlowHub;
import org.crosscut.hub.groups.Sample;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.BankChanges;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.Solution;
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

  private Consumer<Sample> afterwards = _ -> {};

  public HubRound(RoundSpec spec) {
    this.spec = spec;
    this.solving = new Solving(spec, team);
  }

  /** Says who gets the labelled rows of the next attempt, to make groups of. */
  public synchronized HubRound leaving(Consumer<Sample> heir) {
    afterwards = heir;
    return this;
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
    try (FlowHub flows = new FlowHub(spec, team.rank(), courier, previous, requestedAt)) {
      return cluster(courier, previous, requestedAt, new StageClock(listener), flows);
    }
  }

  private Optional<HubResult> cluster(
      Courier courier,
      @Nullable Outcome previous,
      Instant requestedAt,
      StageClock progress,
      FlowHub flows) {
    Solving.Solved solved = solving.run(courier, progress);
    Merged merged = solved.merged();
    History history = solved.history();

    Graph graph = merged.graph();
    int vertices = graph.partition().total();
    int k = spec.k();
    Solution solution = history.carryOn(solved.fresh().solution(), spec);
    int limit = k + solution.islands();

    progress.stage("labels");
    LabelPost post = new LabelPost(merged, solution.label(), k, limit);
    ClusterTotals totals = post.send(courier);
    progress.stage("refine at banks");
    Shortlist found =
        new Screening(merged, courier).run(solved.fresh().survey(), solution.label(), limit);
    Proposing proposing = new Proposing(solved, found, previous, courier);
    int[] refined = post.receiveChanges(courier);
    progress.stage("ids and cuts");
    RingPost rings = proposing.finish();
    History.Names names = history.name(refined, k, limit, previous);
    post.sendIds(courier, names.ids());
    double[] cuts = FinalCuts.after(graph, totals, solution.label(), refined);
    afterwards.accept(new Sample(graph, refined, names.ids(), k, merged.tiling().banks()));
    Lineage lineage = names.lineage();
    if (team.rank() > 0) {
      return Optional.empty();
    }

    progress.stage("score");
    List<ClusterSums> sums = receiveSums(courier, limit);
    ClusterTable table = ClusterTable.of(limit, sums);
    double[] kept = new double[k];
    IntStream.range(0, k).forEach(label -> kept[names.ids()[label]] = cuts[label]);
    Promises.checkClusters(spec, vertices, table, sums, kept);
    List<Candidate> candidates = rings.receive(courier, k, table);
    Succession.Rings past =
        Succession.of(
            new Trail.Night(spec.round(), requestedAt),
            candidates,
            previous != null && previous.round() == lineage.since() ? previous : null,
            Banks.hear(courier, spec.hub(), RingOverlaps.TOPIC).stream()
                .map(RingOverlaps::decode)
                .toList(),
            vertices);
    Outcome outcome =
        new Outcome(
            spec.round(),
            k,
            table,
            candidates,
            lineage,
            past.trails(),
            past.unlisted(),
            flows.await(),
            new BankChanges(previous == null ? List.of() : previous.departed(), past.turned()));
    return Optional.of(conclude(courier, solved.uploads(), vertices, solution, outcome, progress));
  }

  private List<ClusterSums> receiveSums(Courier courier, int limit) {
    List<byte[]> sums = Banks.hear(courier, spec.hub(), ClusterSums.TOPIC);
    return sums.stream().map(sum -> ClusterSums.decode(sum, limit)).toList();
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
            : new Manifest.Solver(
                solution.weakClusters(),
                solution.sketched(),
                solution.warning(spec.k()).orElse(null));
    return new HubResult(
        new HubResult.Figures(
            accounts, cuts, errors, solver, clock.stop(), Sample.nameOf(spec.round(), team)),
        encoded,
        spec.audit() ? AuditGraph.encode(spec, uploads, courier) : null);
  }
}
