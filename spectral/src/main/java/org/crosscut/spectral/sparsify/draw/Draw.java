package org.crosscut.spectral.sparsify.draw;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Components;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;
import org.jspecify.annotations.Nullable;

/**
 * One sample of a share's edges, at their {@link Quanta}.
 *
 * <p>One end decides, by a {@link Walk} along its row, so that end's count is right to within one.
 * It is the end that can least afford an error: the ghost, or else the one with the higher
 * resistance. The other end is left to chance, and among millions some lose most of their edges.
 * Another walk tops those up, and a forest reconnects what has come apart.
 *
 * <p>A sample only grows. It has all pairs of an {@link EarlyDraw}, and a {@link Repair} adds more.
 */
public final class Draw {
  /** A vertex is topped up to half of this shortfall, as a part of the limit on its error. */
  private static final double SHORTFALL_IN_LIMITS = 0.33;

  private final Graph share;
  private final Resistances resistances;
  private final EdgeRates rates;
  private final KeptWeights kept;
  private final float[] quantum;
  private final long seed;

  /** The forest's edges that reconnect the sample, at their own weights. */
  private List<EdgeList> bridges = List.of();

  /** After an early draw, the inner edges that it may lack: each a row and one of its entries. */
  private @Nullable List<EdgeList> sinceEarly;

  public Draw(Graph share, Resistances resistances, EdgeRates rates, KeptWeights kept, long seed) {
    this.share = share;
    this.resistances = resistances;
    this.rates = rates;
    this.kept = kept;
    this.quantum = kept.byEntry();
    this.seed = seed;
  }

  /**
   * Begins with the inner edges, which need no word from a peer. Collective.
   *
   * @param afterEarly whether the pairs of an {@link EarlyDraw} with this seed must be kept
   */
  public void begin(boolean afterEarly) {
    List<Decided> runs = Sweep.map(share, (from, to) -> decideInner(from, to, afterEarly));
    List<EdgeList> raised = new ArrayList<>();
    runs.forEach(run -> raised.addAll(List.of(run.chosenEarly, run.chosen)));
    Twins.copyInPlace(share, quantum, raised);
    if (afterEarly) {
      sinceEarly = runs.stream().flatMap(run -> Stream.of(run.madeWhole, run.chosen)).toList();
    }
  }

  /**
   * Samples the boundary edges, and mends what chance has done. Collective.
   *
   * @param limit the error that the sample is meant to stay within
   * @param early after an early draw, is given all pairs that it may lack; some more than once
   * @return the number of pairs that were sampled by the cross-bank bound
   */
  public long finish(double limit, Consumer<List<EdgeList>> early) {
    LongAdder bounded = new LongAdder();
    List<EdgeList> boundary = Sweep.map(share, (from, to) -> decideBoundary(from, to, bounded));
    Twins.copyInPlace(share, quantum, boundary);
    List<EdgeList> toppedUp = topUp(limit, 1);
    int[] component = Components.of(share.withWeights(quantum));
    bridges = resistances.forest().select((v, e) -> reconnects(v, e, component));
    add(bridges);
    if (sinceEarly != null) {
      List<EdgeList> entries =
          Stream.of(sinceEarly, boundary, toppedUp, bridges).flatMap(List::stream).toList();
      sinceEarly = null;
      early.accept(Parallel.map(entries.size(), i -> asPairs(entries.get(i))));
    }
    return Collectives.sum(share.team(), bounded.sum());
  }

  /**
   * Multiplies the rates at each owned vertex, adds the edges that this brings in, and undoes the
   * fit. Collective.
   *
   * @param repairs how many came before
   */
  public void repair(float[] factor, double limit, int repairs) {
    long seedOfRepair = Hashing.mix(seed, -1 - repairs);
    Repair repair = new Repair(share, rates, rates.raiseInPlace(factor), quantum, seedOfRepair);
    Twins.copyInPlace(share, quantum, Sweep.map(share, repair::redo));
    Twins.copyInPlace(share, quantum, bridges);
    topUp(limit, 2 + repairs);
  }

  /** Between slots, and each of weight one. */
  private EdgeList asPairs(EdgeList entries) {
    EdgeList pairs = new EdgeList(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      pairs.addIf(1, entries.from()[i], share.target()[entries.to()[i]], 1);
    }
    return pairs;
  }

  private List<EdgeList> topUp(double limit, int draw) {
    kept.tallyAll();
    List<EdgeList> added =
        Sweep.map(share, (from, to) -> topUp(from, to, SHORTFALL_IN_LIMITS * limit, draw));
    add(added);
    return added;
  }

  private void add(List<EdgeList> chosen) {
    kept.tally(Twins.copyInPlace(share, quantum, chosen));
  }

  /**
   * Rows and entries of inner edges. Both ends see for themselves which edges stay whole.
   *
   * @param chosenEarly raised by the early walk
   * @param chosen raised by the last walk
   * @param madeWhole light at the early rates, and whole at the last
   */
  private record Decided(EdgeList chosenEarly, EdgeList chosen, EdgeList madeWhole) {}

