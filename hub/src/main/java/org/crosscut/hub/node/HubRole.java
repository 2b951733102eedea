package org.crosscut.hub.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Aborted;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.hub.round.HubResult;
import org.crosscut.net.store.FileStore;
import org.crosscut.net.tls.FormerMembers;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Coordinator;
import org.crosscut.protocol.control.Decider;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubLeader;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.MarkBook;
import org.crosscut.site.node.Role;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Phase;
import org.jspecify.annotations.Nullable;

/** The hub's log, which holds only rounds, and its leader's computation. */
final class HubRole implements Role<HubState, HubEvent, Coordinator.Result> {
  private final NodeConfig config;
  private final MarkBook marks;
  private final Juror juror;
  private final FormerMembers former;
  private final CompletableFuture<Jury> jury = new CompletableFuture<>();

  /** A smaller round is replayed in seconds, and with no new attempt. */
  private static final long NEW_DEAL_ACCOUNTS = 100_000_000;

  /** Lowers that, for tests. */
  private static final String NEW_DEAL_PROPERTY = "crosscut.newDealAccounts";

  private final RoundState<HubState> rounds;

  HubRole(NodeConfig config, MarkBook marks, Juror juror, FormerMembers former) {
    this.juror = juror;
    this.former = former;
    this.marks = marks;
    this.config = config;
    this.rounds = new RoundState<>(HubState.class, HubState.empty(config.hub().orElseThrow()));
  }

  @Override
  public RoundState<HubState> rounds() {
    return rounds;
  }

  @Override
  public byte[] entry(HubEvent event) {
    return RoundState.encode(event);
  }

  /** To be called once, as soon as the voter has started. */
  Jury convene(Voter<HubState, ?, ?> voter) {
    jury.complete(new Jury(voter, juror));
    return jury.join();
  }

  @Override
  public CompletableFuture<Boolean> allows(HubEvent event) {
    return jury.thenCompose(convened -> convened.allows(event));
  }

  /** Replies whether the event took effect. */
  @Override
  public byte[] apply(long index, byte[] entry) {
    HubState before = rounds.get();
    HubState after = before.apply(RoundState.decode(entry, HubEvent.class));
    rounds.set(after);
    return new ByteWriter().writeBoolean(after.version() != before.version()).toArray();
  }

  @Override
  public void checkFormat(byte[] entry) {
    var _ = RoundState.decode(entry, HubEvent.class);
  }

  @Override
  public void checkpoint(Path emptyFolder) throws IOException {
    rounds.checkpoint(emptyFolder);
  }

  @Override
  public void restore(@Nullable Path folder) throws IOException {
    rounds.restore(folder);
  }

  @Override
  public Decider<HubState> decider(
      Tenure<HubState, HubEvent, Coordinator.Result> tenure, FileStore files, long nowMillis) {
    // There is no round 0. A first entry loads the log's code, which a request would wait for.
    tenure.propose(new HubEvent.Refused(0, "", Instant.EPOCH));
    return new HubLeader(
        config.charter(),
        tenure.id(),
        rounds.get(),
        tenure,
        new HubErrands(files, tenure, juror, former),
        marks,
        InstantSource.system(),
        nowMillis);
  }

  @Override
  public Needs needs(RoundSpec spec, long accounts) {
    int banks = spec.banks().size();
    return rounds
        .get()
        .latest()
        .map(last -> Math.clamp(last.manifest().vertices(), accounts / banks, accounts))
        .map(vertices -> HubNeeds.of(accounts, vertices))
        .orElseGet(() -> HubNeeds.ofFirst(accounts, banks));
  }

  @Override
  public Phase phaseOf(String stage, long accounts) {
    boolean isLarge = accounts >= Long.getLong(NEW_DEAL_PROPERTY, NEW_DEAL_ACCOUNTS);
    return switch (stage) {
      case "sparsify", "merge" -> isLarge ? Phase.EARLY : Phase.MIDDLE;
      case "refine at banks", "ids and cuts", "score" -> Phase.LAST;
      default -> Phase.MIDDLE;
    };
  }

  /** The time of the request and, for rank 0, the last outcome if any voter still has one. */
  @Override
  public byte[] brief(
      Voter<HubState, HubEvent, Coordinator.Result> voter, RoundSpec spec, int rank) {
    HubState state = voter.state();
    HubState.Current round = state.current();
    if (round == null || round.spec().round() != spec.round()) {
      throw new Aborted("round " + spec.round() + " has ended");
    }
    byte[] previous =
        state
            .latest()
            .filter(_ -> rank == 0)
            .flatMap(c ->
                voter.recall(c.outcome(), name -> voter.files().read(name, HubRole::soundOutcome)))
            .orElse(new byte[0]);
    return new ByteWriter()
        .writeLong(round.requestedAt().getEpochSecond())
        .writeBytes(previous)
        .writeBytes(Json.write(state.latest().map(c -> c.manifest().banks()).orElse(List.of())))
        .toArray();
  }

  private static byte[] soundOutcome(byte[] bytes) {
    Outcome.decode(bytes);
    return bytes;
  }

  @Override
  public Coordinator.Result conclude(
      Voter<HubState, HubEvent, Coordinator.Result> voter, RoundSpec spec, List<byte[]> results) {
    HubResult result = HubResult.decode(results.getFirst());
    HubResult.Figures figures = result.figures();
    Grouped groups =
        spec.level() < Levels.FOURTH
            ? null
            : Grouped.pending(Instant.now(), figures.sample(), List.of());
    return new Coordinator.Result(
        figures.vertices(),
        figures.cutPositions(),
        figures.errors(),
        figures.solver(),
        figures.stageSeconds(),
        result.outcome().length,
        voter.store(result.outcome(), null, List.of(), result.auditGraph()).withGroups(groups));
  }
}
