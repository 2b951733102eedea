package org.crosscut.net.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.crosscut.net.raft.Storage.Write;
import org.jspecify.annotations.Nullable;

/**
 * A running voter's log. Changes show at once, and reach the disk in order. One sync is under way
 * at a time, and whatever comes meanwhile shares the next. The newest entries stay in memory.
 */
final class Entries {
  static final int BATCH_BYTES = 4 << 20;

  /** Beyond this a durable entry is dropped from memory even if it is still needed. */
  private static final long MOST_KEPT_BYTES = 16 << 20;

  private final Run run;
  private final Storage storage;
  private final Runnable onDurable;
  private final NavigableMap<Long, Entry> kept = new TreeMap<>();
  private long keptBytes;
  private History history;
  private long purgedIndex;
  private long durableIndex;
  private List<Write> queued = new ArrayList<>();
  private List<Runnable> afterQueued = new ArrayList<>();
  private @Nullable List<Runnable> afterWriting;

  /** How far the log will be durable after the sync that is under way. */
  private long writingIndex;

  Entries(Run run, Storage storage, Storage.Found found, Runnable onDurable) {
    this.run = run;
    this.storage = storage;
    this.onDurable = onDurable;
    history = found.history();
    purgedIndex = found.checkpoint().index();
    durableIndex = history.lastIndex();
  }

  History history() {
    return history;
  }

  Position last() {
    return history.last();
  }

  long lastIndex() {
    return history.lastIndex();
  }

  long durableIndex() {
    return durableIndex;
  }

  long committedIndex() {
    return history.committedIndex();
  }

  void commit(long index) {
    history = history.committedTo(index);
  }

  /** The entry before that index, unless the log no longer goes on from there. */
  Optional<Position> before(long index) {
    if (index <= purgedIndex) return Optional.empty();
    if (index == 0) return Optional.of(Position.NONE);
    return history.termAt(index - 1).map(term -> new Position(term, index - 1));
  }

  /** Whether this log has another entry in that place. */
  boolean differsAt(Position position) {
    return history.termAt(position.index()).filter(term -> term != position.term()).isPresent();
  }

  /** Adds entries that follow each other, in place of any from the first one's index on. */
  void put(List<Entry> entries) {
    long firstIndex = entries.getFirst().index();
    if (firstIndex <= committedIndex() || firstIndex > lastIndex() + 1) {
      throw new IllegalStateException("cannot put entry " + firstIndex + " into " + history);
    }
    if (firstIndex <= lastIndex()) truncate(firstIndex);
    for (Entry entry : entries) {
      history = history.with(entry);
      kept.put(entry.index(), entry);
      keptBytes += entry.costBytes();
      queued.add(new Storage.Add(entry));
    }
    flush();
  }

  void saveTerm(long term) {
    queued.add(new Storage.SaveTerm(term));
    flush();
  }

  /** Deletes the log up to an index that a checkpoint covers. */
  void purge(long index) {
    if (index <= purgedIndex) return;
    purgedIndex = index;
    forget(index);
    queued.add(new Storage.Purge(index));
    flush();
  }

  /** Runs the action, perhaps at once, when all changes so far are durable. */
  void whenDurable(Runnable action) {
    if (!queued.isEmpty()) afterQueued.add(action);
    else if (afterWriting != null) afterWriting.add(action);
    else action.run();
  }

  /** Gives a batch of that range's first entries, perhaps at once, or none if they are purged. */
  void fetch(long firstIndex, long lastIndex, Consumer<List<Entry>> onFetched) {
    if (kept.containsKey(firstIndex)) {
      List<Entry> batch = new ArrayList<>();
      long bytes = 0;
      for (Entry entry : kept.subMap(firstIndex, true, lastIndex, true).values()) {
        batch.add(entry);
        bytes += entry.costBytes();
        if (bytes >= BATCH_BYTES) break;
      }
      onFetched.accept(batch);
      return;
    }
    long lastDurable = Math.min(lastIndex, durableIndex);
    Optional<Long> term = history.termAt(firstIndex);
    run.work(
        Host.Lane.READS,
        () -> storage.read(firstIndex, lastDurable, BATCH_BYTES),
        batch -> {
          if (batch.isEmpty()
              && firstIndex > purgedIndex
              && term.equals(history.termAt(firstIndex))) {
            run.fail(new IOException("entry " + firstIndex + " of the log is damaged or gone"));
          } else {
            onFetched.accept(batch);
          }
        });
  }

  /** Frees the memory of the entries up to that index, and of more if they take too much. */
  void forget(long index) {
    while (!kept.isEmpty()
        && kept.firstKey() <= durableIndex
        && (kept.firstKey() <= index || keptBytes > MOST_KEPT_BYTES)) {
      keptBytes -= Objects.requireNonNull(kept.pollFirstEntry()).getValue().costBytes();
    }
  }

  private void truncate(long index) {
    history = history.before(index);
    Collection<Entry> dropped = kept.tailMap(index, true).values();
    keptBytes -= dropped.stream().mapToLong(Entry::costBytes).sum();
    dropped.clear();
    durableIndex = Math.min(durableIndex, index - 1);
    writingIndex = Math.min(writingIndex, index - 1);
    queued.add(new Storage.Truncate(index));
  }

  private void flush() {
    if (afterWriting != null || queued.isEmpty()) return;
    List<Write> batch = queued;
    List<Runnable> actions = afterQueued;
    queued = new ArrayList<>();
    afterQueued = new ArrayList<>();
    afterWriting = actions;
    writingIndex = lastIndex();
    run.work(
        Host.Lane.WRITES,
        Run.resultless(() -> storage.write(batch)),
        _ -> {
          durableIndex = writingIndex;
          afterWriting = null;
          flush();
          actions.forEach(Runnable::run);
          onDurable.run();
        });
  }
}
