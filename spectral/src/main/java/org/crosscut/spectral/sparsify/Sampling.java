package org.crosscut.spectral.sparsify;

import java.util.List;
import java.util.function.Consumer;
import org.crosscut.base.Hashing;
import org.crosscut.base.Refusal;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.draw.Draw;
import org.crosscut.spectral.sparsify.draw.EdgeRates;
import org.crosscut.spectral.sparsify.draw.KeptWeights;
import org.crosscut.spectral.sparsify.measure.Comparison;
import org.crosscut.spectral.sparsify.measure.Measurement;
import org.crosscut.spectral.sparsify.resistance.CrossBankBound;
import org.crosscut.spectral.sparsify.resistance.Remoteness;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A sample whose inner edges are drawn, and which waits for the peers' classes. It is used once.
 */
public final class Sampling {
  private static final int MAX_REPAIRS = 30;

  private final Prepared prepared;
  private final Remoteness remoteness;
  private final EdgeRates rates;
  private final KeptWeights kept;
  private final Draw draw;

  /** Collective. */
  Sampling(Prepared prepared) {
    Graph share = prepared.share();
    Resistances resistances = prepared.resistances();
    Budget budget = prepared.budget();
    this.prepared = prepared;
    this.remoteness = Remoteness.of(share, resistances, budget);
    this.rates = EdgeRates.of(share, resistances, prepared.localRates(), budget);
    this.kept = new KeptWeights(share, resistances, rates, budget);
    this.draw = new Draw(share, resistances, rates, kept, prepared.seed());
    draw.begin(prepared.hasEarlyPairs());
  }

  /**
   * Finishes the sample, measures it, and repairs until the measured error is within the limit.
   * Collective.
   *
   * @param ghostClasses by owned vertex, the class that a ghost's bank sent, or {@link
   *     Sparsifier#NO_CLASS}; the entries of own accounts are ignored
   * @param early is given all further pairs once they are drawn, if there were early pairs. It may
   *     be given some of those again, and some twice
   * @param ahead is given the first sample's edges before they are measured, if they are likely to
   *     pass. A repair only adds to them and changes weights. It is called on all ranks or none
   * @throws Refusal on every rank, if no repair brings the error within the limit
   */
  public Sample finish(
      byte[] ghostClasses, Consumer<List<EdgeList>> early, Consumer<List<EdgeList>> ahead) {
    float[] ground = vouch(ghostClasses);
    double limit = prepared.budget().limit();
    long boundedEdges = draw.finish(limit, early);
    for (int repairs = 0; repairs <= MAX_REPAIRS; repairs++) {
      kept.fitAndRoundInPlace();
      if (repairs == 0 && remoteness.isLargeAndPlain()) {
        ahead.accept(kept.edges());
      }
      Comparison comparison = Comparison.of(prepared.share(), kept.byEntry(), ground);
      long seed = Hashing.mix(prepared.seed(), -1, repairs);
      Measurement measurement =
          new Measurement(comparison, limit, remoteness, prepared.resistances().hierarchy(), seed);
      if (measurement.passed()) {
        return new Sample(kept::edges, measurement.error(), boundedEdges, repairs);
      }
      draw.repair(measurement.raises(repairs), limit, repairs);
    }
    throw new Refusal("a bank could not bring its sparsifier's measured error within epsilon");
  }

  /** Returns what stands, in the measurement, for each ghost's other edges at its own bank. */
  private float[] vouch(byte[] ghostClasses) {
    Graph share = prepared.share();
    CrossBankBound bound =
        CrossBankBound.of(
            share,
            prepared.ghostBank(),
            prepared.banks(),
            prepared.resistances(),
            ghostClasses,
            prepared.budget());
    rates.vouchInPlace(bound);
    float[] ground = new float[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            ground[v] = 1 / bound.vouched(v);
          }
        });
    return ground;
  }
}
