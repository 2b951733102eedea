package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.crosscut.net.raft.Message.Append;
import org.crosscut.net.raft.Message.Ask;
import org.crosscut.net.raft.Message.Beat;
import org.crosscut.net.raft.Message.Failed;
import org.crosscut.net.raft.Message.Pulse;
import org.crosscut.net.raft.Message.Pulsed;
import org.crosscut.net.raft.Message.Stamped;
import org.crosscut.net.raft.Message.Told;
import org.crosscut.net.raft.Report.Standing;
import org.crosscut.net.raft.Storage.Found;
import org.crosscut.net.raft.Storage.Look;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's life cycle. Every kind of recovery takes the path of an ordinary start. It has no
 * thread, clock, socket or file of its own: see {@link Host} and {@link Storage}.
 *
 * <pre>
 * load     check the disk, giving nothing up, and restore the machine    → survey
 * survey   wait for {@link Survey}'s verdict; skipped if this process
 *          has had one and finds all that it has synced since            → open
 * open     drop what is torn or damaged, and raise the term              → serve
 * serve    run a {@link Replica}, with its {@link Upkeep}                    → load, on any failure,
 *                                       after copying a checkpoint, or when an operator overrules
 * </pre>
 */
final class Voter {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  /** What looked like damage may have been a passing error, so the disk is read again. */
  private record Loaded(Found found, Report report, long recheckNanos) {}

  private final LogConfig config;
  private final Host host;
  private final Storage storage;
  private final String premise;
  private final Bonds bonds;
  private final Neighbours neighbours;
  private final Surveyor surveyor;
  private final Chores chores;
  private @Nullable Loaded loaded;
  private @Nullable Replica replica;

  /** Its work must end before the disk is read again. */
  private @Nullable Run lastRun;

  /** From the last survey. It outlives a replica, but not the process. */
  private Survey.@Nullable Admit admission;

  /**
   * What it held when it last knew, while it is admitted. A disk that keeps failing is never loaded
   * for long, and a voter that starts beside it must hear from it all the same.
   */
  private Report remembered = Report.LOADING;

  private boolean failing;

  private Lineage lineage = Lineage.NONE;
  private long knownTerm;

  /** Where the last replica's log ended, and how far it was synced. */
  private Position last = Position.NONE;

  private long syncedIndex = Position.NONE.index();

  /** An order is spent only once the disk is repaired, or a crash would leave damage without it. */
  private boolean spendsOrder;

  /** The voters as last known, and the latest of their sets that is known to be committed. */
  private VoterSet voters;

  private VoterSet committedVoters;
  private boolean removed;

  private long loadingNanos;
  private long giveWayNanos;

  private String waitingFor = "starting";
  private @Nullable String wrongDisk;

  Voter(LogConfig config, Host host, Storage storage, String premise) {
    this.config = config;
    this.host = host;
    this.storage = storage;
    this.premise = premise;
    bonds = new Bonds(host.random());
    neighbours = new Neighbours(config, host, bonds, this);
    surveyor = new Surveyor(config, host, neighbours::answers);
    chores = new Chores(config, host, this::fail);
    voters = config.voters();
    committedVoters = voters;
    neighbours.seat(voters);
    loadingNanos = host.nanos();
    giveWayNanos = host.nanos();
  }

  /** Goes on from the first load. Until then it only answers that it is loading. */
  void start(Found found) {
    surveyor.listen();
    chores.await(this::onLoaded).accept(found);
  }

  /**
   * Until the next {@link #tick}. Only elections need a fine clock, and an only voter hardly any.
   */
  Duration tickPause() {
    if (replica == null || !replica.isCaughtUp()) return config.tick();
    if (voters.all().size() == 1) return config.electionTimeout();
    return replica.contact().isRegular() ? config.heartbeat() : config.tick();
  }

  void tick() {
    if (chores.isClosed()) return;
    neighbours.tick();
    if (replica != null) replica.tick();
    storage.trouble().ifPresent(this::giveWay);
    if (chores.isDue()) nextChore();
  }

