package org.crosscut.hub.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.hub.round.HubResult;
import org.crosscut.hub.round.HubRound;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Coordinator;
import org.crosscut.protocol.control.Decider;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.node.Computation;
import org.crosscut.site.node.Rank;
import org.crosscut.site.node.Role;
import org.crosscut.site.node.RoundState;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.crosscut.site.team.Needs;
import org.jspecify.annotations.Nullable;

/** The hub's log, which holds only rounds, and its leader's computation. */
final class HubRole implements Role<HubState, HubEvent, Coordinator.Result> {
  /** With fewer accounts to a worker, supersteps cost more than the work that they share. */
  private static final int ACCOUNTS_A_WORKER = 400_000;

  private static final int HEAP_BYTES_AN_ACCOUNT = 150;

  private final NodeConfig config;
  private final RoundState<HubState> rounds = new RoundState<>(HubState.class, HubState.EMPTY);

  HubRole(NodeConfig config) {
    this.config = config;
  }

  @Override
  public RoundState<HubState> rounds() {
    return rounds;
  }

  @Override
  public byte[] entry(HubEvent event) {
    return RoundState.encode(event);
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
    return new Coordinator(
        config.banks(),
        tenure.id(),
        config.policy().keptClusterings(),
        tenure,
        new OutcomeSupply(files, tenure),
        InstantSource.system(),
        nowMillis);
  }

  @Override
  public Needs needs(long accounts) {
    return new Needs(
        Math.toIntExact(Math.ceilDiv(accounts, ACCOUNTS_A_WORKER)),
        Integer.MAX_VALUE,
        ranks -> accounts * HEAP_BYTES_AN_ACCOUNT / ranks);
  }

  @Override
  public long heldBytes() {
    return 0;
  }

  @Override
  public boolean firstRankAtVoter() {
    return true;
  }

  @Override
  public byte[] brief(
      Voter<HubState, HubEvent, Coordinator.Result> voter, RoundSpec spec, int rank) {
    return new byte[0];
  }

  @Override
  public Coordinator.Result conclude(
      Voter<HubState, HubEvent, Coordinator.Result> voter, RoundSpec spec, List<byte[]> results) {
    return Json.read(results.getFirst(), Coordinator.Result.class);
  }

  /** {@code voter} is asked only at rank 0. */
  static Computation computation(
      RoundSpec spec, Supplier<Voter<HubState, HubEvent, Coordinator.Result>> voter) {
    HubRound round = new HubRound(spec);
    return rank -> {
      if (rank.team().rank() == 0) {
        return Json.write(lead(voter.get(), round, rank));
      }
      round.assist(rank.team(), rank.courier());
      return new byte[0];
    };
  }

  private static Coordinator.Result lead(
      Voter<HubState, HubEvent, Coordinator.Result> voter, HubRound round, Rank rank) {
    RoundSpec spec = rank.spec();
    Outcome previous =
        voter
            .state()
            .latest()
            .flatMap(c ->
                voter.recall(
                    c.outcome(),
                    name -> Outcome.decode(ServedClusterings.read(voter.files().get(name)))))
            .orElse(null);
    StageClock clock = new StageClock(rank.progress());
    HubResult result = round.lead(rank.team(), rank.courier(), previous, clock);
    Map<String, Map<String, Double>> errors = new LinkedHashMap<>();
    for (int bank = 0; bank < spec.banks().size(); bank++) {
      errors.put(spec.banks().get(bank), result.errors().get(bank));
    }
    Map<String, Double> stageSeconds = clock.stop();
    return new Coordinator.Result(
        result.vertices(),
        LongStream.of(result.cutPositions()).boxed().toList(),
        errors,
        stageSeconds,
        result.outcome().length,
        voter.store(result.outcome(), null, List.of(), result.auditGraph()));
  }
}
