package org.crosscut.bsp;

import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;

/**
 * A standing plan for reading, or folding into, the values of a fixed list of global ids, wherever
 * they are owned. Making it and each use of it are collective, and cost one superstep.
 *
 * <p>Arrays called {@code owned} are indexed by global id minus this rank's first id.
 */
public final class Remote {
  private static final int GRAIN = 1 << 14;

  private final Team team;
  private final int count;

  /** For each rank, the places in the id list that it owns. */
  private final int[][] places;

  /** For each rank, the vertices owned here that are on its list, in its order. */
  private final int[][] served;

  /** The ids may come in any order, repeat, and include this rank's own. */
  public Remote(Team team, Partition partition, int[] globalIds) {
    this.team = team;
    this.count = globalIds.length;
    if (team.size() == 1) {
      places = new int[][] {IntStream.range(0, count).toArray()};
      served = new int[][] {globalIds.clone()};
      return;
    }
    int[] sizes = new int[team.size()];
    Owners owners = new Owners(partition);
    for (int id : globalIds) {
      sizes[owners.of(id)]++;
    }
    places = new int[team.size()][];
    int[][] wanted = new int[team.size()][];
    for (int rank = 0; rank < team.size(); rank++) {
      places[rank] = new int[sizes[rank]];
      wanted[rank] = new int[sizes[rank]];
      sizes[rank] = 0;
    }
    for (int place = 0; place < count; place++) {
      int rank = owners.of(globalIds[place]);
      places[rank][sizes[rank]] = place;
      wanted[rank][sizes[rank]++] = globalIds[place] - partition.first(rank);
    }
    served = Collectives.exchange(team, wanted);
  }

  /** The owners' values, in the order of the id list. */
  public int[] fetch(int[] owned) {
    return placed(send(served, owned));
  }

  /** The same where they are in no array. Several threads call the function. */
  public int[] fetch(IntUnaryOperator ofOwned) {
    int[][] picked = new int[served.length][];
    Parallel.forEach(
        served.length, rank -> picked[rank] = IntStream.of(served[rank]).map(ofOwned).toArray());
    return placed(Collectives.exchange(team, picked));
  }

  private int[] placed(int[][] arrived) {
    int[] values = new int[count];
    place(arrived, places, values);
    return values;
  }

  private static void place(int[][] values, int[][] places, int[] into) {
    Parallel.forEach(values.length, rank -> place(values[rank], places[rank], into));
  }

  private static void place(int[] values, int[] places, int[] into) {
    Parallel.forRange(
        places.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            into[places[i]] = values[i];
          }
        });
  }

  /** Folds one value for each listed id into its owner's entry, in a fixed order. */
  public void combineInto(int[] owned, int[] values, IntBinaryOperator combine) {
    int[][] arrived = send(places, values);
    for (int rank = 0; rank < arrived.length; rank++) {
      for (int i = 0; i < served[rank].length; i++) {
        owned[served[rank][i]] = combine.applyAsInt(owned[served[rank][i]], arrived[rank][i]);
      }
    }
  }

  private int[][] send(int[][] indices, int[] values) {
    int[][] picked = new int[indices.length][];
    Parallel.forEach(indices.length, rank -> picked[rank] = pick(values, indices[rank]));
    return Collectives.exchange(team, picked);
  }

  private static int[] pick(int[] values, int[] indices) {
    int[] picked = new int[indices.length];
    Parallel.forRange(
        indices.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            picked[i] = values[indices[i]];
          }
        });
    return picked;
  }
}