  /** {@code hasRoom} is whether the disk can take any entries that the call has. */
  void onCall(String from, Message call, boolean hasRoom, Consumer<Message> reply) {
    surveyor.noteCaller(from);
    if (call instanceof Pulse pulse) {
      hearOf(pulse.voters());
      boolean fit = replica != null && replica.isCaughtUp() && storage.trouble().isEmpty();
      boolean loading = admission == null && loaded == null;
      long token = bonds.onPulse(from, pulse, voters.isTrio());
      reply.accept(new Pulsed(token, loading, fit, obstacle(), news()));
      return;
    }
    boolean onlyLearns =
        isLearner(from)
            && !(call instanceof Stamped(var _, Message inner)
                && !(inner instanceof Message.Barrier));
    if (!onlyLearns) neighbours.notePresent(from, call instanceof Stamped);
    if (call instanceof Stamped stamped && replica != null && (onlyLearns || !bonds.shuns(from))) {
      onStamped(replica, from, stamped, hasRoom, reply);
    } else if (call instanceof Ask) {
      tell(from, reply);
    } else {
      reply.accept(new Failed(config.self() + " does not take part"));
    }
  }

  /** Nothing is promised to a learner by teaching it, so a bond allows that. */
  boolean isLearner(String voter) {
    return voters.learners().contains(voter);
  }

  Optional<Replica> replica() {
    return Optional.ofNullable(replica);
  }

  /** The lineage under which this voter was last admitted. */
  Lineage lineage() {
    return lineage;
  }

  long term() {
    return replica == null ? knownTerm : replica.term();
  }

  VoterSet voters() {
    return voters;
  }

  /** Whether the last survey has shown that the site has gone on without this voter. */
  boolean isRemoved() {
    return removed;
  }

  /** What to tell the others of changes of the voters. */
  @Nullable VoterSet news() {
    return replica == null || voters.number() == 0 ? null : replica.committedVoters();
  }

  /** Takes another voter's {@link #news}. */
  void hearOf(@Nullable VoterSet committed) {
    if (committed == null) return;
    bonds.endWithAnyOf(committed.removed());
    if (replica == null || committed.number() <= replica.committedVoters().number()) return;
    // No change passes an only voter by, unless its disk and its settings have gone back in time.
    boolean passedBy = replica.isAlone() && committed.number() > voters.number();
    if (passedBy || committed.removed().contains(config.self())) askAgain();
  }

  /** Why there is no replica. */
  String waitingFor() {
    return waitingFor;
  }

  /** Why the disk cannot take data, if it cannot. */
  Optional<String> diskTrouble() {
    return storage.trouble().or(() -> Optional.ofNullable(wrongDisk));
  }

  /** The voter on whose word alone this one could restart, if there is one. */
  Optional<String> voucher() {
    return bonds
        .own()
        .filter(bond -> !bond.leaving() && neighbours.keepsSurety(bond.partner()))
        .map(Bonds.Bond::partner);
  }

  /** Whether that voter could restart on this one's word alone. */
  boolean vouchesFor(String voter) {
    return bonds.vouchesFor(voter);
  }

  /** What keeps each voter from helping to elect a leader. */
  List<String> obstacles() {
    return voters.counted().stream()
        .map(voter -> voter.equals(config.self()) ? obstacle() : neighbours.obstacleOf(voter))
        .filter(obstacle -> !obstacle.isEmpty())
        .toList();
  }

  /** Hands the lead to another voter, unless it has lately done so or none could take it. */
  void giveWay(String why) {
    if (replica == null || !replica.isLeader() || host.nanos() - giveWayNanos < 0) return;
    if (!handOverTo(neighbours.fit())) return;
    LOG.warn("giving up the lead: {}", why);
    // If it is elected again after all, it should get some rounds done before the next try.
    giveWayNanos =
        host.nanos() + config.contactTimeout().multipliedBy(storage.hung() ? 1 : 10).toNanos();
  }

  /** Before a stop, when any heir is better than none. Says whether it has begun to hand over. */
  boolean handOver() {
    return handOverTo(neighbours.fit()) || handOverTo(Set.copyOf(voters.voters()));
  }

  private boolean handOverTo(Set<String> heirs) {
    Duration wait = storage.hung() ? Duration.ZERO : config.electionTimeout();
    return replica()
        .flatMap(Replica::leadership)
        .filter(own -> own.handOver(heirs, wait))
        .isPresent();
  }

  /** Stops the replica, and loads the disk again after a pause. */
  void fail(Throwable cause) {
    LOG.warn("{} failed, and will reload its disk", config.self(), cause);
    reload();
    waitingFor = "recovering from " + cause;
    failing = true;
    chores.backOff(host.nanos() - loadingNanos < Chores.LONGEST_BACKOFF.toNanos());
  }

