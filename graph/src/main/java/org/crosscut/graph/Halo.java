package org.crosscut.graph;

import java.util.concurrent.atomic.AtomicLongArray;

/** The neighbours that other ranks own, in global order, with the plan for reading their values. */
record Halo(int[] ids, Remote plan) {
  private static final int GRAIN = 1 << 16;

  /** Finds the halo of the first {@code entries} targets, and turns them into slots. Collective. */
  static Halo localizeInPlace(Team team, Partition partition, int[] target, int entries) {
    int[] ids =
        team.size() == 1
            ? new int[0]
            : localize(partition, partition.first(team.rank()), team.rank(), target, entries);
    return new Halo(ids, new Remote(team, partition, ids));
  }

  /** One bit for each vertex of the whole graph is 50 MB at 400 million, and needs no sorting. */
  private static int[] localize(
      Partition partition, int first, int rank, int[] target, int entries) {
    int owned = partition.count(rank);
    AtomicLongArray marks = new AtomicLongArray(Math.ceilDiv(partition.total(), Long.SIZE));
    Parallel.forRange(
        entries,
        GRAIN,
        (from, to) -> {
          for (int e = from; e < to; e++) {
            int id = target[e];
            if ((id < first || id >= first + owned) && (marks.getPlain(id >> 6) & 1L << id) == 0) {
              marks.accumulateAndGet(id >> 6, 1L << id, (a, b) -> a | b);
            }
          }
        });
    int[] before = new int[marks.length() + 1];
    for (int word = 0; word < marks.length(); word++) {
      before[word + 1] = before[word] + Long.bitCount(marks.getPlain(word));
    }
    int[] ids = new int[before[marks.length()]];
    for (int word = 0, next = 0; word < marks.length(); word++) {
      for (long bits = marks.getPlain(word); bits != 0; bits &= bits - 1) {
        ids[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    Parallel.forRange(
        entries,
        GRAIN,
        (from, to) -> {
          for (int e = from; e < to; e++) {
            int id = target[e];
            target[e] =
                id >= first && id < first + owned
                    ? id - first
                    : owned
                        + before[id >> 6]
                        + Long.bitCount(marks.getPlain(id >> 6) & ((1L << id) - 1));
          }
        });
    return ids;
  }
}
