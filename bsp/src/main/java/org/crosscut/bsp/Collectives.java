package org.crosscut.bsp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Narrow;
import org.crosscut.base.codec.Packed;

/**
 * Operations that all ranks of a {@link Team} call together. Reductions combine in an order that
 * the team's size fixes, and every rank gets the same bits. A result may be the argument itself.
 *
 * <p>Short reductions and all broadcasts follow a tree, so no rank talks to more than a dozen
 * others in a team of 256. Only an exchange or an all-gather makes every rank wait for all others.
 */
public final class Collectives {
  /** Each level of the tree joins this many neighbouring subtrees. */
  private static final int FAN = 4;

  /** With more entries than this for each rank, slices save more in bytes than messages cost. */
  private static final int MOST_TREE_ENTRIES_A_RANK = 1 << 9;

  private static final byte[] NOTHING = new byte[0];

  private Collectives() {}

  public static long sum(Team team, long value) {
    return sum(team, new long[] {value})[0];
  }

  public static double sum(Team team, double value) {
    return sum(team, new double[] {value})[0];
  }

  public static long max(Team team, long value) {
    return reduce(team, new long[] {value}, Math::max)[0];
  }

  public static double max(Team team, double value) {
    return reduce(team, new double[] {value}, Math::max)[0];
  }

  public static long[] sum(Team team, long[] values) {
    return reduce(team, values, Long::sum);
  }

  public static double[] sum(Team team, double[] values) {
    return reduce(team, values, Double::sum);
  }

  /** Combines the ranks' arrays, which have one length, entry by entry. */
  public static double[] reduce(Team team, double[] values, DoubleBinaryOperator combine) {
    if (team.size() == 1) {
      return values;
    }
    long[] bits = Arrays.stream(values).mapToLong(Collectives::bitsOf).toArray();
    LongBinaryOperator onBits = (a, b) -> bitsOf(combine.applyAsDouble(valueOf(a), valueOf(b)));
    return Arrays.stream(reduce(team, bits, onBits)).mapToDouble(Collectives::valueOf).toArray();
  }

  /** Reversed, so that zero and small whole numbers make short varints. */
  private static long bitsOf(double value) {
    return Long.reverseBytes(Double.doubleToRawLongBits(value));
  }

  private static double valueOf(long bits) {
    return Double.longBitsToDouble(Long.reverseBytes(bits));
  }

  /** Combines the ranks' arrays, which have one length, entry by entry. */
  public static long[] reduce(Team team, long[] values, LongBinaryOperator combine) {
    if (team.size() == 1) {
      return values;
    }
    return values.length <= (long) MOST_TREE_ENTRIES_A_RANK * team.size()
        ? reduceOverTree(team, values, combine)
        : reduceInSlices(team, values, combine);
  }

  private static long[] reduceOverTree(Team team, long[] values, LongBinaryOperator combine) {
    long[] total = values.clone();
    for (int child : children(team)) {
      foldInto(total, team.receive(child), combine);
    }
    byte[] subtotal = Narrow.varints(total, 0, total.length);
    if (team.rank() > 0) {
      team.send(parent(team), subtotal);
    }
    Narrow.readVarints(broadcast(team, subtotal), total, 0, total.length);
    return total;
  }

  /** Each rank combines one slice of the entries, and then tells all the others. */
  private static long[] reduceInSlices(Team team, long[] values, LongBinaryOperator combine) {
    Partition slices = Partition.even(values.length, team.size());
    byte[][] parts = new byte[team.size()][];
    Arrays.setAll(parts, r -> Narrow.varints(values, slices.first(r), slices.first(r + 1)));
    byte[][] arrived = team.exchange(parts);
    long[] mine = new long[slices.count(team.rank())];
    Narrow.readVarints(arrived[0], mine, 0, mine.length);
    for (int rank = 1; rank < arrived.length; rank++) {
      foldInto(mine, arrived[rank], combine);
    }
    byte[][] totals = allGather(team, Narrow.varints(mine, 0, mine.length));
    long[] total = new long[values.length];
    for (int rank = 0; rank < totals.length; rank++) {
      Narrow.readVarints(totals[rank], total, slices.first(rank), slices.first(rank + 1));
    }
    return total;
  }

  private static void foldInto(long[] total, byte[] varints, LongBinaryOperator combine) {
    long[] part = new long[total.length];
    Narrow.readVarints(varints, part, 0, part.length);
    for (int i = 0; i < total.length; i++) {
      total[i] = combine.applyAsLong(total[i], part[i]);
    }
  }

