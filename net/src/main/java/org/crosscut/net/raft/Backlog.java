package org.crosscut.net.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The entries that a follower has stored and not yet applied. Ratis keeps them all on the heap, so
 * a follower that applies slowly must take no more for a while, and lag instead.
 */
final class Backlog {
  static final long MOST_BYTES = 16 << 20;

  /** What Ratis keeps beside an entry's own bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  private record Batch(long lastIndex, long bytes) {}

  private final Deque<Batch> batches = new ArrayDeque<>();

  /** Batches that a later leader has overwritten are forgotten. */
  synchronized void add(List<LogEntryProto> entries) {
    if (entries.isEmpty()) return;
    long firstIndex = entries.getFirst().getIndex();
    while (!batches.isEmpty() && batches.getLast().lastIndex >= firstIndex) batches.removeLast();
    long bytes =
        entries.stream().mapToLong(each -> each.getSerializedSize() + ENTRY_OVERHEAD_BYTES).sum();
    batches.add(new Batch(entries.getLast().getIndex(), bytes));
  }

  /**
   * Only committed entries count. The others may need a further entry to be committed at all, and
   * their leader bounds them.
   */
  synchronized boolean isFull(long appliedIndex, long committedIndex) {
    while (!batches.isEmpty() && batches.getFirst().lastIndex <= appliedIndex) {
      batches.removeFirst();
    }
    return batches.stream()
            .takeWhile(each -> each.lastIndex <= committedIndex)
            .mapToLong(Batch::bytes)
            .sum()
        > MOST_BYTES;
  }
}
