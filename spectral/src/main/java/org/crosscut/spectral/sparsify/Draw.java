package org.crosscut.spectral.sparsify;

import java.util.concurrent.atomic.LongAdder;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;

/**
 * One systematic sample of a share's edges.
 *
 * <p>An edge lighter than its <em>quantum</em>, the inverse of its rate, is either dropped or
 * raised to the quantum, so that its expected weight is right. One end decides, walking its row
 * from a random offset and keeping an edge each time that the probabilities pass a whole number.
 * That end's count is therefore right to within one. It is the end that can least afford an error:
 * the ghost, or else the one with the higher resistance.
 */
final class Draw {
  /** A class overstates a ghost's resistance: it is rounded up, and split among the payers. */
  private static final float CLASS_TO_LOCAL = 0.5f;

  /** Raced: 1 uses the textbook sum of the two resistances instead of their geometric mean. */
  private static final int ARITHMETIC = 0;

  /** Raced: below 1, a raised inner edge falls short of its quantum, trading variance for bias. */
  private static final float SHRINK = 1f;

  private final Graph share;
  private final int firstGhost;
  private final Resistances resistances;
  private final CrossBankBound bound;
  private final Rates rates;
  private final float[] caution;
  private final float[] kept;
  private final float[] mobility;
  private final LongAdder bounded = new LongAdder();

  /** The caution of a slot multiplies the rates of its edges, and may change between samples. */
  Draw(
      Graph share,
      int firstGhost,
      Resistances resistances,
      CrossBankBound bound,
      Rates rates,
      float[] caution) {
    this.share = share;
    this.firstGhost = firstGhost;
    this.resistances = resistances;
    this.bound = bound;
    this.rates = rates;
    this.caution = caution;
    this.kept = new float[share.entries()];
    this.mobility = new float[share.entries()];
  }

  /** Samples again, and overwrites both arrays. The same seed changes little else. Collective. */
  void sample(long seed) {
    bounded.reset();
    Graph chosen =
        Graph.build(
            share.team(),
            share.partition(),
            Sweep.edges(share, (edges, v) -> decide(v, seed, edges)));
    Sweep.rows(share, v -> spread(v, chosen));
  }

  /** By entry, the sampled weight; zero for a dropped edge. */
  float[] kept() {
    return kept;
  }

  /** By entry, the weight that fitting may move at little cost; zero for a dropped edge. */
  float[] mobility() {
    return mobility;
  }

  /** Collective. */
  long boundedEdges() {
    return Collectives.sum(share.team(), bounded.sum());
  }

  private void decide(int v, long seed, EdgeList chosen) {
    int[] target = share.target();
    float[] weight = share.weight();
    int id = share.globalId(v);
    // The forest keeps the share connected. A leaf of it that a peer vouches for may fall off.
    boolean mayFallOff = bound.vouched()[v] < Float.POSITIVE_INFINITY && forestDegree(v) == 1;
    double position = Hashing.unit(Hashing.mix(seed, id));
    int boundedHere = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int u = target[e];
      if (!decides(v, u)) {
        continue;
      }
      float within = rateWithin(v, u, e);
      float across = id >= firstGhost ? rateAcross(u, v) : Float.POSITIVE_INFINITY;
      double probability = (double) weight[e] * Math.min(within, across) * caution(v, u);
      boolean needed =
          resistances.state()[e] == WeakCuts.FOREST && !(mayFallOff && across < within);
      if (needed || !(probability < 1)) {
        chosen.add(id, share.globalId(u), weight[e]);
        continue;
      }
      boundedHere += across < within ? 1 : 0;
      position += probability;
      if (position >= 1) {
        position -= 1;
        chosen.add(
            id,
            share.globalId(u),
            (float)
                (weight[e]
                    / probability
                    * (id >= firstGhost ? 1 : SHRINK + (1 - SHRINK) * probability)));
      }
    }
    if (boundedHere > 0) {
      bounded.add(boundedHere);
    }
  }

  private boolean decides(int v, int u) {
    int id = share.globalId(v);
    int other = share.globalId(u);
    float[] local = resistances.local();
    return Math.max(id, other) >= firstGhost || local[v] == local[u]
        ? id > other
        : local[v] > local[u];
  }

  private int forestDegree(int v) {
    int degree = 0;
    for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
      degree += resistances.state()[e] == WeakCuts.FOREST ? 1 : 0;
    }
    return degree;
  }

  private float caution(int v, int u) {
    return Math.max(caution[v], caution[u]);
  }

  /** The rate that the share justifies by itself. */
  private float rateWithin(int v, int u, int e) {
    float[] local = resistances.local();
    return Math.max(localRate(local[v], local[u]), rates.slow() * resistances.slow()[e]);
  }

  /** The rate that the route through both banks' bulks justifies. */
  private float rateAcross(int payer, int ghost) {
    float vouched = bound.vouched()[ghost];
    float ends = localRate(resistances.local()[payer], CLASS_TO_LOCAL * vouched);
    float middle =
        Math.max(rates.slow() * resistances.toBulk()[payer], bound.crossingRate()[ghost]);
    return Math.max(Math.max(ends, middle), rates.ghost() * vouched);
  }

  private float localRate(float a, float b) {
    float mean = ARITHMETIC == 1 ? (a + b) / 2 : (float) Math.sqrt((double) a * b);
    return Math.max(rates.paired() * mean, rates.single() * Math.max(a, b));
  }

  /** Copies a row of the chosen edges onto the share's entries. Both are in global order. */
  private void spread(int v, Graph chosen) {
    int[] target = share.target();
    int next = chosen.start()[v];
    int last = chosen.start()[v + 1];
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int u = target[e];
      if (next < last && chosen.globalId(chosen.target()[next]) == share.globalId(u)) {
        kept[e] = chosen.weight()[next++];
        // The rate within the share pins the edges of ghosts, whose errors the peers add to.
        float quantum = 1 / (rateWithin(v, u, e) * caution(v, u));
        mobility[e] = Math.min(kept[e], quantum);
      } else {
        kept[e] = 0;
        mobility[e] = 0;
      }
    }
  }
}
