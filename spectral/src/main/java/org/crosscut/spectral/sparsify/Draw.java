package org.crosscut.spectral.sparsify;

import java.util.Arrays;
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

  private final Graph share;
  private final int firstGhost;
  private final Resistances resistances;
  private final EdgeRates rates;
  private final KeptWeights kept;
  private final long seed;
  private final LongAdder bounded = new LongAdder();

  Draw(
      Graph share,
      int firstGhost,
      Resistances resistances,
      EdgeRates rates,
      KeptWeights kept,
      long seed) {
    this.share = share;
    this.firstGhost = firstGhost;
    this.resistances = resistances;
    this.rates = rates;
    this.kept = kept;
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
    Graph drawn =
        bothWays(Sweep.edges(share, KeptWeights.EDGES_A_ROW, rates::prefetch, this::decide));
    kept.replace(drawn, rates);
    int[] component = Arrays.copyOf(Components.of(drawn), share.slots());
    share.refresh(component);
    List<EdgeList> added =
        Sweep.edges(
            share,
            0,
            Sweep.NO_PREFETCH,
            (edges, v) -> {
              topUp(edges, v, SHORTFALL_IN_LIMITS * limit);
              reconnect(edges, v, component);
            });
    kept.add(bothWays(added), rates);
    return Collectives.sum(share.team(), bounded.sum());
  }

  private Graph bothWays(List<EdgeList> chosen) {
    return Graph.build(share.team(), share.partition(), chosen);
  }

  private void decide(EdgeList chosen, int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    int id = share.globalId(v);
    double position = Hashing.unit(Hashing.mix(seed, id, 0));
    int boundedHere = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int u = target[e];
      if (!decides(v, u)) {
        continue;
      }
      float rate = rates.rate(v, u, e);
      double probability = (double) weight[e] * rate;
      if (!(probability < 1)) {
        chosen.add(id, share.globalId(u), weight[e]);
        continue;
      }
      boundedHere += rates.restsOnPeer(v, u, e) ? 1 : 0;
      position += probability;
      if (position >= 1) {
        position -= 1;
        chosen.add(id, share.globalId(u), 1 / rate);
      }
    }
    if (boundedHere > 0) {
      bounded.add(boundedHere);
    }
  }

  /** Keeps more of the edges that the neighbours dropped, so no two ends add the same one. */
  private void topUp(EdgeList chosen, int v, double shortfall) {
    double tolerated = shortfall / resistances.local()[v];
    if (kept.missing()[v] <= tolerated) {
      return;
    }
    double available = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      available += mayAdd(v, e) ? share.weight()[e] : 0;
    }
    double part = Math.min(1, (kept.missing()[v] - tolerated / 2) / available);
    double position = Hashing.unit(Hashing.mix(seed, share.globalId(v), 1));
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      if (mayAdd(v, e)) {
        int u = share.target()[e];
        float quantum = 1 / rates.rate(v, u, e);
        position += part * share.weight()[e] / quantum;
        if (position >= 1) {
          position -= 1;
          chosen.add(share.globalId(v), share.globalId(u), quantum);
        }
      }
    }
  }

  /** Restores the edges of the spanning forest between components that the sample has parted. */
  private void reconnect(EdgeList chosen, int v, int[] component) {
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int u = share.target()[e];
      if (inForest(e) && component[u] != component[v] && decides(v, u) && !mayFallOff(v, u, e)) {
        chosen.add(share.globalId(v), share.globalId(u), share.weight()[e]);
      }
    }
  }

  /** A ghost that joins nothing in the forest stays connected through its own bank's bulk. */
  private boolean mayFallOff(int v, int u, int e) {
    return rates.restsOnPeer(v, u, e) && forestDegree(v) == 1;
  }

  private boolean mayAdd(int v, int e) {
    return kept.weight()[e] == 0 && !inForest(e) && !decides(v, share.target()[e]);
  }

  private boolean decides(int v, int u) {
    int id = share.globalId(v);
    int other = share.globalId(u);
    if (Math.max(id, other) >= firstGhost || rates.root(v) == rates.root(u)) {
      return id > other;
    }
    return rates.root(v) > rates.root(u);
  }

  private boolean inForest(int e) {
    return resistances.state()[e] == WeakCuts.FOREST;
  }

  private int forestDegree(int v) {
    int degree = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      degree += inForest(e) ? 1 : 0;
    }
    return degree;
  }
}
