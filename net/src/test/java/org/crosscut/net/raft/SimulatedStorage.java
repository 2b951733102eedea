package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One process's {@link Storage}, on a {@link SimulatedDisk}. Its work can fail or be torn. */
final class SimulatedStorage implements Storage {
  private static final int ENTRIES_A_CHECKPOINT = 30;

  final List<Long> ids = new ArrayList<>();

  /** Makes a write stop part of the way, and throw. */
  boolean tearsWrites;

  boolean failsNextApply;
  boolean failsEveryWrite;
  private final SimulatedVoter voter;
  private final SimulatedDisk disk;
  private final Simulation world;
  private History applied = History.NONE;

  SimulatedStorage(SimulatedVoter voter, SimulatedDisk disk, Simulation world) {
    this.voter = voter;
    this.disk = disk;
    this.world = world;
  }

  @Override
  public Found load() {
    ids.clear();
    ids.addAll(disk.checkpoint.ids());
    applied = disk.checkpoint.history();
    History history = disk.history().committedTo(disk.markIndex);
    long term = Math.max(disk.term, history.last().term());
    String damage = disk.isDamaged() ? "planted damage" : null;
    return new Found(term, history, applied.last(), disk.floor, disk.lineage, damage, false);
  }

  @Override
  public Look look() {
    return new Look(disk.overruled, false, !voter.full);
  }

  @Override
  public void keepUnlessIn(List<History> logs) {}

  @Override
  public void setAside() {
    if (disk.history().voters(voter.config.voters()).counted().contains(voter.name())) {
      throw new AssertionError("only a learner may give up its log");
    }
    disk.entries.clear();
    disk.checkpoint = SimulatedDisk.Saved.NONE;
  }

  @Override
  public void admit(Survey.Admit admitted) throws IOException {
    disk.floor = admitted.floor();
    mayTear();
    disk.lineage = admitted.lineage();
  }

  @Override
  public void open(long term) throws IOException {
    List<Entry> kept = disk.tail();
    disk.entries.clear();
    kept.forEach(entry -> disk.entries.put(entry.index(), entry));
    disk.damagedIndex = Long.MAX_VALUE;
    mayTear();
    disk.term = term;
    mayTear();
    disk.markIndex = Math.min(disk.markIndex, disk.history().lastIndex());
  }

  @Override
  public void clearOverrule() {
    disk.overruled = false;
  }

  @Override
  public void check() {}

  @Override
  public void checkpointIfDue() throws IOException {
    if (applied.lastIndex() - disk.checkpoint.history().lastIndex() < ENTRIES_A_CHECKPOINT) return;
    mayTear();
    disk.checkpoint = new SimulatedDisk.Saved(applied, List.copyOf(ids));
  }

  /** Now and then it has no room to keep log for a follower. */
  @Override
  public long tidy(long neededIndex, Map<String, Long> matchIndexes) {
    long index = disk.checkpoint.history().lastIndex();
    return world.random.nextInt(20) == 0 ? index : Math.min(neededIndex, index);
  }

  @Override
  public boolean copyCheckpoint(String from, long appliedIndex) {
    SimulatedVoter lender = world.voter(from);
    if (lender.replica().isEmpty() || !lender.disk.lineage.equals(disk.lineage)) return false;
    if (world.isCut(voter, lender) || world.isCut(lender, voter)) return false;
    if (lender.disk.checkpoint.history().lastIndex() <= appliedIndex) return false;
    disk.checkpoint = lender.disk.checkpoint;
    world.count("checkpoints copied");
    return true;
  }

  @Override
  public void write(List<Write> writes) throws IOException {
    for (Write write : writes) {
      mayTear();
      switch (write) {
        case Add(Entry entry) -> disk.entries.put(entry.index(), entry);
        case Truncate(long index) -> {
          disk.entries.tailMap(index, true).clear();
          world.count("logs truncated");
        }
        case Purge(long index) -> disk.entries.headMap(index, true).clear();
        case SaveTerm(long term) -> disk.term = term;
      }
    }
    mayTear();
  }

  /** A few at a time, so that a batch seldom reaches the log's end. */
  @Override
  public List<Entry> read(long firstIndex, long lastIndex, int enoughBytes) {
    if (!disk.entries.containsKey(firstIndex) || lastIndex < firstIndex) return List.of();
    return disk.entries.subMap(firstIndex, true, lastIndex, true).values().stream()
        .limit(1 + world.random.nextInt(8))
        .toList();
  }

  @Override
  public byte[] apply(Entry entry, long committedIndex) throws IOException {
    if (entry.index() != applied.lastIndex() + 1) throw new AssertionError("an entry was skipped");
    disk.markIndex = Math.max(disk.markIndex, committedIndex);
    applied = applied.with(entry).committed();
    if (entry.data() == null) return new byte[0];
    ids.add(SimulatedDisk.idOf(entry));
    world.promises.onApplied(voter, ids, entry.index());
    if (failsNextApply) {
      failsNextApply = false;
      throw new IOException("the machine has thrown");
    }
    return ByteBuffer.allocate(Integer.BYTES).putInt(ids.size() - 1).array();
  }

  @Override
  public boolean hung() {
    return voter.hasLongHung();
  }

  @Override
  public Optional<String> trouble() {
    return Optional.of("a planted trouble").filter(_ -> hung() || voter.full);
  }

  private void mayTear() throws IOException {
    if (failsEveryWrite || (tearsWrites && world.random.nextBoolean()))
      throw new IOException("a planted write error");
  }
}
