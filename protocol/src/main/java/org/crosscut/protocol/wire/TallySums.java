package org.crosscut.protocol.wire;

import org.crosscut.base.codec.WeightCode;

/**
 * A bank's answer to a {@link Watchlist}: for each tally three sums of its raw edges and one of
 * payments with non-members, and the volume outside them. An instance adds up the answers, by
 * group.
 *
 * <pre>
 * Sums = Envelope("tally-sums", 3, Symbols((withinBank acrossBanks cut nonMembers){tallies} outside))
 * </pre>
 *
 * <p>Each is an amount on {@link LogScale#SUMS}.
 */
public final class TallySums {
  public static final String TOPIC = "tally-sums";

  /** Edges between two of the bank's own members. */
  public static final int WITHIN_BANK = 0;

  /** Edges from one of its members to another bank's. */
  public static final int ACROSS_BANKS = 1;

  /** Edges with exactly one end in the tally. */
  public static final int CUT = 2;

  /**
   * What its members at the bank paid to non-members and received from them. These are no edges.
   */
  public static final int NON_MEMBERS = 3;

  public static final int FIELDS = 4;

  private static final int VERSION = 3;

  /** Of a sum of several edges. */
  private static final double ERROR = StrictMath.pow(2, 0.5 / LogScale.SUMS.stepsAnOctave()) - 1;

  private final double[] sums;

  /** By how much rounding may have moved each of {@link #sums}. */
  private final double[] errors;

  private double volumeOutside;

  /** All banks' sums for so many groups, at zero. */
  public TallySums(int groups) {
    this.sums = new double[FIELDS * groups];
    this.errors = new double[sums.length];
  }

  /**
   * Both arrays have {@link #FIELDS} numbers for each tally. A sum of one edge is that edge's
   * weight, so it is rounded as coarsely as the sparsifier's weights are.
   *
   * @param outside the volume that the bank's edges give to vertices in no tally
   */
  public static byte[] encode(double[] sums, double[] edgesSummed, double outside) {
    SymbolWriter out = new SymbolWriter();
    for (int i = 0; i < sums.length; i++) {
      double sum = edgesSummed[i] == 1 ? WeightCode.round((float) sums[i]) : sums[i];
      LogScale.SUMS.put(out, 2 * (i % FIELDS), sum);
    }
    LogScale.SUMS.put(out, 2 * FIELDS, outside);
    return out.seal(TOPIC, VERSION);
  }

  /** Adds one bank's answer. */
  public void add(byte[] bytes, int[] groupOfTally) {
    SymbolReader in = SymbolReader.open(TOPIC, VERSION, bytes);
    for (int group : groupOfTally) {
      for (int field = 0; field < FIELDS; field++) {
        double sum = LogScale.SUMS.get(in, 2 * field);
        sums[FIELDS * group + field] += sum;
        errors[FIELDS * group + field] += sum * (mayBeOneEdge(sum) ? WeightCode.MAX_ERROR : ERROR);
      }
    }
    volumeOutside += LogScale.SUMS.get(in, 2 * FIELDS);
    in.expectEnd();
  }

  private static boolean mayBeOneEdge(double sum) {
    return (float) sum > 0 && LogScale.SUMS.round(WeightCode.round((float) sum)) == sum;
  }

  public double acrossBanks(int group) {
    return sums[FIELDS * group + ACROSS_BANKS];
  }

  public double inside(int group) {
    return acrossBanks(group) + sums[FIELDS * group + WITHIN_BANK];
  }

  public double cut(int group) {
    return sums[FIELDS * group + CUT];
  }

  public double volume(int group) {
    return 2 * inside(group) + cut(group);
  }

  /** The least that {@link #inside} can have been before the banks rounded it. */
  public double leastInside(int group) {
    return inside(group)
        - errors[FIELDS * group + ACROSS_BANKS]
        - errors[FIELDS * group + WITHIN_BANK];
  }

  public double nonMembers(int group) {
    return sums[FIELDS * group + NON_MEMBERS];
  }

  /** The most that {@link #cut} and {@link #nonMembers} together can have been. */
  public double mostLeak(int group) {
    return cut(group)
        + errors[FIELDS * group + CUT]
        + nonMembers(group)
        + errors[FIELDS * group + NON_MEMBERS];
  }

  /**
   * The lesser of the group's volume and all other vertices'. That is summed apart: the total less
   * a group that holds nearly all of it would be rounding noise.
   */
  public double smallerSide(int group) {
    double own = volume(group);
    double rest = volumeOutside;
    for (int other = 0; other < sums.length / FIELDS && rest < own; other++) {
      rest += other == group ? 0 : volume(other);
    }
    return Math.min(own, rest);
  }
}
