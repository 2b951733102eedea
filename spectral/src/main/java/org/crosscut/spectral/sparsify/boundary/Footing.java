package org.crosscut.spectral.sparsify.boundary;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * How well each of a bank's rows is joined to its <em>base</em>: the bulk, of its own share or of a
 * peer's, that holds its rows best. A small bank whose customers mostly pay elsewhere has no useful
 * bulk of its own. The route to any other bulk counts too, as far as the {@link Crossing} between
 * that and the base allows.
 */
final class Footing {
  /**
   * A weak set's members all pass on its resistance, and payments to any of them err across the
   * same cut. So that part of a class counts as if this many had to share one allowance.
   */
  private static final float PAYMENTS_INTO_A_WEAK_SET = 16;

  private static final int GRAIN = 1 << 16;

  /** One peer's {@link Support} for the rows that it pays. */
  private record Supporter(int[] rows, byte[] codes, float[] values) {
    float at(int i) {
      return values[codes[i] & 0xff];
    }

    double total() {
      return Parallel.sum(
          rows.length,
          GRAIN,
          (from, to) -> {
            double sum = 0;
            for (int i = from; i < to; i++) {
              sum += at(i);
            }
            return sum;
          });
    }
  }

  private final int own;
  private final char[] local;
  private final SlowResistances slow;
  private final Budget budget;

  // By row: the support of all peers, and their number.
  private final float[] support;
  private final byte[] payers;

  /** The most conductance that the crossing between the own bulk and the base lets through. */
  private float mostOfOwnBulk;

  /** Until the support is added: by row, the brief of its conductance to the own bulk. */
  private char[] toOwnBulk;

  private final double ofOwnBulk;

  /** What needs no word from the peers. */
  Footing(int own, char[] local, SlowResistances slow, Peers peers, Budget budget) {
    this.own = own;
    this.local = local;
    this.slow = slow;
    this.budget = budget;
    this.support = new float[peers.rows()];
    this.payers = new byte[peers.rows()];
    this.toOwnBulk = new char[peers.rows()];
    this.ofOwnBulk = Parallel.sum(own, GRAIN, (from, to) -> reachOwnBulk(from, to, toOwnBulk));
  }

  /** Takes what {@link Peers#swapSupport} returned. */
  void add(Peers peers, byte[][] codes) {
    List<Supporter> supporters =
        IntStream.range(0, peers.banks())
            .mapToObj(peer -> new Supporter(peers.paid(peer), codes[peer], Support.values(peer)))
            .toList();
    double[] totals = supporters.stream().mapToDouble(Supporter::total).toArray();
    int best =
        IntStream.range(0, totals.length)
            .boxed()
            .max(Comparator.comparing(b -> totals[b]))
            .orElseThrow();

    boolean restsOnItself = ofOwnBulk >= totals[best];
    char[] toBase = restsOnItself ? toOwnBulk : byRow(supporters.get(best));
    this.mostOfOwnBulk =
        restsOnItself
            ? Float.POSITIVE_INFINITY
            : mostAcross(own, (from, to, into) -> link(from, to, toBase, into));
    for (int peer = 0; peer < totals.length; peer++) {
      Supporter other = supporters.get(peer);
      float most =
          peer == best && !restsOnItself
              ? Float.POSITIVE_INFINITY
              : mostAcross(
                  other.rows.length, (from, to, into) -> link(from, to, other, toBase, into));
      Parallel.forRange(other.rows.length, GRAIN, (from, to) -> add(from, to, other, most));
    }
    toOwnBulk = new char[0];
  }

  /** Writes the briefs of some conductances, and returns their sum. */
  private double reachOwnBulk(int from, int to, char[] into) {
    float slowFactor = budget.slow() / budget.single();
    double sum = 0;
    for (int v = from; v < to; v++) {
      float conductance =
          1 / Magnitudes.max(Magnitudes.value(local[v]), slowFactor * slow.toBulk(v));
      into[v] = Magnitudes.brief(conductance);
      sum += conductance;
    }
    return sum;
  }

  private char[] byRow(Supporter peer) {
    char[] briefs = new char[support.length];
    for (int i = 0; i < peer.rows.length; i++) {
      briefs[peer.rows[i]] = Magnitudes.brief(peer.at(i));
    }
    return briefs;
  }

  private float mostAcross(int links, Parallel.RangeSums weightByOctave) {
    double[] sums = Parallel.sums(links, GRAIN, Crossing.OCTAVES, weightByOctave);
    return budget.single() / Crossing.cheapest(sums, 0, budget);
  }

  private void link(int from, int to, char[] toBase, double[] into) {
    for (int v = from; v < to; v++) {
      link(Math.min(toOwnBulk[v], toBase[v]), into);
    }
  }

  private void link(int from, int to, Supporter peer, char[] toBase, double[] into) {
    for (int i = from, stride = Crossing.stride(peer.rows.length); i < to; i += stride) {
      link(Math.min(Magnitudes.level(peer.at(i)), toBase[peer.rows[i]]), into);
    }
  }

  /** A row joins two bulks by the lesser of its conductances to them. */
  private void link(int brief, double[] weightByOctave) {
    float conductance = Magnitudes.value(brief);
    weightByOctave[Crossing.octaveAbove(budget.single() / conductance)] += conductance;
  }

  private void add(int from, int to, Supporter peer, float most) {
    for (int i = from; i < to; i++) {
      support[peer.rows[i]] += Magnitudes.min(peer.at(i), most);
      payers[peer.rows[i]]++;
    }
  }

  /**
   * By row, the octave above its resistance to the base, or zero for none. The resistance is scaled
   * by the number of banks that share the row's allowance.
   */
  byte[] classes() {
    float[] scale = new float[1 << Byte.SIZE];
    for (int banks = 0; banks < scale.length; banks++) {
      scale[banks] = budget.classScale(banks);
    }
    byte[] classes = new byte[support.length];
    Parallel.forRange(
        classes.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            float conductance = support[v] + (v < own ? throughOwnBulk(v) : 0);
            int octave = Crossing.octaveAbove(scale[payers[v] & 0xff] / conductance);
            classes[v] = (byte) (octave % (Crossing.OCTAVES - 1));
          }
        });
    return classes;
  }

  private float throughOwnBulk(int v) {
    float remote = PAYMENTS_INTO_A_WEAK_SET / budget.payers() * slow.toBulk(v);
    return Magnitudes.min(1 / (Magnitudes.value(local[v]) + remote), mostOfOwnBulk);
  }

  /** What this bank may count of an own account's support. */
  float credit(int v) {
    return budget.credit() * support[v];
  }

  /** An own account's local resistance, for a route within the share. */
  float localWithin(int v) {
    return 1 / (1 / Magnitudes.value(local[v]) + Magnitudes.min(credit(v), mostOfOwnBulk));
  }

  /** The same for a route through the base. */
  float localAcross(int v) {
    return 1 / (Magnitudes.min(1 / Magnitudes.value(local[v]), mostOfOwnBulk) + credit(v));
  }

  /** The rate that slow modes and weak cuts ask for an own account's better route to the base. */
  float slowRate(int v) {
    return Magnitudes.min(budget.slow() * slow.toBulk(v), budget.single() / support[v]);
  }
}
