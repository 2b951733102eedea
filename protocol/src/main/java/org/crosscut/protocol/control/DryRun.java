package org.crosscut.protocol.control;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiFunction;
import org.crosscut.base.Levels;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Membership;

/**
 * Steers a made-up round between a bank and a hub, in memory and with nothing to compute.
 *
 * <p>The first use of each record, lambda and JSON mapping takes milliseconds, and a round meets
 * them one after another, at one site after another. A node pays for them here instead.
 */
public final class DryRun {
  private static final List<String> BANKS = List.of("bank");
  private static final int HUB = HubSite.HUB.site();
  private static final long TENURE = 1;
  private static final String FILE = "file";

  private final Queue<Runnable> pending = new ArrayDeque<>();
  private final Bank bank = new Bank();
  private final Hub hub = new Hub();

  private DryRun() {}

  /** Returns the clustering as the bank serves it in the end. */
  public static Clustering run() {
    DryRun world = new DryRun();
    RoundSpec spec = new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT);
    world.hub.propose(new HubEvent.Requested(spec, Instant.now(), "nobody", TENURE));
    while (!world.pending.isEmpty()) {
      world.pending.remove().run();
      world.hub.step();
      world.bank.step();
    }
    return world.bank.state.latest().orElseThrow();
  }

  private static Charter charter(int site) {
    return new Charter(Membership.configured(BANKS), site, false, 1, Long.MAX_VALUE);
  }

  private static <T> T throughJson(T value, Class<T> type) {
    return Json.readStored(Json.write(value), type);
  }

  /** Time stands still, so nothing is said twice and the run ends with the round. */
  private abstract class Site<S extends SiteState, E, R> implements Effects<E, R>, OutcomeFiles {
    private final Class<E> eventType;
    private final BiFunction<S, E, S> apply;
    private final R result;
    private final Tally tally =
        new Tally(_ -> new Traffic(List.of(new Traffic.Flow(1, 0, HUB, 1, 1))));
    private Work<R> work = new Work.Idle<>();
    S state;

    Site(S empty, Class<E> eventType, BiFunction<S, E, S> apply, R result) {
      this.state = empty;
      this.eventType = eventType;
      this.apply = apply;
      this.result = result;
    }

    abstract Decider<S> decider();

    void step() {
      decider().step(state, 0);
    }

    @Override
    public void propose(E event) {
      pending.add(() -> state = apply.apply(state, throughJson(event, eventType)));
    }

    @Override
    public void signal(int site, Signal message) {
      Decider<?> receiver = site == HUB ? hub.decider() : bank.decider();
      pending.add(() -> receiver.hear(HUB - site, throughJson(message, Signal.class), 0));
    }

    @Override
    public void start(RoundSpec spec, AttemptId attempt, int since, long accounts) {
      work = new Work.Running<>("");
      pending.add(() -> work = new Work.Done<>(result));
    }

    @Override
    public void stop() {
      work = new Work.Idle<>();
    }

    @Override
    public Work<R> work(AttemptId attempt) {
      return work;
    }

    @Override
    public Basis basis(AttemptId attempt) {
      return Basis.NONE;
    }

    @Override
    public boolean isUnrivalled() {
      return true;
    }

    @Override
    public long sharedVersion() {
      return state.version();
    }

    @Override
    public int level() {
      return Levels.OFFERED.newest();
    }

    @Override
    public Tally tally() {
      return tally;
    }

    @Override
    public long millisSinceData(int site) {
      return 0;
    }

    @Override
    public boolean isConnected(int site) {
      return true;
    }

    @Override
    public long takenBytes() {
      return 0;
    }

    @Override
    public void allow(long bytes) {}

    @Override
    public void supply(int site, Signal.Fetch asked, boolean urgent) {}

    @Override
    public void store(byte[] outcome) {}

    @Override
    public Custody custody(String outcome) {
      return Custody.STORED;
    }

    @Override
    public void forget() {}

    @Override
    public long unsentBytes() {
      return 0;
    }
  }

  private final class Hub extends Site<HubState, HubEvent, Coordinator.Result>
      implements Coordinator.Errands, Witness.Book {
    private final HubLeader coordinator =
        new HubLeader(charter(HUB), TENURE, state, this, this, this, InstantSource.system(), 0);

    Hub() {
      super(
          HubState.EMPTY,
          HubEvent.class,
          HubState::apply,
          new Coordinator.Result(
              2,
              List.of(0L),
              Map.of(BANKS.getFirst(), Map.of("error", 0.1)),
              new Manifest.Solver(0, false, null),
              Map.of("stage", 0.1),
              0,
              new Stored(FILE, null, null)));
    }

    @Override
    Decider<HubState> decider() {
      return coordinator;
    }

    @Override
    public void keep(int bank, String sealed) {}

    @Override
    public String kept(int bank) {
      return "";
    }

    @Override
    public void keepCurrency(String code) {}

    @Override
    public String currency() {
      return "";
    }

    @Override
    public Custody custody(AttemptId attempt, Stored files) {
      return Custody.STORED;
    }

    @Override
    public boolean followed(long round) {
      return true;
    }

    @Override
    public Optional<String> lastOverrule() {
      return Optional.empty();
    }

    @Override
    public Optional<String> unloggedRefusal(long round) {
      return Optional.empty();
    }

    @Override
    public void countVertices(RoundSpec spec) {}
  }

  private final class Bank extends Site<BankState, BankEvent, Participant.Result>
      implements Participant.Outcomes {
    private final Participant participant =
        new Participant(charter(0), TENURE, state, this, this, _ -> 2, 0);

    Bank() {
      super(
          BankState.EMPTY,
          BankEvent.class,
          (before, event) -> before.apply(event, BANKS.getFirst()),
          new Participant.Result(
              new Manifest.Cut(0, 1, BigDecimal.TEN, null, null), new Stored(null, FILE, null)));
    }

    @Override
    Decider<BankState> decider() {
      return participant;
    }

    @Override
    public void expect() {}
  }
}