  private Decided decideInner(int from, int to, boolean afterEarly) {

    Decider decider = new Decider(from, to);
    EdgeRates.Inner inner = rates.new Inner(decider.strip);
    EarlyDraw early = afterEarly ? new EarlyDraw(share, inner.columns(), seed) : null;
    Decided decided =
        new Decided(new EdgeList(afterEarly ? to - from : 0), decider.chosen, new EdgeList());
    Runnable decide =
        () -> {
          inner.write(decider.rate);
          decider.keepHeavy();
          if (early != null) {
            early.pick((v, place) -> decider.raiseEarly(v, place, decided.chosenEarly));
            early.listLight(decider.whole, decided.madeWhole);
            early.conditionInPlace(decider.probability);
          }
          decider.raiseLight();
        };
    rates.local().forEachStrip(decider.strip, from, to, false, decide);
    return decided;
  }

  /** Lists every kept edge, as the payers have dropped them all. */
  private EdgeList decideBoundary(int from, int to, LongAdder bounded) {
    Decider decider = new Decider(from, to);
    Runnable decide =
        () -> {
          decider.rateOneByOne();
          decider.keepHeavy();
          bounded.add(decider.listHeavy());
          decider.raiseLight();
        };
    rates.local().forEachStrip(decider.strip, from, to, true, decide);
    return decider.chosen;
  }

  /** Decides the edges of a run of rows, a strip at a time. */
  private final class Decider {
    private final Strip strip;
    private final float[] rate;
    private final float[] weight;
    private final float[] whole;

    /** For the light edges that this end decides, and zero for all others. */
    private final float[] probability;

    private final Walk walk = new Walk();
    private final EdgeList chosen;

    Decider(int from, int to) {
      this.strip = new Strip(share, from, to);
      this.rate = strip.newFloats();
      this.weight = strip.newFloats();
      this.whole = strip.newFloats();
      this.probability = strip.newFloats();
      this.chosen = new EdgeList(to - from);
    }

    void rateOneByOne() {
      rates.prefetch(share.target(), strip.first(), strip.first() + strip.size());
      for (int v = strip.firstRow(); v < strip.endRow(); v++) {
        for (int i = strip.from(v), to = strip.to(v); i < to; i++) {
          rate[i] = rates.of(v, strip.first() + i);
        }
      }
    }

    /** Keeps the edges that are heavy enough to stay whole, and drops the others. */
    void keepHeavy() {
      strip.read(share.weight(), probability);
      Quanta.flagWhole(strip.size(), probability, rate, whole);
      strip.read(share.weight(), weight);
      Quanta.probabilitiesInPlace(strip.size(), rate, whole, probability);
      Quanta.quantaInPlace(strip.size(), rate, weight, whole);
      strip.write(whole, quantum);
    }

    /** Raises an early pair, unless it has come to stay whole. */
    void raiseEarly(int v, int place, EdgeList into) {
      if (whole[place] == 0) {
        into.add(v, strip.first() + place, 1 / rate[place]);
        probability[place] = 0;
      }
    }

    /** Returns how many of the other edges are sampled on the strength of a peer's class. */
    int listHeavy() {
      int bounded = 0;
      for (int v = strip.firstRow(); v < strip.endRow(); v++) {
        for (int e = strip.first() + strip.from(v); e < strip.first() + strip.to(v); e++) {
          if (quantum[e] > 0) {
            chosen.add(v, e, quantum[e]);
          } else if (rates.restsOnPeer(v, share.target()[e], rate[e - strip.first()])) {
            bounded++;
          }
        }
      }
      return bounded;
    }

    void raiseLight() {
      for (int v = strip.firstRow(); v < strip.endRow(); v++) {
        if (strip.begins(v)) {
          walk.restart(Hashing.mix(seed, share.globalId(v)));
        }
        int to = strip.to(v);
        for (int i = strip.from(v); (i = walk.next(probability, i, to)) < to; i++) {
          chosen.add(v, strip.first() + i, 1 / rate[i]);
        }
      }
    }
  }

  private EdgeList topUp(int from, int to, double shortfall, int draw) {
    EdgeList added = new EdgeList();
    Walk walk = new Walk();
    for (int v = from; v < to; v++) {
      double tolerated = shortfall / resistances.local(v);
      if (kept.missing(v) > tolerated && !rates.isGhost(v)) {
        walk.restart(Hashing.mix(seed, share.globalId(v), draw));
        topUp(v, kept.missing(v) - tolerated / 2, walk, added);
      }
    }
    return added;
  }

  /** Keeps more of the edges that the neighbours dropped, so no two ends add the same one. */
  private void topUp(int v, double wanted, Walk walk, EdgeList added) {
    int first = share.start()[v];
    float[] probability = new float[share.start()[v + 1] - first];
    double available = 0;
    for (int i = 0; i < probability.length; i++) {
      int e = first + i;
      if (quantum[e] == 0 && !rates.decides(v, share.target()[e])) {
        available += share.weight()[e];
        probability[i] = share.weight()[e] * -rates.of(v, e);
      }
    }
    float part = (float) Math.min(1, wanted / available);
    for (int i = 0; i < probability.length; i++) {
      probability[i] *= part;
    }
    for (int i = 0; (i = walk.next(probability, i, probability.length)) < probability.length; i++) {
      added.add(v, first + i, -1 / rates.of(v, first + i));
    }
  }

  /** Whether an edge of the spanning forest joins components that the sample has parted. */
  private boolean reconnects(int v, int e, int[] component) {
    int u = share.target()[e];
    return component[u] != component[v] && !mayFallOff(v, u, e);
  }

  /** A ghost that joins nothing in the forest stays connected through its own bank's bulk. */
  private boolean mayFallOff(int v, int u, int e) {
    return resistances.forest().isTip(v) && rates.restsOnPeer(v, u, rates.of(v, e));
  }
}
