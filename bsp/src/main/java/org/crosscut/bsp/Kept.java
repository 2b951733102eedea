package org.crosscut.bsp;

import java.util.Objects;
import java.util.function.Supplier;
import org.crosscut.base.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * One rank's part of a stage's result, kept for later attempts.
 *
 * <p>Each computation gets a tag of its own. The result is used again only if every rank holds its
 * own part under one tag and the inputs are the same, so parts of two computations never meet.
 */
public final class Kept<T> {
  private volatile @Nullable Part<T> part;
  private long tagsDrawn;

  private record Part<T>(T value, long tag, int rank, int size, @Nullable Object inputs) {}

  /**
   * The kept result, or else a new one. Collective.
   *
   * @param inputs what the result depends on, compared by {@code equals}; a rank that cannot know
   *     them passes null
   */
  public T get(Team team, @Nullable Object inputs, Supplier<T> compute) {
    Part<T> found = part;
    long held = heldTag(found, team, inputs);
    long drawn = team.rank() == 0 ? Hashing.mix(team.id(), ++tagsDrawn) | 1 : Long.MIN_VALUE;
    // The greatest tag held, the complement of the least, and rank 0's new one.
    long[] tags = Collectives.reduce(team, new long[] {held, ~held, drawn}, Math::max);
    boolean whole = held != 0 && tags[0] == ~tags[1];
    if (!whole || found == null) {
      // Frees the old result's memory before the new one needs it.
      part = null;
      found = null;
      found = new Part<>(compute.get(), tags[2], team.rank(), team.size(), inputs);
      part = found;
    }
    return found.value;
  }

  /** Lets the result go. */
  public void drop() {
    part = null;
  }

  private static long heldTag(@Nullable Part<?> part, Team team, @Nullable Object inputs) {
    return part != null
            && part.rank == team.rank()
            && part.size == team.size()
            && Objects.equals(part.inputs, inputs)
        ? part.tag
        : 0;
  }
}
