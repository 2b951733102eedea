package org.crosscut.net.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** What a simulated voter has made durable. The machine's state is the list of applied ids. */
final class SimulatedDisk {
  record Saved(History history, List<Long> ids) {
    static final Saved NONE = new Saved(History.NONE, List.of());
  }

  final NavigableMap<Long, Entry> entries = new TreeMap<>();
  Saved checkpoint = Saved.NONE;
  long term;
  long markIndex = Position.NONE.index();
  Position floor = Position.NONE;
  Lineage lineage = Lineage.NONE;

  /** The first entry that no longer reads back. */
  long damagedIndex = Long.MAX_VALUE;

  boolean overruled;

  SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.entries.putAll(entries);
    copy.checkpoint = checkpoint;
    copy.term = term;
    copy.markIndex = markIndex;
    copy.floor = floor;
    copy.lineage = lineage;
    copy.damagedIndex = damagedIndex;
    return copy;
  }

  /** The intact entries that continue the checkpoint, as {@link LogFiles} finds them. */
  List<Entry> tail() {
    Position end = checkpoint.history.last();
    Entry covered = entries.get(end.index());
    List<Entry> tail = new ArrayList<>();
    if (covered != null && covered.term() != end.term()) return tail;
    for (long index = end.index() + 1;
        entries.containsKey(index) && index != damagedIndex;
        index++) {
      tail.add(entries.get(index));
    }
    return tail;
  }

  History history() {
    History history = checkpoint.history;
    for (Entry entry : tail()) history = history.with(entry);
    return history;
  }

  /** The state that all its intact entries would give. */
  List<Long> ids() {
    List<Long> ids = new ArrayList<>(checkpoint.ids);
    tail().stream()
        .filter(entry -> entry.data() != null)
        .map(SimulatedDisk::idOf)
        .forEach(ids::add);
    return ids;
  }

  boolean isDamaged() {
    long lastIndex = history().lastIndex();
    return lastIndex + 1 == damagedIndex || lastIndex < markIndex;
  }

  static long idOf(Entry entry) {
    return ByteBuffer.wrap(Objects.requireNonNull(entry.data())).getLong();
  }
}
