package org.crosscut.graph;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.crosscut.graph.codec.Packed;

/**
 * Operations that all ranks of a {@link Team} call together. Reductions combine in rank order, so
 * every rank gets the same bits. A result may be the argument itself.
 */
public final class Collectives {
  /** Above this many bytes received, a reduction takes two supersteps to receive less. */
  private static final int ONE_STEP_BYTES = 1 << 18;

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
    LongBinaryOperator onBits =
        (a, b) ->
            Double.doubleToRawLongBits(
                combine.applyAsDouble(Double.longBitsToDouble(a), Double.longBitsToDouble(b)));
    return Packed.doubles(Packed.of(reduce(team, Packed.longs(Packed.of(values)), onBits)));
  }

  /** Combines the ranks' arrays, which have one length, entry by entry. */
  public static long[] reduce(Team team, long[] values, LongBinaryOperator combine) {
    if (team.size() == 1) {
      return values;
    }
    if ((long) values.length * team.size() * Long.BYTES <= ONE_STEP_BYTES) {
      return fold(allGather(team, Packed.of(values)), combine);
    }
    Partition slices = Partition.even(values.length, team.size());
    byte[][] parts = new byte[team.size()][];
    Arrays.setAll(
        parts, r -> Packed.of(Arrays.copyOfRange(values, slices.first(r), slices.first(r + 1))));
    long[] mine = fold(team.exchange(parts), combine);
    return Packed.longs(Packed.join(allGather(team, Packed.of(mine))));
  }

  private static long[] fold(byte[][] parts, LongBinaryOperator combine) {
    long[] total = Packed.longs(parts[0]);
    for (int rank = 1; rank < parts.length; rank++) {
      long[] part = Packed.longs(parts[rank]);
      for (int i = 0; i < total.length; i++) {
        total[i] = combine.applyAsLong(total[i], part[i]);
      }
    }
    return total;
  }

  /** Every rank's message, by rank. */
  public static byte[][] allGather(Team team, byte[] message) {
    byte[][] toEach = new byte[team.size()][];
    Arrays.fill(toEach, message);
    return team.exchange(toEach);
  }

  /** Every rank's values, joined in rank order. */
  public static int[] allGather(Team team, int[] values) {
    return team.size() == 1 ? values : Packed.ints(Packed.join(allGather(team, Packed.of(values))));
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
    byte[][] toEach = new byte[team.size()][];
    Arrays.fill(toEach, NOTHING);
    toEach[0] = message;
    return team.exchange(toEach);
  }

  /** At rank 0, every rank's values joined in rank order; elsewhere, nothing. */
  public static int[] gather(Team team, int[] values) {
    return team.size() == 1 ? values : Packed.ints(Packed.join(gather(team, Packed.of(values))));
  }

  /** At rank 0, every rank's values joined in rank order; elsewhere, nothing. */
  public static double[] gather(Team team, double[] values) {
    return team.size() == 1 ? values : Packed.doubles(Packed.join(gather(team, Packed.of(values))));
  }

  /** Rank 0's message. The other ranks' arguments are ignored. */
  public static byte[] broadcast(Team team, byte[] message) {
    return allGather(team, team.rank() == 0 ? message : NOTHING)[0];
  }

  /** Rank 0's values. The other ranks' arguments are ignored. */
  public static int[] broadcast(Team team, int[] values) {
    return team.size() == 1 ? values : Packed.ints(broadcast(team, Packed.of(values)));
  }

  /** Rank 0's values. The other ranks' arguments are ignored. */
  public static double[] broadcast(Team team, double[] values) {
    return team.size() == 1 ? values : Packed.doubles(broadcast(team, Packed.of(values)));
  }

  /** This rank's range of rank 0's values. The other ranks' values are ignored. */
  public static int[] scatter(Team team, Partition partition, int[] values) {
    if (team.size() == 1) {
      return values;
    }
    int[][] parts = new int[team.size()][0];
    if (team.rank() == 0) {
      Arrays.setAll(
          parts, r -> Arrays.copyOfRange(values, partition.first(r), partition.first(r + 1)));
    }
    return exchange(team, parts)[0];
  }

  public static int[][] exchange(Team team, int[][] toEachRank) {
    return exchange(team, toEachRank, Packed::of, Packed::ints);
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
