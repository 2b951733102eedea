package org.crosscut.spectral.sparsify;

import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.components.Components;

/**
 * One sample of a share's edges.
 *
 * <p>An edge lighter than its <em>quantum</em>, the inverse of its rate, is either dropped or
 * raised to the quantum, so that its expected weight is right. One end decides, by a {@link Walk}
 * along its row, so that end's count is right to within one. It is the end that can least afford an
 * error: the ghost, or else the one with the higher resistance.
 *
 * <p>The other end is left to chance, and among millions some lose most of their edges. A second
 * walk tops those up, and reconnects what has come apart.
 */
final class Draw {
  /** A vertex is topped up to half of this shortfall, as a part of the limit on its error. */
  private static final double SHORTFALL_IN_LIMITS = 0.33;

  /** A whole edge's quantum has this part of its weight added to it, so that none is zero. */
  private static final float LEAST_QUANTUM = 0x1p-20f;

  private final Graph share;
  private final Resistances resistances;
  private final EdgeRates rates;
  private final KeptWeights kept;
  private final float[] quantum;
  private final long seed;

  Draw(Graph share, Resistances resistances, EdgeRates rates, KeptWeights kept, long seed) {
    this.share = share;
    this.resistances = resistances;
    this.rates = rates;
    this.kept = kept;
    this.quantum = kept.byEntry();
    this.seed = seed;
  }

  /**
   * Begins a sample at the present rates with the inner edges, which need no word from a peer. The
   * random draws are the same each time, so raising some rates changes little elsewhere.
   * Collective.
   */
  void begin() {
    Twins.copyInPlace(share, quantum, Sweep.map(share, this::decideInner));
  }

  /**
   * Samples the boundary edges, and mends what chance has done. Collective.
   *
   * @param limit the error that the sample is meant to stay within
   * @return the number of pairs that were sampled by the cross-bank bound
   */
  long finish(double limit) {
    List<EdgeList> boundary = Sweep.map(share, this::decideBoundary);
    double bounded = Parallel.sum(share.owned(), Sweep.GRAIN, this::boundedPairs);
    Twins.copyInPlace(share, quantum, boundary);
    kept.tallyAll();
    add(Sweep.map(share, (from, to) -> topUp(from, to, SHORTFALL_IN_LIMITS * limit)));
    int[] component = Components.of(share.withWeights(quantum));
    add(Sweep.map(share, (from, to) -> reconnect(from, to, component)));
    return Collectives.sum(share.team(), (long) bounded);
  }

  private void add(List<EdgeList> chosen) {
    kept.tally(Twins.copyInPlace(share, quantum, chosen));
  }

  /** Both ends see for themselves which edges stay whole, so only raised ones are listed. */
  private EdgeList decideInner(int from, int to) {
    EdgeList raised = new EdgeList((to - from) / 2);
    float[] rate = new float[Sweep.longestRow(share, from, to)];
    int[] places = new int[rate.length];
    Walk walk = new Walk();
    for (int v = from; v < to; v++) {
      if (!rates.isGhost(v)) {
        rates.ofInnerEdges(v, rate, places);
        decide(v, rate, places, walk, raised);
      }
    }
    return raised;
  }

  /** Lists every kept edge, as the payers have dropped them all. */
  private EdgeList decideBoundary(int from, int to) {
    EdgeList chosen = new EdgeList((to - from) / 2);
    float[] rate = new float[Sweep.longestRow(share, from, to)];
    int[] places = new int[rate.length];
    Walk walk = new Walk();
    for (int v = from; v < to; v++) {
      if (rates.isGhost(v)) {
        rates.ofRow(v, rate, places);
        decide(v, rate, places, walk, chosen);
        for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
          if (quantum[e] > 0) {
            chosen.add(v, e, quantum[e]);
          }
        }
      }
    }
    return chosen;
  }

  /**
   * Keeps the edges that are heavy enough to stay whole, and drops the others. Lists the places in
   * the row of the lighter ones that this end decides, and returns their number.
   */
  private int keepHeavy(int v, float[] rate, int[] places) {
    float[] weight = share.weight();
    int count = 0;
    for (int first = share.start()[v], end = share.start()[v + 1], e = first; e < end; e++) {
      float size = Math.abs(rate[e - first]);
      int light = Magnitudes.oneIfBelow(weight[e] * size, 1);
      quantum[e] =
          Magnitudes.times(1 - light, 1 / size + LEAST_QUANTUM * weight[e] + Float.MIN_VALUE);
      places[count] = e - first;
      count += light & Magnitudes.oneIfPlus(rate[e - first]);
    }
    return count;
  }

  private void decide(int v, float[] rate, int[] places, Walk walk, EdgeList raised) {
    walk.restart(Hashing.mix(seed, share.globalId(v)));
    for (int i = 0, count = keepHeavy(v, rate, places); i < count; i++) {
      int e = share.start()[v] + places[i];
      if (walk.picks(share.weight()[e] * rate[places[i]])) {
        raised.add(v, e, 1 / rate[places[i]]);
      }
    }
  }

  /** To be called while only the edges that stay whole are kept. */
  private double boundedPairs(int from, int to) {
    long pairs = 0;
    for (int v = from; v < to; v++) {
      pairs += rates.isVouchedFor(v) ? boundedPairs(v) : 0;
    }
    return (double) pairs;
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
    float[] rate = new float[Sweep.longestRow(share, from, to)];
    int[] scratch = new int[rate.length];
    Walk walk = new Walk();
    for (int v = from; v < to; v++) {
      double tolerated = shortfall / resistances.local(v);
      if (!rates.isVouchedFor(v) && kept.missing(v) > tolerated) {
        rates.ofRow(v, rate, scratch);
        topUp(v, rate, kept.missing(v) - tolerated / 2, walk, added);
      }
    }
    return added;
  }

  /** Keeps more of the edges that the neighbours dropped, so no two ends add the same one. */
  private void topUp(int v, float[] rate, double wanted, Walk walk, EdgeList added) {
    int first = share.start()[v];
    int length = share.start()[v + 1] - first;
    double available = 0;
    for (int i = 0; i < length; i++) {
      available += addable(first + i, rate[i]);
    }
    double part = Math.min(1, wanted / available);
    walk.restart(Hashing.mix(seed, share.globalId(v), 1));
    for (int i = 0; i < length; i++) {
      float weight = addable(first + i, rate[i]);
      if (weight > 0 && walk.picks(part * weight * -rate[i])) {
        added.add(v, first + i, -1 / rate[i]);
      }
    }
  }

  /** The entry's weight if its far end decided and dropped it, and else zero. */
  private float addable(int e, float rate) {
    int settled = Magnitudes.oneIfPlus(rate) | Magnitudes.oneIfBelow(0, quantum[e]);
    return Magnitudes.times(1 - settled, share.weight()[e]);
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
