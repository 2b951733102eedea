package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.crosscut.base.Errors;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.net.raft.Report.Standing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's life cycle, on one thread. Every kind of recovery takes the path of an ordinary start.
 *
 * <pre>
 * load     check the disk, giving nothing up, and restore the machine    → survey
 * survey   wait for {@link Survey}'s verdict; skipped if this process
 *          has had one and finds all that it has synced since            → repair
 * repair   drop what is torn or damaged, and raise the term              → serve
 * serve    run a {@link Replica}, and compact its log                    → load, on any failure,
 *                                       after copying a checkpoint, or when an operator overrules
 * </pre>
 */
final class Voter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(5);

  private record Found(
      LogFiles files,
      @Nullable String damage,
      boolean restored,
      @Nullable Lineage lineage,
      long recheckNanos) {
    /** What looked like damage may have been a passing error, so the disk is read again. */
    boolean isDoubtful() {
      return damage != null && System.nanoTime() - recheckNanos > 0;
    }
  }

  private interface DiskWork {
    void run() throws IOException;
  }

  private final LogConfig config;
  private final Machine machine;
  private final Peers peers;
  private final VoterFolder folder;
  private final Checkpoints checkpoints;
  private final Custody custody;
  private final CheckpointCopy copy;
  private final Compactor compactor;
  private final Surveyor surveyor;
  private final Resignation resignation;
  private final DiskWatch disk;
  private final Vacancy vacancy;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicReference<@Nullable String> checkpointSource = new AtomicReference<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable Replica replica;
  private volatile Report stoppedReport = Report.LOADING;
  private volatile Lineage lineage = Lineage.NONE;
  private volatile @Nullable String wrongDisk;
  private volatile String waitingFor = "starting";
  private volatile long knownTerm;

  /** From the last survey. It outlives a replica, but not the process. */
  private Survey.@Nullable Admit admission;

  /** An order is spent only once the disk is repaired, or a crash would leave damage without it. */
  private boolean spendsOrder;

  /** How far the last replica had synced its log. */
  private long syncedIndex = Positions.NONE.getIndex();

  Voter(LogConfig config, Machine machine, Peers peers, VoterFolder folder) throws IOException {
    this.config = config;
    this.machine = machine;
    this.peers = peers;
    this.folder = folder;
    checkpoints = new Checkpoints(config.folder());
    custody = new Custody(machine, checkpoints, folder);
    copy = new CheckpointCopy(config, peers, checkpoints, this::failOnDamageTo);
    compactor = new Compactor(config, machine, checkpoints, copy);
    surveyor = new Surveyor(config, peers, this::report);
    disk = new DiskWatch(config);
    disk.folders().add(checkpoints.folder(), FolderUse.SYNCED, FolderUse.REMADE);
    resignation = new Resignation(config, peers, this, disk);
    vacancy = new Vacancy(config, peers, this);
    peers.serve(Transport.VOTE, (_, body) -> running().onVote(body));
    peers.serve(Transport.ENTRIES, (_, body) -> running().onEntries(body));
    peers.serve(
        Transport.RESIGNED,
        (_, body) -> {
          running().onResignation(body);
          return Peers.EMPTY;
        });
    peers.serve(
        Transport.BEHIND,
        (leader, call) -> {
          running().checkLeader(call);
          running().contact().lapse();
          checkpointSource.set(leader);
          return Peers.EMPTY;
        });
  }

  /** Loads the disk, and does the rest in the background. {@code onTick} must not block. */
  void start(Consumer<Replica> onTick) throws IOException {
    Found found = load();
    if (found.damage != null && config.others().isEmpty() && !folder.overruled()) {
      throw new IOException(
          found.damage
              + ", and this site has no other voter to copy from. Nothing was changed: restore the"
              + " folder from a backup, or overrule to go on with what is intact");
    }
    AtomicReference<@Nullable Found> first = new AtomicReference<>(found);
    spawn("voter", () -> repeat(config.heartbeat(), () -> run(first.getAndSet(null), onTick)));
    spawn("disk-probe", () -> repeat(DiskWatch.PROBE_EVERY, disk::probe));
    spawn("folder-probe", () -> repeat(FolderProbes.EVERY, disk.folders()::probeNext));
    spawn("optional-probe", () -> repeat(DiskWatch.PROBE_EVERY, disk.optionalFolders()::probeNext));
    spawn("loan", () -> repeat(CheckpointCopy.RENEW_EVERY, copy::renewLoan));
    Scrub scrub = new Scrub(checkpoints, this::failOnDamageTo);
    spawn("scrub", () -> repeat(Scrub.STEP_EVERY, () -> scrubWhileServing(scrub)));
    spawn("vacancy", () -> repeat(Vacancy.ASK_EVERY, vacancy::ask));
    spawn("disk-watch", () -> repeat(DiskWatch.LOOK_EVERY, this::watchDisk));
  }

  @Nullable Replica replica() {
    return replica;
  }

  /** The replica, which must be serving. */
  Replica running() {
    Replica current = replica;
    if (current == null) throw new NotSubmitted(waitingFor);
    return current;
  }

  /** Why there is no replica. */
  String waitingFor() {
    return waitingFor;
  }

  /** The lineage under which this voter was last admitted. */
  Lineage lineage() {
    return lineage;
  }

  /** Why this voter's disk cannot take data, if it cannot. */
  Optional<String> diskTrouble() {
    return disk.trouble().or(() -> Optional.ofNullable(wrongDisk));
  }

  Vacancy vacancy() {
    return vacancy;
  }

  DiskWatch disk() {
    return disk;
  }

  long term() {
    Replica current = replica;
    return current == null ? knownTerm : current.term();
  }

  void giveWay(String why) {
    resignation.request(why);
  }

  void requestCheckpoint() {
    compactor.request();
  }

  void fail(Throwable cause) {
    Replica current = replica;
    if (current != null) current.fail(cause);
  }

  private void failOnDamageTo(Path file) {
    fail(new IOException(file + " is damaged"));
  }

  /** Only a replica can act on damage. */
  private void scrubWhileServing(Scrub scrub) {
    if (replica != null) scrub.step();
  }

  void reportDamage(Throwable cause) {
    Replica current = replica;
    if (current != null) current.applier().markBroken();
    fail(cause);
  }

  boolean isClosed() {
    return closed.getCount() == 0;
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    try {
      for (Thread thread : threads) thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      folder.close();
    }
  }

  private void spawn(String name, Runnable task) {
    threads.add(Thread.ofPlatform().daemon().name(name + "-" + config.self()).start(task));
  }

  private void repeat(Duration pause, Runnable task) {
    for (; !isClosed(); pause(pause)) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        Errors.outlive(e);
        LOG.error("a task of {} failed, and will be run again", config.self(), e);
      }
    }
  }

  /** Not on the voter's own thread, which a hung disk may hold in a checkpoint. */
  private void watchDisk() {
    Replica current = replica;
    try {
      disk.look(current == null ? OptionalLong.empty() : current.unsyncedEntry());
      if (current != null) resignation.step(current);
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} could not act on the state of its disk", config.self(), e);
    }
  }

  private void run(@Nullable Found first, Consumer<Replica> onTick) {
    Duration backoff = config.heartbeat();
    for (Found found = first; !isClosed(); found = null) {
      long beganNanos = System.nanoTime();
      try {
        Found current = found == null ? load() : found;
        Survey.Admit admitted = awaitAdmission(current);
        if (admitted != null) serve(current, admitted, onTick);
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        Errors.outlive(e);
        waitingFor = "recovering from " + e;
        LOG.warn("{} failed, and will reload its disk", config.self(), e);
        boolean repeated = System.nanoTime() - beganNanos < LONGEST_BACKOFF.toNanos();
        backoff = repeated ? backoff.multipliedBy(2) : config.heartbeat();
        if (backoff.compareTo(LONGEST_BACKOFF) > 0) backoff = LONGEST_BACKOFF;
        pause(backoff);
      }
    }
    waitingFor = "the node is stopping";
    if (checkpoints.isIncomplete() && folder.isInPlace()) custody.save();
  }

  private Found load() throws IOException {
    long beganNanos = System.nanoTime();
    stoppedReport = Report.LOADING;
    if (folder.swapped()) {
      admission = null;
      custody.folderWasSwapped();
      folder.retake();
      surveyor.begin();
    }
    folder.mark().mendLog();
    // An order to go on is spent by this start, so it must meet all the damage now.
    long quickBytes = folder.overruled() ? Long.MAX_VALUE : config.checkpointBytes();
    String damage = damageIn(() -> checkpoints.load(machine, quickBytes));
    LogFiles files = inspectLog();
    files.checkFormats(machine, checkpoints.position().getIndex());
    if (custody.holdsMoreThan(files.history()) && custody.save()) {
      damage = null;
      files = inspectLog();
    }
    if (damage == null) damage = damageOf(files);
    boolean restores =
        !custody.holdsMoreThan(files.history()) && (damage == null || checkpoints.latest() != null);
    String unrestorable = restores ? damageIn(custody::restore) : null;
    if (unrestorable != null) {
      damage = unrestorable;
      restores = false;
      files = inspectLog();
    }
    Lineage held = folder.lineage();
    if (Lineage.NONE.equals(held)) {
      Map<String, String> ofCheckpoint = restores ? machine.traits() : Map.of();
      held = Lineage.NONE.withPast(Traits.of(RatisSettings.logFolder(config), ofCheckpoint));
    }
    if (!restores
        || damage != null
        || files.last().getIndex() < syncedIndex
        || !lineage.equals(held)) {
      admission = null;
    }
    if (damage != null) LOG.warn("{}: {}", config.self(), damage);
    knownTerm = Math.max(knownTerm, files.term());
    Standing standing = damage == null ? Standing.UNPROVEN : Standing.DAMAGED;
    long nonce = admission == null ? RANDOM.nextLong() | 1 : 0;
    History history = files.history().committedTo(folder.mark().read());
    stoppedReport = new Report(knownTerm, history, folder.floor(), standing, held, nonce);
    long nowNanos = System.nanoTime();
    long pauseNanos = Math.max(LONGEST_BACKOFF.toNanos(), 4 * (nowNanos - beganNanos));
    return new Found(files, damage, restores, held, nowNanos + pauseNanos);
  }

  private LogFiles inspectLog() throws IOException {
    return LogFiles.inspect(RatisSettings.logFolder(config), checkpoints.history());
  }

  private @Nullable String damageOf(LogFiles files) throws IOException {
    long committedIndex = folder.mark().read();
    if (files.damage() != null || files.last().getIndex() >= committedIndex) return files.damage();
    return "the log in %s is damaged: it ends at entry %d, but had reached %d"
        .formatted(config.folder(), files.last().getIndex(), committedIndex);
  }

  private @Nullable String damageIn(DiskWork checkpoint) throws IOException {
    try {
      checkpoint.run();
      return null;
    } catch (UnsupportedFormat sound) {
      throw sound;
    } catch (IOException | RuntimeException e) {
      // A machine that has no room to work in says nothing about its checkpoint.
      if (!config.hasRoomForControl(0)) throw e;
      return "the checkpoint in %s cannot be restored: %s"
          .formatted(config.folder(), e.getMessage());
    }
  }

  /** An operator may now stop the process, or order it to go on without what the machine holds. */
  private void setStateAside(Survey survey) {
    if (survey.reports().values().stream()
        .anyMatch(each -> !custody.holdsMoreThan(each.history()))) {
      return;
    }
    try {
      custody.setAside();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot set its state aside", config.self(), e);
    }
  }

  /** Returns null if the voter is closed first, or must load its disk again. */
  private Survey.@Nullable Admit awaitAdmission(Found found) throws IOException {
    for (; !isClosed() && !folder.swapped() && !found.isDoubtful(); pause(config.heartbeat())) {
      if (!config.hasRoomForControl(0)) {
        announce("the disk is full");
        continue;
      }
      if (admission != null) return admission;
      Survey survey = surveyor.survey(stoppedReport, folder.overruled());
      Survey.Verdict verdict = survey.verdict();
      if (verdict instanceof Survey.Admit || Survey.needsAnOperator(waitingFor))
        setStateAside(survey);
      wrongDisk = verdict instanceof Survey.Stop(String reason) ? reason : null;
      switch (verdict) {
        case Survey.Wait(String reason) -> announce(reason);
        case Survey.Stop(String reason) -> announce(reason);
        case Survey.SetAside _ -> {
          stoppedReport = Report.LOADING;
          Path aside = folder.setAside();
          LOG.warn("{} cannot tell whose log it had, and moved it to {}", config.self(), aside);
          return null;
        }
        case Survey.Admit admitted -> {
          admit(found, admitted);
          return admitted;
        }
      }
    }
    return null;
  }

  private void admit(Found found, Survey.Admit admitted) throws IOException {
    if (found.damage != null && admitted.floor().equals(Positions.NONE)) {
      throw new IOException(
          "no voter has anything intact, so nothing was deleted: " + found.damage);
    }
    if (folder.overruled()) {
      LOG.warn("{} was overruled, and goes on from {}", config.self(), admitted.floor());
      if (found.damage != null) LOG.warn("the damaged files are kept in {}", folder.linkAside());
    }
    if (!admitted.floor().equals(folder.floor())) folder.noteFloor(admitted.floor());
    if (!admitted.lineage().equals(found.lineage)) folder.adopt(admitted.lineage());
    spendsOrder = true;
    lineage = admitted.lineage();
    knownTerm = admitted.term();
    admission = admitted;
  }

  private void serve(Found found, Survey.Admit admitted, Consumer<Replica> onTick)
      throws IOException, InterruptedException {
    waitingFor = "starting";
    stoppedReport = Report.LOADING;
    if (!found.restored) custody.restore();
    checkpoints.sweep(List.of());
    found.files.repair(knownTerm, config.self());
    folder.mark().reset(found.files.last().getIndex());
    if (spendsOrder) folder.clearOverrule();
    spendsOrder = false;
    checkpointSource.set(null);
    Replica current = startReplica(admitted);
    try (current) {
      replica = current;
      for (; !isClosed(); pause(config.heartbeat())) {
        copy.stopRenewing();
        folder.checkInPlace();
        current.checkHealth();
        current.checkElection();
        onTick.accept(current);
        if (isOverruled(current) || copiedCheckpoint(current)) return;
        compactor.step(current);
      }
    } finally {
      knownTerm = Math.max(knownTerm, current.term());
      syncedIndex = current.syncedIndex();
      custody.takeBack(current.applier().applied(), lineage, current.applier().sound());
      if (current.outvoted()) admission = null;
      replica = null;
      surveyor.begin();
    }
  }

  /** Ratis cannot undo a start that an error has broken off, and keeps its lock. */
  private Replica startReplica(Survey.Admit admitted) throws IOException {
    try {
      return new Replica(config, peers, machine, checkpoints.latest(), admitted, folder, disk);
    } catch (IOException | RuntimeException | Error e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof Error) Errors.giveUp(cause);
      }
      throw e;
    }
  }

  /** An order is void at a voter that has a leader, unless it is its site's only one. */
  private boolean isOverruled(Replica current) throws IOException {
    if (!folder.overruled()) return false;
    if (current.leader().isPresent() && !config.others().isEmpty()) {
      folder.clearOverrule();
      return false;
    }
    admission = null;
    return true;
  }

  private boolean copiedCheckpoint(Replica current) {
    String source = checkpointSource.getAndSet(null);
    if (source == null) return false;
    try {
      long appliedIndex = current.applier().getLastAppliedTermIndex().getIndex();
      if (!copy.copyFrom(source, appliedIndex, this::isClosed)) return false;
      LOG.info("{} copied checkpoint {} from {}", config.self(), checkpoints.position(), source);
      return true;
    } catch (IOException e) {
      announce("cannot copy a checkpoint yet: " + e.getMessage());
      return false;
    }
  }

  private Report report() {
    Replica current = replica;
    return current == null ? stoppedReport : current.report();
  }

  private void announce(String reason) {
    if (!reason.equals(waitingFor)) LOG.info("{}: {}", config.self(), reason);
    waitingFor = reason;
  }

  private void pause(Duration time) {
    try {
      var _ = closed.await(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      LOG.warn("{} was interrupted, and goes on until it is closed", config.self(), e);
    }
  }
}