  /** The same, for a voter that can no longer be sure of what it has promised. */
  void failAndAskAgain(Throwable cause) {
    fail(cause);
    lapse();
  }

  /** Begins no further work. */
  void close() {
    chores.close();
    reload();
    waitingFor = "the node is stopping";
  }

  private void onStamped(
      Replica current, String from, Stamped stamped, boolean hasRoom, Consumer<Message> reply) {
    Message call = stamped.call();
    if (current.committedVoters().removed().contains(from)) {
      reply.accept(new Failed(from + " was removed"));
      return;
    }
    if (stamped.stamp().equals(current.run().stamp())) {
      current.onCall(from, call, hasRoom, reply);
      return;
    }
    reply.accept(new Failed("the caller holds another log, or is set up differently"));
    // A leader has a majority behind it, so this voter must compare logs anew.
    if ((call instanceof Append || call instanceof Beat)
        && !stamped.stamp().generation().equals(lineage.lastId())) {
      failAndAskAgain(new IOException("the site has a leader with another log"));
    }
  }

  private void tell(String asker, Consumer<Message> reply) {
    // The asker waits until this voter is free, or the partner's death would then stop them both.
    VoterSet known = replica == null ? committedVoters : replica.committedVoters();
    Told told =
        new Told(
            bonds.shuns(asker) && !isLearner(asker) ? Report.LOADING : report(asker),
            bonds.onAsk(asker),
            known);
    if (replica == null || storage.hung()) {
      reply.accept(told);
    } else {
      // A floor that a crash could put out of everyone's reach would need an operator.
      Consumer<Message> later = replica.run().answerLater(reply);
      replica.entries().whenDurable(() -> later.accept(told));
    }
  }

  private Report report(String asker) {
    if (replica != null) return replica.reportTo(asker);
    return loaded != null
        ? loaded.report
        : failing && admission != null ? remembered : Report.LOADING;
  }

  private void remember(History held, Standing standing, Survey.Admit admitted) {
    remembered = new Report(knownTerm, held, admitted.floor(), standing, lineage, 0);
  }

  /** Bounds what this voter has promised, while it is admitted. */
  Optional<Surety> promises() {
    if (admission == null) return Optional.empty();
    Position end = replica == null ? last : replica.entries().last();
    return Optional.of(new Surety(term(), Collections.max(List.of(end, admission.floor()))));
  }

  private String obstacle() {
    return storage
        .trouble()
        .or(() -> state().map(state -> config.self() + ": " + state))
        .orElse("");
  }

  private Optional<String> state() {
    if (replica == null) return Optional.of(waitingFor);
    if (!replica.isWhole()) {
      return Optional.of("it lacks entries that another voter has, so only that one can lead");
    }
    return replica
        .leader()
        .map(name -> "its leader is " + name)
        .or(() ->
            bonds
                .own()
                .map(bond ->
                    "it went on with %s alone, and needs that to run".formatted(bond.partner())));
  }

  private void nextChore() {
    Replica current = replica;
    Loaded waiting = loaded;
    if (current != null) {
      if (!chores.isUpkeepDue(current)) return;
      new Upkeep(current, storage, chores, surveyor, this::reload, this::askAgain).begin();
    } else if (waiting != null) {
      chores.run(storage::look, look -> awaitAdmission(waiting, look));
    } else if (lastRun == null || lastRun.isIdle()) {
      loadingNanos = host.nanos();
      chores.run(storage::load, this::onLoaded);
    }
  }

  private void onLoaded(Found found) {
    if (found.damage() != null) LOG.warn("{}: {}", config.self(), found.damage());
    if (found.damage() != null
        || found.doubted()
        || found.history().lastIndex() < syncedIndex
        || !lineage.equals(found.lineage())) {
      lapse();
    }
    knownTerm = Math.max(knownTerm, found.term());
    Standing standing = found.damage() == null ? Standing.UNPROVEN : Standing.DAMAGED;
    long nonce = admission == null ? host.random().nextLong() | 1 : 0;
    Report report =
        new Report(knownTerm, found.history(), found.floor(), standing, found.lineage(), nonce);
    long pauseNanos = Math.max(Chores.LONGEST_BACKOFF.toNanos(), 4 * (host.nanos() - loadingNanos));
    loaded = new Loaded(found, report, host.nanos() + pauseNanos);
    seat(found.history().voters(committedVoters));
    nextChore();
  }

