package org.crosscut.bsp;

import java.util.Arrays;

/**
 * Global vertex ids dealt to ranks in contiguous ranges, some of which may be empty.
 *
 * @param starts each rank's first id, then the number of ids
 */
public record Partition(int[] starts) {
  public Partition {
    if (starts.length < 2 || starts[0] != 0) {
      throw new IllegalArgumentException("a partition starts at 0 and has at least one rank");
    }
    for (int rank = 1; rank < starts.length; rank++) {
      if (starts[rank] < starts[rank - 1]) {
        throw new IllegalArgumentException("starts must ascend, got " + Arrays.toString(starts));
      }
    }
  }

  /** Ranges whose sizes differ by at most one. */
  public static Partition even(int total, int ranks) {
    int[] starts = new int[ranks + 1];
    Arrays.setAll(starts, rank -> (int) ((long) total * rank / ranks));
    return new Partition(starts);
  }

  /** Even ranges for the ranks from {@code firstRank} on, and nothing for those before it. */
  public static Partition evenFrom(int firstRank, int total, int ranks) {
    int[] starts = new int[ranks + 1];
    int[] even = even(total, ranks - firstRank).starts;
    System.arraycopy(even, 0, starts, firstRank, even.length);
    return new Partition(starts);
  }

  /** Ranges of these lengths. */
  public static Partition ofSizes(int[] sizes) {
    int[] starts = new int[sizes.length + 1];
    for (int rank = 0; rank < sizes.length; rank++) {
      starts[rank + 1] = Math.addExact(starts[rank], sizes[rank]);
    }
    return new Partition(starts);
  }

  /** The partition in which each rank has the count that it gives. Collective. */
  public static Partition ofCounts(Team team, int count) {
    long[] own = new long[team.size()];
    own[team.rank()] = count;
    return ofSizes(Arrays.stream(Collectives.sum(team, own)).mapToInt(Math::toIntExact).toArray());
  }

  public int ranks() {
    return starts.length - 1;
  }

  public int total() {
    return starts[starts.length - 1];
  }

  public int first(int rank) {
    return starts[rank];
  }

  public int count(int rank) {
    return starts[rank + 1] - starts[rank];
  }

  /** The owner, found quickly if it is {@code guess}, as it mostly is when ids ascend. */
  public int owner(int id, int guess) {
    return id >= starts[guess] && id < starts[guess + 1] ? guess : owner(id);
  }

  public int owner(int id) {
    int low = 0;
    for (int span = ranks(); span > 1; span -= span / 2) {
      low = starts[low + span / 2] <= id ? low + span / 2 : low;
    }
    return low;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Partition that && Arrays.equals(starts, that.starts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(starts);
  }

  @Override
  public String toString() {
    return Arrays.toString(starts);
  }
}