  /** A rank's subtree is the ranks from it up to the next multiple of this power of the fan. */
  private static int span(Team team) {
    int span = 1;
    while (span < team.size() && team.rank() % (span * FAN) == 0) {
      span *= FAN;
    }
    return span;
  }

  private static int parent(Team team) {
    return team.rank() - team.rank() % (span(team) * FAN);
  }

  /** Ascending. */
  private static List<Integer> children(Team team) {
    List<Integer> children = new ArrayList<>();
    for (int stride = 1; stride < span(team); stride *= FAN) {
      for (int i = 1; i < FAN && team.rank() + i * stride < team.size(); i++) {
        children.add(team.rank() + i * stride);
      }
    }
    return children;
  }

  /** Every rank's message, by rank. */
  public static byte[][] allGather(Team team, byte[] message) {
    byte[][] toEach = new byte[team.size()][];
    Arrays.fill(toEach, message);
    return team.exchange(toEach);
  }

  /** Every rank's values, joined in rank order. */
  public static int[] allGather(Team team, int[] values) {
    return team.size() == 1 ? values : Narrow.ints(allGather(team, Narrow.of(values)));
  }

  /** Every rank's values, joined in rank order. */
  public static long[] allGather(Team team, long[] values) {
    return Packed.longs(Packed.join(allGather(team, Packed.of(values))));
  }

  /** Every rank's values, joined in rank order. */
  public static double[] allGather(Team team, double[] values) {
    return Packed.doubles(Packed.join(allGather(team, Packed.of(values))));
  }

  /** At rank 0, every rank's message; elsewhere, empty messages. */
  public static byte[][] gather(Team team, byte[] message) {
    byte[][] messages = new byte[team.size()][];
    if (team.rank() == 0) {
      Arrays.setAll(messages, rank -> rank == 0 ? message : team.receive(rank));
    } else {
      team.send(0, message);
      Arrays.fill(messages, NOTHING);
    }
    return messages;
  }

  /** At rank 0, every rank's values joined in rank order; elsewhere, nothing. */
  public static int[] gather(Team team, int[] values) {
    if (team.size() == 1) {
      return values;
    }
    byte[][] parts = gather(team, Narrow.of(values));
    return team.rank() == 0 ? Narrow.ints(parts) : new int[0];
  }

  /** At rank 0, every rank's values joined in rank order; elsewhere, nothing. */
  public static long[] gather(Team team, long[] values) {
    return team.size() == 1 ? values : Packed.longs(Packed.join(gather(team, Packed.of(values))));
  }

  /** At rank 0, every rank's values joined in rank order; elsewhere, nothing. */
  public static double[] gather(Team team, double[] values) {
    return team.size() == 1 ? values : Packed.doubles(Packed.join(gather(team, Packed.of(values))));
  }

  /** Rank 0's message. The other ranks' arguments are ignored. */
  public static byte[] broadcast(Team team, byte[] message) {
    byte[] shared = team.rank() == 0 ? message : team.receive(parent(team));
    // The last child has the deepest subtree.
    children(team).reversed().forEach(child -> team.send(child, shared));
    return shared;
  }

  /** Rank 0's values. The other ranks' arguments are ignored. */
  public static int[] broadcast(Team team, int[] values) {
    return team.size() == 1 ? values : Narrow.ints(broadcast(team, Narrow.of(values)));
  }

  /** Rank 0's values. The other ranks' arguments are ignored. */
  public static double[] broadcast(Team team, double[] values) {
    return team.size() == 1 ? values : Packed.doubles(broadcast(team, Packed.of(values)));
  }

  public static int[][] exchange(Team team, int[][] toEachRank) {
    return exchange(team, toEachRank, Narrow::of, Narrow::ints);
  }

  public static long[][] exchange(Team team, long[][] toEachRank) {
    return exchange(team, toEachRank, Packed::of, Packed::longs);
  }

  public static float[][] exchange(Team team, float[][] toEachRank) {
    return exchange(team, toEachRank, Packed::of, Packed::floats);
  }

  public static double[][] exchange(Team team, double[][] toEachRank) {
    return exchange(team, toEachRank, Packed::of, Packed::doubles);
  }

  private static <T> T[] exchange(
      Team team, T[] toEachRank, Function<T, byte[]> pack, Function<byte[], T> unpack) {
    int self = team.rank();
    List<byte[]> packed =
        Parallel.map(team.size(), rank -> rank == self ? NOTHING : pack.apply(toEachRank[rank]));
    byte[][] arrived = team.exchange(packed.toArray(byte[][]::new));
    T[] received = toEachRank.clone();
    Parallel.forEach(
        team.size(),
        rank -> received[rank] = rank == self ? toEachRank[rank] : unpack.apply(arrived[rank]));
    return received;
  }
}
