package org.crosscut.net.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The entries that a follower has stored and not yet applied. One that applies slowly takes no more
 * for a while, and lags instead, so that commits slow to the pace at which a majority applies.
 */
final class Backlog {
  static final long MOST_BYTES = 16 << 20;

  private record Batch(long lastIndex, long bytes) {}

  private final Deque<Batch> batches = new ArrayDeque<>();

  /** Batches that a later leader has overwritten are forgotten. */
  void add(List<Entry> entries) {
    long firstIndex = entries.getFirst().index();
    while (!batches.isEmpty() && batches.getLast().lastIndex >= firstIndex) batches.removeLast();
    long bytes = 0;
    for (Entry entry : entries) bytes += entry.costBytes();
    batches.add(new Batch(entries.getLast().index(), bytes));
  }

  /**
   * Only committed entries count. The others may need a further entry to be committed at all, and
   * their leader bounds them.
   */
  boolean isFull(long appliedIndex, long committedIndex) {
    while (!batches.isEmpty() && batches.getFirst().lastIndex <= appliedIndex) {
      batches.removeFirst();
    }
    long bytes = 0;
    for (Batch each : batches) bytes += each.lastIndex <= committedIndex ? each.bytes : 0;
    return bytes > MOST_BYTES;
  }
}
