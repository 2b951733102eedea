package org.crosscut.spectral.search;

import org.crosscut.spectral.tuning.Tuning;

/**
 * What a {@link Search} looks for.
 *
 * @param k the most clusters
 * @param noiseRetention what the best halves of a random graph with such votes would keep
 */
public record Goal(int k, double noiseRetention, Cut cut, Tuning tuning) {
  /**
   * Parisi's constant: a random graph's best bisection keeps this share of its spectral edge
   * (Dembo, Montanari and Sen, 2017).
   */
  public static final double BISECTION_SHARE = 0.763;

  /** How readily a cluster is halved. */
  public enum Cut {
    /** If the halves keep 79% of its retention, which those of a true community never do. */
    WHOLE,
    /**
     * It must cut through communities or keep close ones apart, so size counts far more than
     * retention.
     */
    PIECES,
    /**
     * The same where any cut will do, so that only the money counts. The {@link Search} holds such
     * pieces against those by {@link #PIECES}.
     */
    SPARE
  }

  /** The edges for each account in a random graph with equal weights and this noise. */
  double noiseEdges() {
    double spectralEdge = noiseRetention / BISECTION_SHARE;
    return 2 / (spectralEdge * spectralEdge);
  }

  boolean pieces() {
    return cut != Cut.WHOLE;
  }

  /** Of a cluster's retention; the rest is by votes. */
  double moneyShare() {
    return cut == Cut.SPARE ? 1 : tuning.moneyShare();
  }
}