  private void awaitAdmission(Loaded waiting, Look look) {
    if (look.swapped()) {
      surveyor.begin();
      reload();
    } else if (waiting.found.damage() != null && host.nanos() - waiting.recheckNanos > 0) {
      reload();
    } else if (!look.hasRoom()) {
      announce("the disk is full");
    } else if (admission != null) {
      open(waiting.found, admission);
    } else if (!voters.isOnly(config.self()) || surveyor.hasListened(waiting.report)) {
      surveyor.survey(
          waiting.report,
          committedVoters,
          look.overruled(),
          chores.await(survey -> decide(waiting, survey)));
    }
  }

  private void decide(Loaded waiting, Survey survey) {
    if (waiting != loaded) return;
    removed = survey.electorate().committed().removed().contains(config.self());
    Survey.Verdict verdict = survey.verdict();
    wrongDisk = verdict instanceof Survey.Stop(String reason) ? reason : null;
    List<History> logs = survey.reports().values().stream().map(Report::history).toList();
    switch (verdict) {
      case Survey.Wait(String reason) -> keepWaiting(reason, logs);
      case Survey.Stop(String reason) -> keepWaiting(reason, logs);
      case Survey.SetAside() -> {
        reload();
        chores.run(storage::setAside, () -> {});
      }
      case Survey.Admit admitted
          when waiting.found.damage() != null && admitted.floor().equals(Position.NONE) ->
          fail(
              new IOException(
                  "no voter has anything intact, so nothing was deleted: "
                      + waiting.found.damage()));
      case Survey.Admit admitted -> admit(waiting, admitted, survey, logs);
    }
  }

  private void keepWaiting(String reason, List<History> logs) {
    announce(reason);
    // The operator may stop the process, and with it a machine that has more than any disk.
    if (Survey.needsAnOperator(reason)) chores.run(() -> storage.keepUnlessIn(logs), () -> {});
  }

  private void admit(Loaded waiting, Survey.Admit admitted, Survey survey, List<History> logs) {
    chores.run(
        () -> {
          storage.keepUnlessIn(logs);
          storage.admit(admitted);
        },
        () -> {
          if (waiting != loaded) return;
          survey.sureties().forEach(bonds::bind);
          committedVoters = survey.electorate().committed();
          spendsOrder = true;
          lineage = admitted.lineage();
          knownTerm = admitted.term();
          admission = admitted;
          open(waiting.found, admitted);
        });
  }

  private void open(Found found, Survey.Admit admitted) {
    waitingFor = "starting";
    loaded = null;
    remember(
        found.history(), found.damage() == null ? Standing.UNPROVEN : Standing.DAMAGED, admitted);
    long term = knownTerm;
    boolean spends = spendsOrder;
    chores.run(
        () -> {
          storage.open(term);
          if (spends) storage.clearOverrule();
        },
        () -> {
          if (admission == null) return;
          spendsOrder = false;
          failing = false;
          Run run =
              new Run(
                  host,
                  new Stamp(lineage.lastId(), premise),
                  to -> bonds.shuns(to) && !isLearner(to),
                  this::fail);
          lastRun = run;
          replica =
              new Replica(
                  config,
                  run,
                  storage,
                  found,
                  new Survey.Admit(term, admitted.floor(), lineage),
                  committedVoters,
                  this::seat);
          seat(replica.voters());
          replica.tick();
        });
  }

  private void seat(VoterSet now) {
    if (now.equals(voters)) return;
    voters = now;
    bonds.onNewVoters();
    neighbours.seat(now);
  }

  private void askAgain() {
    reload();
    lapse();
  }

  /** Ends the replica, if there is one, and has the disk read again. */
  private void reload() {
    loaded = null;
    Replica ended = replica;
    if (ended == null) return;
    replica = null;
    waitingFor = "starting";
    knownTerm = Math.max(knownTerm, ended.term());
    last = ended.entries().last();
    committedVoters = ended.committedVoters();
    syncedIndex = ended.entries().durableIndex();
    if (admission != null)
      remember(ended.entries().history().upTo(syncedIndex), Standing.UNPROVEN, admission);
    ended.stop();
    surveyor.begin();
  }

  /** This voter must be admitted anew. */
  private void lapse() {
    bonds.lapse();
    admission = null;
  }

  private void announce(String reason) {
    if (!reason.equals(waitingFor)) LOG.info("{}: {}", config.self(), reason);
    waitingFor = reason;
  }
}
