package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/** A hub whose result is the list of the uploads that it merged. */
final class SimulatedHub extends SimulatedSite<HubState, HubEvent, Coordinator.Result> {
  static final String MIXED = "the sums do not fit the labels";

  final List<HubEvent.Retried> retries = new ArrayList<>();
  final Map<Integer, String> marks = new HashMap<>();

  /** Outcomes that its disks have lost. */
  final Set<String> lost = new HashSet<>();

  @Nullable String overrule;

  /** Whether its solver is still at work, and so neither ends nor waits for a bank. */
  boolean computesOn;

  boolean losesNextResult;
  int piecesSupplied;
  private long restartedAfter;

  SimulatedHub(Simulation world) {
    super(world, world.names.size(), HubState.EMPTY);
  }

  static RoundSpec spec(long round, List<String> banks) {
    return new RoundSpec(round, 2, 0.5, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
  }

  /** Asks for a round, as the HTTP call does: only if none is running and all are reachable. */
  void request() {
    Leader leader = leader();
    if (leader != null
        && state.current() == null
        && leader.decider().health(state, time.now()).unreachable().isEmpty()) {
      long round = state.attempt().round() + 1;
      RoundSpec spec = spec(round, world.names);
      world.invariants.requested(round);
      leader.propose(
          new HubEvent.Requested(
              spec, Instant.ofEpochMilli(time.now()), "test", leader.tenure, null, overrule));
    }
  }

  @Override
  void commit(HubEvent event) {
    HubState before = state;
    state = state.apply(event);
    if (event instanceof HubEvent.Retried retry && !state.equals(before)) retries.add(retry);
    world.invariants.afterCommit();
  }

  @Override
  void restore(HubState backup) {
    restartedAfter = backup.attempt().round();
    super.restore(backup);
  }

  @Override
  Leader newLeader() {
    return new HubLeader();
  }

  private final class HubLeader extends Leader implements Coordinator.Errands, Witness.Book {
    private String merged = "";
    private final Coordinator coordinator =
        new Coordinator(
                world.names,
                tenure,
                Integer.MAX_VALUE,
                this,
                this,
                () -> Instant.ofEpochMilli(time.now()),
                time.now())
            .witnessing(this);

    @Override
    public void keep(int bank, String sealed) {
      marks.put(bank, sealed);
    }

    @Override
    public String kept(int bank) {
      return marks.getOrDefault(bank, "");
    }

    @Override
    Decider<HubState> decider() {
      return coordinator;
    }

    @Override
    void compute() {
      if (computesOn) return;
      if (isAt("begun") && receiveFromBanks(ROW_COUNT).isPresent()) {
        tally().limitVertices(computing.round(), world.vertices);
        tally().vouch(computing.round(), world.vertices);
        receiveFromBanks("upload")
            .ifPresent(uploads -> {
              work = new Work.Running<>("labelled");
              merged = String.join(" ", uploads) + " by " + team;
              sendToAll("labels", merged);
            });
      } else if (isAt("labelled")) {
        receiveFromBanks("sums").ifPresent(this::conclude);
      }
    }

    @Override
    public Basis basis(AttemptId attempt) {
      return computesOn ? Basis.NONE : super.basis(attempt);
    }

    @Override
    public void supply(int bank, Signal.Fetch asked, boolean urgent) {
      if (lost.contains(asked.outcome())) {
        signal(bank, new Signal.Lacking(asked.outcome()));
        return;
      }
      byte[] file = asked.outcome().getBytes(UTF_8);
      byte[] bytes =
          Arrays.copyOfRange(file, asked.offset(), Math.min(file.length, asked.offset() + 20));
      piecesSupplied++;
      signal(bank, new Signal.Piece(asked, file.length, bytes));
    }

    @Override
    public Custody custody(AttemptId attempt, Stored files) {
      losesNextResult &= retries.isEmpty();
      return losesNextResult ? Custody.ABSENT : Custody.STORED;
    }

    @Override
    public boolean followed(long round) {
      return round > restartedAfter;
    }

    @Override
    public Optional<String> lastOverrule() {
      return Optional.ofNullable(overrule);
    }

    @Override
    public Optional<String> unloggedRefusal(long round) {
      return Optional.empty();
    }

    @Override
    public void countVertices(RoundSpec spec) {}

    private void sendToAll(String topic, String data) {
      for (int bank = 0; bank < site; bank++) {
        send(bank, topic, data);
      }
    }

    /** Like the real checks, this one fails on sums that were made for other labels, or may not. */
    private void conclude(List<String> sums) {
      if (!sums.stream().allMatch(merged::equals) && time.chance(0.5)) {
        work = new Work.Refused<>(MIXED);
        return;
      }
      sendToAll("outcome", merged);
      List<Long> cuts =
          Stream.of(merged.split(" "))
              .limit(site)
              .map(u -> Long.valueOf(u.substring(0, u.indexOf('@'))))
              .toList();
      Stored files = new Stored(merged, null, null);
      work =
          new Work.Done<>(
              new Coordinator.Result(world.vertices, cuts, Map.of(), null, Map.of(), 0, files));
    }
  }
}
