package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Sample;

/**
 * The accounts, volume and cut of each of the k clusters. Version 1 on the wire:
 *
 * <pre>
 * Totals = version:u8 k:varint (accounts:bf16 volume:bf16 cut:bf16){k}
 * </pre>
 *
 * <p>A {@code bf16} is the upper half of a float, high byte first: rounded by up to 0.4%.
 */
public final class ClusterTotals {
  static final int ACCOUNTS = 0;
  static final int VOLUME = 1;
  static final int CUT = 2;
  static final int FIELDS = 3;
  private static final int VERSION = 1;

  /** {@link #FIELDS} numbers a cluster. */
  private final double[] values;

  private ClusterTotals(double[] values) {
    this.values = values;
  }

  /**
   * Collective. Vertices whose label is not below k are left out.
   *
   * @param label by slot
   */
  public static ClusterTotals measure(Graph graph, int[] label, int k) {
    return measure(graph, label, k, new double[k]);
  }

  /** The same from a {@link Sample} of the rows. The accounts are exact. */
  public static ClusterTotals estimate(Graph graph, int[] label, int k) {
    return estimate(graph, label, k, Sample.of(graph, label, k));
  }

  /** The same from far fewer. */
  static ClusterTotals guess(Graph graph, int[] label, int k) {
    return estimate(graph, label, k, Sample.small(graph, label, k));
  }

  private static ClusterTotals estimate(Graph graph, int[] label, int k, Sample sample) {
    double[] own = ofRows(graph, sample.rows(), label, k);
    double[] scaled = new double[FIELDS * k];
    Arrays.setAll(scaled, i -> own[i] * sample.scale()[i / FIELDS]);
    double[] all = Collectives.sum(graph.team(), scaled);
    IntStream.range(0, k).forEach(c -> all[FIELDS * c + ACCOUNTS] = sample.size()[c]);
    return new ClusterTotals(all);
  }

  /** The sum of each rank's {@link #FIELDS} numbers a cluster. Collective. */
  static ClusterTotals ofRanks(Graph graph, double[] own) {
    return new ClusterTotals(Collectives.sum(graph.team(), own));
  }

  private static double[] ofAllRows(Graph graph, int[] label, int k) {
    return graph.sumRows(
        (FIELDS + 1) * k, (rows, from, to, sums) -> add(rows, from, to, label, sums));
  }

  /** This rank's sums of the marked rows. */
  private static double[] ofRows(Graph graph, long[] marks, int[] label, int k) {
    Neighbours.Summand some =
        (rows, sums) -> {
          int[] ofRow = Arrays.copyOf(rows.vertices(), rows.count());
          add(
              Neighbours.lookUpInPlace(ofRow, ofRow.length, label),
              rows.start(),
              rows.lookUp(label),
              rows.weight(),
              sums);
        };
    return Neighbours.sums(graph, marks, (FIELDS + 1) * k, some);
  }

  /**
   * As {@link #measure}, and the pass also tells more.
   *
   * @param staying gets for each cluster the sum of the shares of their money that its accounts
   *     keep in it
   */
  static ClusterTotals measure(Graph graph, int[] label, int k, double[] staying) {
    double[] all = Collectives.sum(graph.team(), ofAllRows(graph, label, k));
    System.arraycopy(all, FIELDS * k, staying, 0, k);
    return new ClusterTotals(Arrays.copyOf(all, FIELDS * k));
  }

  private static void add(Rows rows, int from, int to, int[] label, double[] sums) {
    int[] other = Neighbours.lookUpInPlace(rows.target(), rows.size(), label);
    add(Arrays.copyOfRange(label, from, to), rows.start(), other, rows.weight(), sums);
  }

  private static void add(int[] ofRow, int[] start, int[] other, float[] weight, double[] sums) {
    int k = sums.length / (FIELDS + 1);
    Hoist.arrays(start, other, weight);
    for (int i = 0; i < ofRow.length; i++) {
      int own = ofRow[i];
      if (own >= 0 && own < k) {
        double volume = 0;
        double cut = 0;
        for (int e = start[i], last = start[i + 1]; e < last; e++) {
          volume += weight[e];
          cut += weight[e] - ifSame(own, other[e], weight[e]);
        }
        addRow(own, volume, cut, sums);
        sums[FIELDS * k + own] += volume > 0 ? 1 - cut / volume : 0;
      }
    }
  }

  static void addRow(int own, double volume, double cut, double[] sums) {
    sums[FIELDS * own + ACCOUNTS]++;
    sums[FIELDS * own + VOLUME] += volume;
    sums[FIELDS * own + CUT] += cut;
  }

  /** The weight if the labels are equal and else zero, without a branch that would be a guess. */
  public static float ifSame(int label, int other, float weight) {
    int differ = label ^ other;
    return Float.intBitsToFloat(Float.floatToRawIntBits(weight) & ~((differ | -differ) >> 31));
  }

  public int k() {
    return values.length / FIELDS;
  }

  public double accounts(int cluster) {
    return values[FIELDS * cluster + ACCOUNTS];
  }

  public double allAccounts() {
    return IntStream.range(0, k()).mapToDouble(this::accounts).sum();
  }

  public double volume(int cluster) {
    return values[FIELDS * cluster + VOLUME];
  }

  public double cut(int cluster) {
    return values[FIELDS * cluster + CUT];
  }

  /** These totals after a change, given as {@link #FIELDS} numbers a cluster. */
  ClusterTotals plus(double[] change) {
    double[] sum = new double[values.length];
    Arrays.setAll(sum, i -> Math.max(0, values[i] + change[i]));
    return new ClusterTotals(sum);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeByte(VERSION).writeVarInt(k());
    for (double value : values) {
      int rounded = Float.floatToRawIntBits((float) value) + 0x8000;
      out.writeByte(rounded >>> 24).writeByte(rounded >>> 16 & 0xff);
    }
    return out.toArray();
  }

  /** Throws {@link FormatException} unless the bytes are exactly one encoding. */
  public static ClusterTotals decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int version = in.readByte();
    if (version != VERSION) {
      throw new FormatException("cluster totals of version " + version + ", expected " + VERSION);
    }
    int k = in.readVarInt();
    if (in.remaining() != 2L * FIELDS * k) {
      throw new FormatException(in.remaining() + " bytes of totals for " + k + " clusters");
    }
    double[] values = new double[FIELDS * k];
    Arrays.setAll(values, _ -> Float.intBitsToFloat(in.readByte() << 24 | in.readByte() << 16));
    return new ClusterTotals(values);
  }
}
