package org.crosscut.site.team;

import java.util.function.IntToLongFunction;

/**
 * What a round asks of a site, known before anything is allocated.
 *
 * @param usefulRanks the most that would make it faster
 * @param mostRanks the most that its program can run on, where memory needs more than are useful
 * @param heapBytesOfRank from the number of ranks, the peak heap of the one that needs most
 * @param hasSpeaker whether a team of several is a speaker and ranges. What such a team sends does
 *     not depend on its size.
 * @param disk for a rank's temporary files
 */
public record Needs(
    int usefulRanks,
    int mostRanks,
    IntToLongFunction heapBytesOfRank,
    boolean hasSpeaker,
    DiskNeed disk) {
  /** The free disk that a rank needs, in a team of this size and on a node with so much room. */
  @FunctionalInterface
  public interface DiskNeed {
    DiskNeed NONE = (_, _) -> 0;

    long bytes(int ranks, long roomBytes);
  }

  public Needs(
      int usefulRanks, int mostRanks, IntToLongFunction heapBytesOfRank, boolean hasSpeaker) {
    this(usefulRanks, mostRanks, heapBytesOfRank, hasSpeaker, DiskNeed.NONE);
  }

  public Needs(int usefulRanks, int mostRanks, IntToLongFunction heapBytesOfRank) {
    this(usefulRanks, mostRanks, heapBytesOfRank, false);
  }

  public Needs {
    if (mostRanks < 1) throw new IllegalArgumentException("mostRanks must be >= 1: " + mostRanks);
    usefulRanks = Math.clamp(usefulRanks, 1, mostRanks);
  }

  public Needs with(DiskNeed other) {
    return new Needs(usefulRanks, mostRanks, heapBytesOfRank, hasSpeaker, other);
  }

  public long heapBytes(int ranks) {
    return Math.max(1, heapBytesOfRank.applyAsLong(ranks));
  }
}
