package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.WeightCode;

/**
 * A bank's answer to a {@link Watchlist}: three sums of its raw edges for each tally.
 *
 * <pre>
 * Sums = Envelope("tally-sums", 1, Symbols((withinBank acrossBanks cut){tallies}))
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

  public static final int FIELDS = 3;

  private TallySums() {}

  /**
   * Both arrays have {@link #FIELDS} numbers for each tally. A sum of one edge is that edge's
   * weight, so it is rounded as coarsely as the sparsifier's weights are.
   */
  public static byte[] encode(double[] sums, double[] edgesSummed) {
    SymbolWriter out = new SymbolWriter();
    for (int i = 0; i < sums.length; i++) {
      double sum = edgesSummed[i] == 1 ? WeightCode.round((float) sums[i]) : sums[i];
      LogScale.SUMS.put(out, 2 * (i % FIELDS), sum);
    }
    return out.seal(TOPIC, 1);
  }

  public static double[] decode(byte[] bytes, int tallies) {
    SymbolReader in = SymbolReader.open(TOPIC, 1, bytes);
    double[] sums = new double[FIELDS * tallies];
    Arrays.setAll(sums, i -> LogScale.SUMS.get(in, 2 * (i % FIELDS)));
    in.expectEnd();
    return sums;
  }
}
