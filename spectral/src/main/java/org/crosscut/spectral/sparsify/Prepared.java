package org.crosscut.spectral.sparsify;

import java.util.List;
import java.util.function.Consumer;
import org.crosscut.base.Hashing;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.draw.EarlyDraw;
import org.crosscut.spectral.sparsify.draw.LocalRates;
import org.crosscut.spectral.sparsify.resistance.CrossBankBound;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Sweep;
import org.jspecify.annotations.Nullable;

/**
 * A share with its resistances.
 *
 * @param hasEarlyPairs whether those of an {@link EarlyDraw} have been given out
 */
public record Prepared(
    Graph share,
    byte[] ghostBank,
    int banks,
    LocalRates localRates,
    Resistances resistances,
    Budget budget,
    boolean hasEarlyPairs,
    long seed) {
  /** As {@link Sparsifier#prepare}. */
  static Prepared of(
      Graph share,
      byte[] ghostBank,
      int banks,
      Budget budget,
      long seed,
      @Nullable Consumer<List<EdgeList>> early) {
    Locality locality = new Locality(share);
    LocalRates rates = new LocalRates(share, locality, ghostBank, budget);
    long seedOfDraws = Hashing.mix(seed, 1);
    if (early != null) {
      early.accept(EarlyDraw.pairs(share, rates, seedOfDraws));
    }
    Resistances resistances = Resistances.estimate(share, locality, Hashing.mix(seed, 0));
    return new Prepared(
        share, ghostBank, banks, rates, resistances, budget, early != null, seedOfDraws);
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

  /** Does the part of a sample that needs no peer's classes. Collective. */
  public Sampling begin() {
    return new Sampling(this);
  }
}
