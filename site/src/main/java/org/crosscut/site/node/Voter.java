package org.crosscut.site.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.crosscut.base.Levels;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;
import org.crosscut.base.files.Disk;
import org.crosscut.net.gateway.Gateway;
import org.crosscut.net.raft.FolderUse;
import org.crosscut.net.raft.LogConfig;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.DryRun;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.control.Stored;
import org.crosscut.protocol.control.Tally;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.Stager;
import org.crosscut.site.level.Raiser;
import org.crosscut.site.level.SiteLevel;
import org.crosscut.site.timeline.Gatherer;
import org.crosscut.site.timeline.Gatherer.Step;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node that holds its site's log and stored files and, while it leads, runs its rounds. */
public final class Voter<S extends SiteState, E, R> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final long TICK_MILLIS = 100;

  private static final long BARRIER_MILLIS = 300;

  private static final Duration FILE_GRACE = Duration.ofMinutes(1);

  private static final int MOST_TRIES_FOR_ROOM = 3;
  private static final Duration PAUSE_FOR_ROOM = Duration.ofSeconds(1);

  private record Told(Silence silence, long atMillis) {}

  private final Node node;
  private final Role<S, E, R> role;
  private final Policies policies;
  private final SiteLevel level;
  private final Raiser raiser;
  private final Seating seating;
  private final ReplicatedLog log;
  private final FileStore files;
  private final Gateway gateway;
  private final ServedState<S> servedState;
  private final NewestServed newestServed;
  private final LastServed<S> lastServed;
  private final Tally tally;
  private final Porterage porterage;
  private final Helm<S, E, R> helm;
  private final Gatherer gatherer;
  private final LastBulletin lastBulletin = new LastBulletin();
  private final Lease lease = new Lease();
  private final Recognition recognition = new Recognition();
  private final Loop loop = new Loop("voter", this::tickMillis);

  private volatile Told lastSilence = new Told(Silence.NONE, 0);
  private volatile Told recalled = lastSilence;

  private Voter(Node node, Role<S, E, R> role) throws IOException {
    this.node = node;
    this.role = role;
    policies = Policies.start(node);
    NodeConfig config = node.config();
    Fellows.start(node, policies);
    seating = new Seating(node, this);
    Path folder = node.path("files");
    LongPredicate hasRoom =
        bytes -> folder.toFile().getUsableSpace() - bytes >= Disk.FLOOR_BYTES / 8;
    files = node.own(new FileStore(folder, this::voterSet, node.rpc(), FILE_GRACE, hasRoom));
    gateway = node.own(new Gateway(node.gatewayConfig(), node.credentials()));
    newestServed = new NewestServed(node.path("served"));
    String authority = Sha256.hexOf(node.credentials().authority().getPublicKey().getEncoded());
    lastServed = new LastServed<>(node.path("last-served"), authority, role.rounds().type());
    tally = new Tally(gateway.meter()::since);
    LogConfig logConfig =
        LogConfig.of(node.path(NodeConfig.LOG_FOLDER), config.name(), config.voterSet());
    helm = new Helm<>(this, node, gateway);
    porterage = new Porterage(node, gateway, tally);
    level = new SiteLevel(role, Levels.OFFERED);
    log =
        node.own(ReplicatedLog.start(logConfig.withPatience(porterage::heavy), level, node.rpc()));
    gatherer = new Gatherer(node, () -> level.allows(Levels.FOURTH));
    log.holdDataWhile(recognition::objection);
    raiser = Raiser.start(node, log, level);
    log.watch(Path.of(config.data()), FolderUse.SYNCED);
    log.watch(folder, FolderUse.SYNCED, FolderUse.REMADE);
    log.watch(node.gatewayConfig().spool(), FolderUse.REMADE);
    for (String name : List.of(Node.SENT_FOLDER, Node.SCRATCH_FOLDER)) {
      log.watch(node.temporary(name), FolderUse.REMADE, FolderUse.OPTIONAL);
    }
    servedState =
        node.own(new ServedState<>(role.rounds()::get, log::caughtUp, log::awaitCurrent, files));
  }

  /** Starts a voter that closes with the node. */
  public static <S extends SiteState, E, R> Voter<S, E, R> start(
      Node node, Worker worker, Role<S, E, R> role) throws IOException {
    Threads.POOL.execute(DryRun::run);
    Voter<S, E, R> voter = node.own(new Voter<>(node, role));
    role.rounds().onChange(voter::onChange);
    voter.gateway.onSignal(voter.helm::receive);
    voter.gateway.onRetired(voter::hearRetired);
    node.rpc()
        .handle(Bulletin.METHOD, (_, body) -> voter.follow(Json.read(body, Bulletin.Sent.class)));
    voter.seating.start();
    worker.serveBeside(new VoterDuties(voter));
    voter.servedState.start(node.troubles(), voter::saveServed);

    Stager.start(voter, role);
    node.troubles().watch("bug", voter.loop::trouble);
    node.troubles().watch("round", voter::roundTrouble);
    voter.loop.start(Thread.ofPlatform(), () -> voter.step(Node.monotonicMillis()));
    return voter;
  }

  public Node node() {
    return node;
  }

  public Policies policies() {
    return policies;
  }

  /** What every writer of a newer format or message asks first. */
  public SiteLevel level() {
    return level;
  }

  public Raiser raiser() {
    return raiser;
  }

  public Seating seating() {
    return seating;
  }

  /** The log's own word, of which the node hears a moment later. */
  private VoterSet voterSet() {
    return log.voters();
  }

  public ReplicatedLog log() {
    return log;
  }

  public FileStore files() {
    return files;
  }

  public Gateway gateway() {
    return gateway;
  }

  Role<S, E, R> role() {
    return role;
  }

  byte[] brief(RoundSpec spec, int rank) {
    return forRound(() -> role.brief(this, spec, rank));
  }

  R conclude(RoundSpec spec, List<byte[]> resultsByRank) {
    return forRound(() -> role.conclude(this, spec, resultsByRank));
  }

  /** Reads make way for it. The node's other work does not, but may be over a moment later. */
  private <T> T forRound(Supplier<T> work) {
    for (int tries = 1; ; tries++) {
      try {
        return Room.bounded(work::get);
      } catch (NoRoom e) {
        if (tries == MOST_TRIES_FOR_ROOM) throw node.tooSmall(e);
        LockSupport.parkNanos(PAUSE_FOR_ROOM.toNanos());
      }
    }
  }

  /** As of {@link #state}. */
  public Membership members() {
    return state().membersOr(Membership.configured(node.config().banks()));
  }

  public S state() {
    return role.rounds().get();
  }

  /** Puts a clustering's files on a majority of the site's disks. Its labels' parts are there. */
  public Stored store(
      byte @Nullable [] outcome,
      byte @Nullable [] labels,
      List<String> labelParts,
      byte @Nullable [] audit) {
    files.confirm(labelParts);
    return new Stored(put(outcome), put(labels), labelParts, put(audit));
  }

  private @Nullable String put(byte @Nullable [] file) {
    return file == null ? null : files.put(file);
  }

  /** Reads the files of an earlier clustering. A round can do without one that is lost. */
  public <T> Optional<T> recall(@Nullable String name, Function<String, T> reader) {
    try {
      return Optional.ofNullable(name).map(reader);
    } catch (Unavailable | FormatException e) {
      LOG.warn("going on without the previous clustering: {}", e.getMessage());
      return Optional.empty();
    }
  }

  public Gatherer gatherer() {
    return gatherer;
  }

  /** There is one at most. */
  public void admit(Onlooker onlooker) {
    helm.admit(onlooker);
  }

  /** This node's tenure, while it leads. */
  public Optional<Tenure<S, E, R>> tenure() {
    return helm.tenure();
  }

  private Optional<String> roundTrouble() {
    long published = state().latestAttempt().round();
    return tenure().flatMap(own -> own.stall().or(() -> node.lastRefusal().trouble(published)));
  }

  /** What the leader said last, unless the site seems to have none. */
  public Optional<Bulletin> bulletin() {
    return lastBulletin.within(Lease.MILLIS);
  }

  /** For how long nothing is known to have come from each site, if this one has lost its leader. */
  public Optional<Silence> silenceWithoutLeader() {
    return Optional.of(lastSilence.silence.longerBy(millisSinceLeader()))
        .filter(_ -> log.leader().isEmpty());
  }

  /** For how long nothing is known to have come from each site, by the last word of a leader. */
  public Silence silence() {
    Told told = lastSilence.silence.equals(Silence.NONE) ? recalled : lastSilence;
    return told.silence.longerBy(Node.monotonicMillis() - told.atMillis);
  }

  /** Goes on from an earlier process's {@link #silence}, if no leader knows better. */
  public void recallSilence(Silence silence) {
    recalled = new Told(silence, Node.monotonicMillis());
  }

  public long millisSinceLeader() {
    return Node.monotonicMillis() - lastSilence.atMillis;
  }

  /** Whether this node has caught up, holds the latest clustering's files and hears a leader. */
  public boolean ready() {
    return inTouch() && served().filter(state -> !isOvertaken(state)).isPresent();
  }

  /**
   * The state to answer reads from, once this process has caught up and holds its files. It stays,
   * marked stale, when the node loses its leader or has yet to get a newer clustering's files.
   */
  public Optional<S> served() {
    return servedState.served();
  }

  /** As {@link #state}, but never one that a replay of the log only passes through. */
  public Optional<S> known() {
    return servedState.known();
  }

  public NewestServed newestServed() {
    return newestServed;
  }

  /**
   * What an earlier process served, for reads that neither this one nor another voter can answer
   * yet.
   */
  public Optional<S> servedBefore() {
    return lastServed.from(newestServed.get());
  }

  private void saveServed() {
    served().ifPresent(lastServed::save);
    served().ifPresent(state -> newestServed.set(state.latestAttempt().round()));
    newestServed.save();
  }

  /** Whether reads here are marked stale. */
  public boolean stale() {
    return served().map(this::stale).orElse(true);
  }

  /** Whether what this node serves from the state may not be the consortium's newest. */
  public boolean stale(SiteState state) {
    // The lease comes first: it vouches for the bulletin that renewed it, and for any later one.
    return !inTouch()
        || isOvertaken(state)
        || bulletin().map(told -> told.health().stale()).orElse(true);
  }

  /** Whether this site is known to have a later clustering than the state's. */
  public boolean isOvertaken(SiteState state) {
    long known =
        Math.max(state().latestAttempt().round(), bulletin().map(Bulletin::latest).orElse(0L));
    return known > state.latestAttempt().round();
  }

  private boolean inTouch() {
    return log.caughtUp() && !log.isHeldBack() && lease.holds(Node.monotonicMillis());
  }

  /** Catches up with the leader if that is quick, and says so; reads go on without a quorum. */
  public boolean tryToCatchUp() {
    Duration patience = Duration.ofMillis(BARRIER_MILLIS);
    return CompletableFuture.runAsync(() -> log.awaitCurrent(patience), Threads.POOL)
        .orTimeout(BARRIER_MILLIS, TimeUnit.MILLISECONDS)
        .handle((_, failure) -> failure == null)
        .join();
  }

  void wake() {
    loop.wake();
  }

  private void onChange() {
    wake();
    servedState.wake();
  }

  private byte[] follow(Bulletin.Sent sent) throws InterruptedException {
    Bulletin bulletin = sent.bulletin();
    tally.follow(sent.count(), Node.monotonicMillis());
    // A deposed leader that wakes from a pause has heard nobody for all that time.
    if (bulletin.term() >= log.term()) {
      lastSilence = new Told(sent.silence(), Node.monotonicMillis());
      node.lastRefusal().set(sent.refusal());
    }
    long deadlineMillis = Node.monotonicMillis() + BARRIER_MILLIS;
    // The leader waits for this answer to publish, and would otherwise have to ask again.
    if (log.caughtUp() && bulletin.version() > state().version()) {
      tryToCatchUp();
    }
    servedState.awaitFiles(deadlineMillis);
    lastBulletin.hear(bulletin);
    long nowMillis = Node.monotonicMillis();
    if (sent.ticket() != null) {
      lease.renew(sent.ticket(), nowMillis);
    }
    return Json.write(
        bulletin.answer(
            served().map(SiteState::version), lease.ticket(nowMillis), tally.count(nowMillis)));
  }

  Tally tally() {
    return tally;
  }

  /** Between rounds only heartbeats wait for a tick. */
  private long tickMillis() {
    S state = state();
    return state.newestRoundOver() < state.attempt().round() || !log.caughtUp()
        ? TICK_MILLIS
        : 2 * TICK_MILLIS;
  }

  private void step(long nowMillis) {
    seating.follow(nowMillis);
    helm.listen(nowMillis);
    boolean hearsAHub = gateway.reachable(HubSite.of(state().epoch()).site());
    boolean asks = recognition.step(log.leader().isPresent(), log.term(), hearsAHub, nowMillis);
    if (asks && node.config().hub().isEmpty()) gateway.leaveCardsNow();
    S state = state();
    node.consortium().follow(state, gateway);
    tally.end(state.newestRoundOver());
    gateway.release(state.newestRoundOver());
    porterage.step(state, tenure().isPresent(), nowMillis - lastSilence.atMillis, nowMillis);
    helm.steer(state, nowMillis);
    if (log.caughtUp()) time(state.attempt().round(), state.newestRoundOver());
  }

  private void time(long round, long over) {
    node.logbook().follow(round, over);
    boolean done = tenure().filter(Tenure::isDone).isPresent();
    gatherer.follow(round, round <= over ? Step.OVER : done ? Step.DONE : Step.WORKING);
  }

  /** One bank's word stops no voter that others accept. */
  private void hearRetired(int site) {
    LOG.warn("{} says that this voter was removed", node.consortium().nameOf(site));
    if (HubSite.isHub(site) || node.consortium().peers().stream().noneMatch(gateway::reachable)) {
      recognition.deny();
      node.noteRemoved();
    }
  }

  /** Takes what this node, as the leader, is about to tell the others. */
  void hearOwn(Bulletin bulletin, Silence silence, long nowMillis) {
    lastBulletin.hear(bulletin);
    if (log.unrivalled()) {
      lastSilence = new Told(silence, nowMillis);
      lease.renew(lease.ticket(nowMillis), nowMillis);
    }
  }

  /** What this node goes on from as it begins to lead. */
  Silence silenceToInherit(long nowMillis) {
    Told told = lastSilence;
    return told.silence.equals(Silence.NONE)
        ? silence()
        : told.silence.after(nowMillis - told.atMillis);
  }

  @Override
  public void close() {
    loop.close();
  }
}
