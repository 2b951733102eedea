package org.crosscut.spectral.sparsify;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.spectral.components.Components;

/**
 * One systematic sample of a share's edges.
 *
 * <p>An edge lighter than its <em>quantum</em>, the inverse of its rate, is either dropped or
 * raised to the quantum, so that its expected weight is right. One end decides, walking its row
 * from a random offset and keeping an edge each time that the probabilities pass a whole number.
 * That end's count is therefore right to within one. It is the end that can least afford an error:
 * the ghost, or else the one with the higher resistance.
 *
 * <p>The other end is left to chance, and among millions some lose most of their edges. A second
 * walk tops those up, and reconnects what has come apart.
 */
final class Draw {
  /** A vertex is topped up to half of this shortfall, as a part of the limit on its error. */
  private static final double SHORTFALL_IN_LIMITS = 0.33;

  /** An edge far above its quantum gets this part of its weight for one, so that none is zero. */
  private static final float LEAST_QUANTUM = 0x1p-20f;

  private final Graph share;
  private final Resistances resistances;
  private final EdgeRates rates;
  private final KeptWeights kept;
  private final float[] quantum;
  private final long seed;
  private final LongAdder bounded = new LongAdder();

  Draw(Graph share, Resistances resistances, EdgeRates rates, KeptWeights kept, long seed) {
    this.share = share;
    this.resistances = resistances;
    this.rates = rates;
    this.kept = kept;
    this.quantum = kept.byEntry();
    this.seed = seed;
  }

  /**
   * Samples at the present rates into the kept weights. The offsets are the same each time, so
   * raising some rates changes little elsewhere. Collective.
   *
   * @param limit the error that the sample is meant to stay within
   * @return the number of pairs that were sampled by the cross-bank bound
   */
  long sample(double limit) {
    bounded.reset();
    Twins.copyInPlace(share, quantum, Sweep.map(share, this::decide), _ -> {});
    kept.tallyAll();
    add(Sweep.map(share, (from, to) -> topUp(from, to, SHORTFALL_IN_LIMITS * limit)));
    int[] component = Components.of(share.withWeights(quantum));
    add(Sweep.map(share, (from, to) -> reconnect(from, to, component)));
    return Collectives.sum(share.team(), bounded.sum());
  }

  private void add(List<EdgeList> chosen) {
    boolean[] touched = new boolean[share.owned()];
    Twins.copyInPlace(share, quantum, chosen, v -> touched[v] = true);
    kept.tally(touched);
  }

  private EdgeList decide(int from, int to) {
    EdgeList raised = new EdgeList(to - from);
    long boundedHere = 0;
    for (int v = from; v < to; v++) {
      decide(v, raised);
      boundedHere += rates.isVouchedFor(v) ? boundedPairs(v) : 0;
    }
    bounded.add(boundedHere);
    return raised;
  }

  /** Both ends see for themselves which edges are kept whole, so only raised ones are listed. */
  private void decide(int v, EdgeList raised) {
    int[] target = share.target();
    float[] weight = share.weight();
    double position = Hashing.unit(Hashing.mix(seed, share.globalId(v), 0));
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int u = target[e];
      float rate = rates.rate(v, u, e);
      float probability = weight[e] * rate;
      int light = Magnitudes.oneIfBelow(probability, 1);
      float least = LEAST_QUANTUM * weight[e] + Float.MIN_VALUE;
      quantum[e] = Magnitudes.times(1 - light, Magnitudes.max(1 / rate, least));
      position += Magnitudes.times(light & rates.oneIfFrailer(v, u), probability);
      if (position >= 1) {
        position -= 1;
        raised.add(v, e, 1 / rate);
      }
    }
  }

  private int boundedPairs(int ghost) {
    int pairs = 0;
    for (int e = share.start()[ghost]; e < share.start()[ghost + 1]; e++) {
      pairs += quantum[e] == 0 && rates.restsOnPeer(ghost, share.target()[e], e) ? 1 : 0;
    }
    return pairs;
  }

  private EdgeList topUp(int from, int to, double shortfall) {
    EdgeList added = new EdgeList();
    for (int v = from; v < to; v++) {
      double tolerated = shortfall / resistances.local()[v];
      if (!rates.isVouchedFor(v) && kept.missing(v) > tolerated) {
        topUp(v, kept.missing(v) - tolerated / 2, added);
      }
    }
    return added;
  }

  /** Keeps more of the edges that the neighbours dropped, so no two ends add the same one. */
  private void topUp(int v, double wanted, EdgeList added) {
    double available = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      available += mayAdd(v, e) ? share.weight()[e] : 0;
    }
    double part = Math.min(1, wanted / available);
    double position = Hashing.unit(Hashing.mix(seed, share.globalId(v), 1));
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      if (mayAdd(v, e)) {
        float rate = rates.rate(v, share.target()[e], e);
        position += part * share.weight()[e] * rate;
        if (position >= 1) {
          position -= 1;
          added.add(v, e, 1 / rate);
        }
      }
    }
  }

  private boolean mayAdd(int v, int e) {
    return quantum[e] == 0 && rates.oneIfFrailer(v, share.target()[e]) == 0;
  }

  /** Restores the edges of the spanning forest between components that the sample has parted. */
  private EdgeList reconnect(int from, int to, int[] component) {
    EdgeList restored = new EdgeList();
    Forest forest = resistances.forest();
    for (int v = from, e = forest.next(share.start()[from]); e < share.start()[to]; ) {
      while (share.start()[v + 1] <= e) {
        v++;
      }
      int u = share.target()[e];
      if (quantum[e] == 0 && component[u] != component[v] && !mayFallOff(v, u, e)) {
        restored.add(v, e, share.weight()[e]);
      }
      e = forest.next(e + 1);
    }
    return restored;
  }

  /** A ghost that joins nothing in the forest stays connected through its own bank's bulk. */
  private boolean mayFallOff(int v, int u, int e) {
    return resistances.forest().isTip(v) && rates.restsOnPeer(v, u, e);
  }
}
