package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Refusal;

/** A share with its resistances. It never changes, so a later attempt can sample it again. */
public final class Prepared {
  private static final int MAX_REPAIRS = 30;

  private final Graph share;
  private final byte[] ghostBank;
  private final int banks;
  private final Resistances resistances;
  private final Budget budget;
  private final long seed;

  Prepared(
      Graph share, byte[] ghostBank, int banks, Resistances resistances, Budget budget, long seed) {
    this.share = share;
    this.ghostBank = ghostBank;
    this.banks = banks;
    this.resistances = resistances;
    this.budget = budget;
    this.seed = seed;
  }

  /** The resistance class of each owned vertex, for the peers that pay it. A ghost's is no use. */
  public byte[] classes() {
    byte[] classes = new byte[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            classes[v] =
                CrossBankBound.classOf(resistances.local(v), resistances.toBulk()[v], budget);
          }
        });
    return classes;
  }

  /**
   * Samples, measures, and repairs until the measured error is within the limit. Collective.
   *
   * @param ghostClasses by owned vertex, the class that a ghost's bank sent, or {@link
   *     Sparsifier#NO_CLASS}; the entries of own accounts are ignored
   * @throws Refusal on every rank, if no repair brings the error within the limit
   */
  public Sample sample(byte[] ghostClasses) {
    CrossBankBound bound =
        CrossBankBound.of(share, ghostBank, banks, resistances, ghostClasses, budget);
    // For the measurement, a ghost's class stands for the rest of its edges, at its own bank.
    float[] ground = new float[share.owned()];
    for (int v = 0; v < ground.length; v++) {
      ground[v] = 1 / bound.vouched(v);
    }
    EdgeRates rates = EdgeRates.of(share, resistances, bound, budget);
    KeptWeights kept = new KeptWeights(share, resistances, rates, budget);
    Draw draw = new Draw(share, resistances, rates, kept, seed);
    double remotePart = resistances.remotePart(share, budget);
    for (int repairs = 0; repairs <= MAX_REPAIRS; repairs++) {
      long boundedEdges = draw.sample(budget.limit());
      kept.fitAndRoundInPlace();
      Comparison comparison = Comparison.of(share, kept.byEntry(), ground);
      Measurement measurement =
          new Measurement(comparison, budget.limit(), remotePart, Hashing.mix(seed, -1, repairs));
      if (measurement.passed()) {
        return new Sample(kept.edges(), measurement.error(), boundedEdges, repairs);
      }
      rates.raiseInPlace(measurement.raises(repairs));
    }
    throw new Refusal("a bank could not bring its sparsifier's measured error within epsilon");
  }
}
