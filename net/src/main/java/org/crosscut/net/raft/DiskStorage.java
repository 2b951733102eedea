package org.crosscut.net.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.Storage.Look;
import org.crosscut.net.raft.Storage.Write;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Storage} of a real voter: a {@link VoterFolder} and a {@link Machine}. */
final class DiskStorage implements Storage, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskStorage.class);
  private static final Duration INSPECT_EVERY = Duration.ofSeconds(1);

  private static final Duration IDLE_AFTER = Duration.ofMinutes(1);

  /** A checkpoint with more files is looked over that much less often. */
  private static final int FILES_AN_INSPECTION = 200;

  private record Loaded(Found found, LogFiles files, boolean restored) {}

  private record Open(LogWriter log, Applier applier) {}

  private final LogConfig config;
  private final Machine machine;
  private final VoterFolder folder;
  private final Checkpoints checkpoints;
  private final Custody custody;
  private final CheckpointCopy copy;
  private final Compactor compactor;
  private final DiskWatch watch;
  private @Nullable Loaded loaded;
  private volatile Lineage lineage = Lineage.NONE;
  private long inspectNanos = System.nanoTime();
  private boolean swapped;
  private long writes;
  private String copyFailure = "";
  private volatile @Nullable Open open;
  private volatile OptionalLong unfinishedWrite = OptionalLong.empty();
  private volatile boolean closing;

  /** {@code onDamage} hears of a file that another voter could not copy. */
  DiskStorage(
      LogConfig config, Machine machine, Peers peers, VoterFolder folder, Consumer<Path> onDamage)
      throws IOException {
    this.config = config;
    this.machine = machine;
    this.folder = folder;
    checkpoints = new Checkpoints(config.folder());
    custody = new Custody(machine, checkpoints, folder);
    copy = new CheckpointCopy(config, peers, checkpoints, this::generation, onDamage);
    compactor = new Compactor(config, machine, checkpoints, copy);
    watch = new DiskWatch(config);
    watch.folders().add(checkpoints.folder(), FolderUse.SYNCED, FolderUse.REMADE);
  }

  DiskWatch watch() {
    return watch;
  }

  /** Call it after the first load. */
  Scrub newScrub(Consumer<Path> onDamage) {
    return new Scrub(checkpoints, onDamage);
  }

  /** Counts one {@link DiskWatch#LOOK_EVERY} against unfinished writes. Touches no disk. */
  void lookForHang() {
    watch.look(unfinishedWrite);
  }

  /**
   * Until the next of the other folders is tried. They are tried less often while the log is idle.
   */
  Duration folderProbePause() {
    Open current = open;
    boolean idle =
        current != null
            && current.applier.idleNanos() > IDLE_AFTER.toNanos()
            && watch.trouble().or(watch::optionalTrouble).isEmpty();
    return FolderProbes.EVERY.multipliedBy(idle ? 5 : 1);
  }

  void renewLoan() {
    copy.renewLoan();
  }

  void requestCheckpoint() {
    compactor.request();
  }

  /** Empty, with a checkpoint asked for, until the latest has that entry. */
  Optional<Map<Path, String>> linkCheckpoint(long index, Path into) throws IOException {
    Checkpoint latest = checkpoints.latest();
    if (open == null || latest == null || latest.index() < index) {
      compactor.request();
      return Optional.empty();
    }
    Disk.deleteTree(into);
    Checkpoints other = new Checkpoints(into);
    VoterFolder.writeLineage(into, lineage);
    try {
      return Optional.of(checkpoints.linkInto(other, latest));
    } catch (NoSuchFileException e) {
      if (latest.equals(checkpoints.latest())) throw e;
      return Optional.empty();
    }
  }

  void markMachineBroken() {
    Open current = open;
    if (current != null) current.applier.markBroken();
  }

  /** Breaks off a copy, which could take hours. */
  void beginClosing() {
    closing = true;
  }

  @Override
  public Found load() throws IOException {
    closeLog();
    if (folder.swapped()) {
      swapped = true;
      custody.folderWasSwapped();
      folder.retake();
    }
    folder.mark().mendLog();
    // An order to go on is spent by this start, so it must meet all the damage now.
    long quickBytes = folder.overruled() ? Long.MAX_VALUE : config.checkpointBytes();
    String damage = damageIn(() -> checkpoints.load(machine, quickBytes));
    LogFiles files = inspectLog();
    files.checkFormats(machine, checkpoints.position().index());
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
      held =
          Lineage.NONE.withPast(Traits.of(files.folder(), restores ? machine.traits() : Map.of()));
    }
    History history = files.history().committedTo(folder.mark().read());
    Found found =
        new Found(
            files.term(),
            history,
            checkpoints.position(),
            folder.floor(),
            held,
            damage,
            swapped || !restores);
    loaded = new Loaded(found, files, restores);
    return found;
  }

  @Override
  public Look look() throws IOException {
    return new Look(folder.overruled(), folder.swapped(), config.hasRoomForControl(0));
  }

  @Override
  public void keepUnlessIn(List<History> logs) {
    if (!logs.stream().allMatch(custody::holdsMoreThan)) return;
    try {
      custody.setAside();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot set its state aside", config.self(), e);
    }
  }

  @Override
  public void setAside() throws IOException {
    custody.folderWasSwapped();
    LOG.warn(
        "{} cannot go on from the log that it had, and moved it to {}",
        config.self(),
        folder.setAside());
  }

  @Override
  public void admit(Survey.Admit admitted) throws IOException {
    Found found = Objects.requireNonNull(loaded).found;
    if (folder.overruled()) {
      LOG.warn("{} was overruled, and goes on from {}", config.self(), admitted.floor());
      if (found.damage() != null) LOG.warn("the damaged files are kept in {}", folder.linkAside());
    }
    if (!admitted.floor().equals(folder.floor())) folder.noteFloor(admitted.floor());
    if (!admitted.lineage().equals(found.lineage())) folder.adopt(admitted.lineage());
    lineage = admitted.lineage();
    swapped = false;
  }

  @Override
  public void open(long term) throws IOException {
    Loaded last = Objects.requireNonNull(loaded);
    if (!last.restored) custody.restore();
    checkpoints.sweep(List.of());
    last.files.repair(term);
    folder.mark().reset(last.files.last().index());
    open =
        new Open(
            new LogWriter(config),
            new Applier(machine, checkpoints.history(), last.files.folder()));
  }

  @Override
  public void clearOverrule() throws IOException {
    folder.clearOverrule();
  }

  @Override
  public void check() throws IOException {
    copy.stopRenewing();
    folder.checkInPlace();
    long beganNanos = System.nanoTime();
    if (beganNanos - inspectNanos < 0) return;
    current().log.check();
    if (checkpoints.isIncomplete()) {
      // No disk has its state now, so it must not seem ready until a reload has saved that.
      if (current().applier.applied().voters(config.voters()).isOnly(config.self())) {
        throw new IOException("the only checkpoint in " + config.folder() + " has lost files");
      }
      compactor.replaceLatest();
    }
    Checkpoint latest = checkpoints.latest();
    inspectNanos =
        beganNanos
            + INSPECT_EVERY.toNanos()
                * (1 + (latest == null ? 0 : latest.parts().size() / FILES_AN_INSPECTION));
  }

  @Override
  public void checkpointIfDue() throws IOException {
    compactor.checkpointIfDue(current().applier);
  }

  @Override
  public long tidy(long neededIndex, Map<String, Long> matchIndexes) throws IOException {
    return compactor.tidy(neededIndex, matchIndexes);
  }

  @Override
  public boolean copyCheckpoint(String voter, long appliedIndex) {
    try {
      if (!copy.copyFrom(voter, appliedIndex, () -> closing)) return false;
      LOG.info("{} copied checkpoint {} from {}", config.self(), checkpoints.position(), voter);
      return true;
    } catch (IOException e) {
      String reason = String.valueOf(e.getMessage());
      if (!reason.equals(copyFailure))
        LOG.info("{}: cannot copy a checkpoint yet: {}", config.self(), reason);
      copyFailure = reason;
      return false;
    }
  }

  @Override
  public void write(List<Write> batch) throws IOException {
    unfinishedWrite = OptionalLong.of(++writes);
    try {
      current().log.write(batch);
      folder.checkInPlace();
    } finally {
      unfinishedWrite = OptionalLong.empty();
    }
  }

  @Override
  public List<Entry> read(long firstIndex, long lastIndex, int enoughBytes) throws IOException {
    return current().log.read(firstIndex, lastIndex, enoughBytes);
  }

  @Override
  public byte[] apply(Entry entry, long committedIndex) throws IOException {
    VoterSet voters = current().applier.applied().voters(config.voters()).orLater(entry.voters());
    if (entry.voters() != null || (entry.data() != null && entry.index() > folder.mark().index())) {
      folder
          .mark()
          .advance(Math.max(committedIndex, folder.mark().index()), voters.isOnly(config.self()));
    }
    return current().applier.apply(entry);
  }

  @Override
  public boolean hung() {
    return watch.hung();
  }

  @Override
  public Optional<String> trouble() {
    return watch.trouble();
  }

  /** No work may be under way. A state that the disk has just lost is saved first. */
  @Override
  public void close() throws IOException {
    try (folder) {
      boolean lost = open != null && (checkpoints.isIncomplete() || isLogIncomplete());
      closeLog();
      if (lost && folder.isInPlace()) custody.save();
    }
  }

  private boolean isLogIncomplete() {
    try {
      current().log.check();
      return false;
    } catch (IOException gone) {
      return true;
    }
  }

  private void closeLog() throws IOException {
    Open ended = open;
    if (ended == null) return;
    open = null;
    custody.takeBack(ended.applier.applied(), lineage, ended.applier.sound());
    ended.log.close();
  }

  private Optional<String> generation() {
    return Optional.of(lineage.lastId()).filter(_ -> open != null);
  }

  private Open current() {
    return Objects.requireNonNull(open);
  }

  private LogFiles inspectLog() throws IOException {
    return LogFiles.inspect(LogFiles.folderOf(config), checkpoints.history());
  }

  private @Nullable String damageOf(LogFiles files) throws IOException {
    long committedIndex = folder.mark().read();
    if (files.damage() != null || files.last().index() >= committedIndex) return files.damage();
    return "the log in %s is damaged: it ends at entry %d, but had reached %d"
        .formatted(config.folder(), files.last().index(), committedIndex);
  }

  private @Nullable String damageIn(Run.Task checkpoint) throws IOException {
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
}
