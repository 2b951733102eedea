package org.crosscut.protocol.control;

import java.time.Instant;
import java.util.ArrayList;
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
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/** A hub whose result is the list of the uploads that it merged. */
final class SimulatedHub extends SimulatedSite<HubState, HubEvent, Coordinator.Result> {
  static final String MIXED = "the sums do not fit the labels";

  final List<HubEvent.Retried> retries = new ArrayList<>();
  final Map<Integer, String> marks = new HashMap<>();

  @Nullable String overrule;

  /** Whether its solver is still at work, and so neither ends nor waits for a bank. */
  boolean computesOn;

  boolean losesNextResult;
  String currency = "";
  int offersWithdrawn;

  final HubSite identity;

  /** How many banks its settings list. */
  int listed;

  /** Also on disks that it has lost. */
  Membership everLogged = Membership.configured(List.of());

  /** The banks that its keys list as having left. */
  final Set<String> left = new HashSet<>();

  private long restartedAfter;
  private long givenUp;

  SimulatedHub(Simulation world, HubSite identity) {
    super(world, world.siteOf(identity.site()), HubState.empty(identity));
    this.identity = identity;
    listed = world.founders;
  }

  /** Claims the next epoch, as the HTTP call does. Returns whether it may. */
  boolean promote() {
    Leader leader = leader();
    boolean may =
        leader != null
            && state.office().duty() == Office.Duty.STANDING_BY
            && leader.decider().health(state, time.now()).promotable();
    if (leader != null && may) {
      leader.propose(
          HubEvent.NewEpoch.claim(identity, state.epoch(), Instant.ofEpochMilli(time.now())));
    }
    return may;
  }

  Membership members() {
    return state.membersOr(world.charter(site, 1).configured());
  }

  /** Its voters find that they have been down for too long for the backup's round. */
  void restoreLate(HubState backup) {
    givenUp = backup.attempt().round();
    restore(backup);
  }

  /** It comes back at once, on empty disks. */
  void wipe() {
    givenUp = 0;
    marks.clear();
    stored.clear();
    currency = "";
    restore(HubState.empty(identity));
  }

  static RoundSpec spec(long round, List<String> banks) {
    return new RoundSpec(round, 2, 0.5, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
  }

  /** Asks for a round, as the HTTP call does: only if none is running and all are reachable. */
  void request() {
    request(null);
  }

  void request(@Nullable String key) {
    Leader leader = leader();
    long round = state.nextRound();
    if (leader != null && leader.decider().health(state, time.now()).nextRound() == round) {
      RoundSpec spec = spec(round, world.names).among(members());
      world.invariants.requested(round);
      leader.propose(
          new HubEvent.Requested(
              spec, Instant.ofEpochMilli(time.now()), "test", leader.tenure, key, overrule));
    }
  }

  @Override
  void commit(HubEvent event) {
    HubState before = state;
    state = state.apply(event);
    if (event instanceof HubEvent.Seated) everLogged = everLogged.merged(members());
    if (event instanceof HubEvent.Retried retry && !state.equals(before)) retries.add(retry);
    if (before.offered().isPresent() && state.current() == null) offersWithdrawn++;
    world.invariants.committed(this, before);
    world.invariants.afterCommit();
  }

  @Override
  void restart(boolean keepsProposals) {
    restartedAfter = state.attempt().round();
    super.restart(keepsProposals);
  }

  @Override
  Leader newLeader() {
    return new SimulatedLeader();
  }

  private final class SimulatedLeader extends Leader implements Coordinator.Errands, Witness.Book {
    private String merged = "";
    private final HubLeader coordinator =
        new HubLeader(
            world.charter(site, Integer.MAX_VALUE),
            tenure,
            state,
            this,
            this,
            this,
            () -> Instant.ofEpochMilli(time.now()),
            time.now());

    @Override
    public void keepCurrency(String code) {
      currency = code;
    }

    @Override
    public String currency() {
      return currency;
    }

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
    public Custody custody(AttemptId attempt, Stored files) {
      losesNextResult &= retries.isEmpty();
      return losesNextResult ? Custody.ABSENT : Custody.STORED;
    }

    @Override
    public boolean hasLeft(String bank) {
      return left.contains(bank);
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
      return Optional.of("the hub was down").filter(_ -> round == givenUp);
    }

    @Override
    public void countVertices(RoundSpec spec) {}

    private void sendToAll(String topic, String data) {
      for (int bank : among) {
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
              .limit(among.size())
              .map(u -> Long.valueOf(u.substring(0, u.indexOf('@'))))
              .toList();
      Stored files = new Stored(merged, null, null);
      stored.add(merged);
      work =
          new Work.Done<>(
              new Coordinator.Result(world.vertices, cuts, Map.of(), null, Map.of(), 0, files));
    }
  }
}
