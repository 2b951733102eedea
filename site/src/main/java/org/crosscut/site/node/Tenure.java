package org.crosscut.site.node;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.Unavailable;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Basis;
import org.crosscut.protocol.control.CommonLevel;
import org.crosscut.protocol.control.Effects;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.control.Tally;
import org.crosscut.protocol.control.Work;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's unbroken spell as its site's leader: the effects that its decider asks for. */
public final class Tenure<S extends SiteState, E, R> implements Effects<E, R> {
  private static final Logger LOG = LoggerFactory.getLogger(Tenure.class);

  private final Voter<S, E, R> voter;
  private final long term;
  private final long id = new SecureRandom().nextLong();
  private final Crew crew;
  private final Map<Integer, String> objections = new ConcurrentSkipListMap<>();
  private volatile @Nullable Job<R> job;
  private volatile CommonLevel commonLevel = CommonLevel.UNKNOWN;

  Tenure(Voter<S, E, R> voter, long term) {
    this.voter = voter;
    this.term = term;
    this.crew =
        new Crew(
            voter.node(),
            voter.seating().leaseHolders(Node.monotonicMillis()),
            voter.log()::unrivalled,
            voter.tally(),
            voter::wake);
  }

  public long id() {
    return id;
  }

  /** The nodes of the newest attempt, by rank. */
  public List<String> team() {
    return crew.picked();
  }

  /** Names the latest overrule of the site's log. */
  public Optional<String> lastOverrule() {
    return voter.log().lastOverrule();
  }

  /** The courier of the attempt that was started last, and has not been stopped. */
  public AttemptCourier courier() {
    return Objects.requireNonNull(job).courier();
  }

  /** Has the decider take a step soon. */
  public void wake() {
    voter.wake();
  }

  /** No older than the last bulletin. */
  public CommonLevel commonLevel() {
    return commonLevel;
  }

  void note(CommonLevel level) {
    commonLevel = level;
  }

  long term() {
    return term;
  }

  @Override
  public boolean isUnrivalled() {
    return voter.log().unrivalled();
  }

  @Override
  public long sharedVersion() {
    return crew.sharedVersion(Node.monotonicMillis());
  }

  /** The nodes that do not answer, as of now and not of the last bulletin. */
  public List<String> down() {
    return crew.down();
  }

  @Override
  public void noteObjection(int bank, @Nullable String kind) {
    if (kind == null) objections.remove(bank);
    else objections.put(bank, kind);
  }

  /** At the hub, the members that have said that they refuse every round. */
  public Optional<String> objections() {
    return objections.entrySet().stream()
        .filter(each -> voter.members().has(each.getKey()))
        .map(each ->
            "%s refuses every round until it has mended its trouble %s"
                .formatted(voter.node().consortium().nameOf(each.getKey()), each.getValue()))
        .reduce((first, second) -> first + "; " + second);
  }

  /** A worker serves no HTTP, so its leader tells its troubles. */
  public Optional<String> workersTrouble(String kind) {
    return crew.roll().troubles(kind);
  }

  /** Sees to the team's ranks that are in trouble, and returns the nodes that are down. */
  List<String> rollCall() {
    if (job != null) {
      job.supervise();
    }
    voter.node().lastRefusal().review(crew.roll().able());
    return crew.down();
  }

  /** Why this site's part of the running round makes no progress, if so. */
  Optional<String> stall() {
    return Optional.ofNullable(job).flatMap(Job::stall);
  }

  void announce(Bulletin bulletin, Silence silence, long nowMillis) {
    crew.announce(bulletin, silence, job != null && unsentBytes() > 0, nowMillis);
  }

  /** Whether the site has finished its part of the running round. */
  boolean isDone() {
    Job<R> last = job;
    return last != null && last.work() instanceof Work.Done;
  }

  @Override
  public void propose(E event) {
    if (event instanceof HubEvent.Retried retry) {
      String who = retry.alone() == null ? "all sites" : "sites " + retry.alone();
      LOG.info("asking {} for attempt {}, after {}", who, retry.attempt(), retry.cause());
    }
    voter
        .role()
        .allows(event)
        .thenCompose(allowed -> {
          if (!allowed) throw new Unavailable("too few voters consent to it");
          return voter.log().appendControl(voter.role().entry(event));
        })
        .exceptionally(e -> {
          LOG.info("{} is not yet logged: {}", event.getClass().getSimpleName(), e.toString());
          return new byte[0];
        });
  }

  @Override
  public void signal(int site, Signal message) {
    voter.gateway().signal(site, Json.write(message));
  }

  @Override
  public void leaveNote(int site, Signal.Members letter) {
    voter.gateway().leaveNote(site, voter.node().consortium().gatewaysOf(site), Json.write(letter));
  }

  @Override
  public void start(RoundSpec spec, AttemptId attempt, int since, long accounts) {
    if (job != null) {
      job.callOff("a newer attempt has begun");
    }
    AttemptCourier courier = voter.gateway().open(attempt, since);
    job = new Job<>(voter, attempt, since, courier);
    String name = term + "-" + Long.toHexString(id);
    job.start(name, spec.auditedOnlyIf(voter.node().config().audit()), crew, accounts);
  }

  @Override
  public void stop() {
    if (job != null) {
      job.callOff("the round is over");
      job = null;
    }
  }

  /** Calls off the computation because this node no longer leads. */
  void end() {
    if (job != null) {
      job.callOff("this node no longer leads");
    }
  }

  @Override
  public Work<R> work(AttemptId attempt) {
    if (job == null || !job.attempt().equals(attempt)) {
      return new Work.Idle<>();
    }
    return job.courier().failure().<Work<R>>map(Work.Lost::new).orElseGet(job::work);
  }

  @Override
  public boolean isIdle() {
    return job != null && job.isIdle();
  }

  @Override
  public Basis basis(AttemptId attempt) {
    return job != null && job.attempt().equals(attempt) ? job.basis() : Basis.NONE;
  }

  @Override
  public int level() {
    return voter.level().current();
  }

  @Override
  public Tally tally() {
    return voter.tally();
  }

  @Override
  public long millisSinceData(int site) {
    return voter.gateway().millisSinceData(site);
  }

  @Override
  public boolean isConnected(int site) {
    return voter.gateway().reachable(site);
  }

  @Override
  public long takenBytes() {
    return voter.gateway().takenBytes();
  }

  @Override
  public void allow(long bytes) {
    voter.gateway().allow(bytes, voter::wake);
  }

  @Override
  public long unsentBytes() {
    return voter.gateway().unsentBytes();
  }
}
