package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.resistance.CrossBankBound;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Sweep;

/** A share with its resistances. It never changes, so a later attempt can sample it again. */
public record Prepared(
    Graph share, byte[] ghostBank, int banks, Resistances resistances, Budget budget, long seed) {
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
