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
    this.rates = EdgeRates.of(share, resistances, prepared.ghostBank(), budget);
    this.kept = new KeptWeights(share, resistances, rates, budget);
    this.draw = new Draw(share, resistances, rates, kept, prepared.seed());
    draw.begin();
  }

  /**
   * Finishes the sample, measures it, and repairs until the measured error is within the limit.
   * Collective.
   *
   * @param ghostClasses by owned vertex, the class that a ghost's bank sent, or {@link
   *     Sparsifier#NO_CLASS}; the entries of own accounts are ignored
   * @param ahead is given the first sample's edges before they are measured, if they are likely to
   *     pass. Unless there is a repair, they are the result's. It is called on all ranks or none
   * @throws Refusal on every rank, if no repair brings the error within the limit
   */
  public Sample finish(byte[] ghostClasses, Consumer<List<EdgeList>> ahead) {
    Graph share = prepared.share();
    Budget budget = prepared.budget();
    CrossBankBound bound =
        CrossBankBound.of(
            share,
            prepared.ghostBank(),
            prepared.banks(),
            prepared.resistances(),
            ghostClasses,
            budget);
    rates.vouchInPlace(bound);
    // For the measurement, a ghost's class stands for the rest of its edges, at its own bank.
    float[] ground = new float[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            ground[v] = 1 / bound.vouched(v);
          }
        });
    for (int repairs = 0; repairs <= MAX_REPAIRS; repairs++) {
      long boundedEdges = draw.finish(budget.limit());
      List<EdgeList> edges = kept.fitAndRoundInPlace();
      if (repairs == 0 && remoteness.isLargeAndPlain()) {
        ahead.accept(edges);
      }
      Comparison comparison = Comparison.of(share, kept.byEntry(), ground);
      long seed = Hashing.mix(prepared.seed(), -1, repairs);
      Measurement measurement =
          new Measurement(
              comparison, budget.limit(), remoteness, prepared.resistances().hierarchy(), seed);
      if (measurement.passed()) {
        return new Sample(edges, measurement.error(), boundedEdges, repairs);
      }
      rates.raiseInPlace(measurement.raises(repairs));
      draw.begin();
    }
    throw new Refusal("a bank could not bring its sparsifier's measured error within epsilon");
  }
}
