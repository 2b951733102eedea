package org.crosscut.spectral.sparsify.boundary;

import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * A bound on a boundary edge's resistance in the whole graph, which no bank holds.
 *
 * <p>In its payer's share a ghost is nearly a leaf, so its edges look indispensable. But current
 * can also go from the payer to its bank's {@linkplain Footing base}, over other boundary edges to
 * the same peer, and through that bank's base to the payee. The peer vouches for the last leg with
 * a <em>class</em>: the payee's resistance, rounded up to a power of two.
 */
public final class CrossBankBound {
  private static final int GRAIN = 1 << 16;

  private final int own;
  private final char[] local;
  private final Budget budget;
  private final byte[] ghostBank;
  private final Footing footing;

  /** By vertex, for the ghosts. */
  private final byte[] classes;

  private final int[] legs;
  private final float[] rateOfPeer;

  /** Talks to the peers twice. Collective. */
  public CrossBankBound(
      Pairs share, char[] local, SlowResistances slow, Peers peers, Budget budget) {
    this.own = share.own();
    this.local = local;
    this.budget = budget;
    this.ghostBank = peers.ghostBank();
    byte[][] support = peers.swapSupport(Support.given(share, local, slow, peers.self(), budget));
    this.footing = new Footing(own, local, slow, peers, support, budget);
    this.classes = peers.swapClasses(footing.classes());
    this.legs = new int[own];
    Parallel.forRange(own, GRAIN, this::describePayers);
    this.rateOfPeer = new float[peers.banks()];
    long links = (long) share.sums(1, (tile, into) -> into[0] = tile.entries(Tile.GHOSTS))[0];
    int stride = Crossing.stride(links / peers.banks());
    double[] weightByOctave =
        share.sums(peers.banks() * Crossing.OCTAVES, (tile, into) -> link(tile, stride, into));
    for (int peer = 0; peer < rateOfPeer.length; peer++) {
      rateOfPeer[peer] = Crossing.cheapest(weightByOctave, peer * Crossing.OCTAVES, budget);
    }
  }

  private void describePayers(int from, int to) {
    for (int v = from; v < to; v++) {
      legs[v] =
          Magnitudes.rootBrief(footing.localAcross(v)) << Character.SIZE
              | Magnitudes.brief(footing.slowRate(v));
    }
  }

  private void link(Tile tile, int stride, double[] weightByOctave) {
    while (tile.next(Tile.GHOSTS)) {
      for (int i = 0; i < tile.size(); i += stride) {
        int leg = legs[tile.near[i]];
        float root = Magnitudes.value(leg >>> Character.SIZE);
        float atPayer = Magnitudes.max(budget.single() * root * root, Magnitudes.value((char) leg));
        float rate =
            Magnitudes.max(atPayer, budget.ghost() * resistanceOf(classes[tile.far[i]] & 0xff));
        weightByOctave[bankOf(tile.far[i]) * Crossing.OCTAVES + Crossing.octaveAbove(rate)] +=
            tile.weight[i];
      }
    }
  }

  /** What a class stands for; infinite for zero. */
  private static float resistanceOf(int itsClass) {
    return Float.intBitsToFloat(bitsOfResistance(itsClass));
  }

  /** The bits of what a class stands for. */
  public static int bitsOfResistance(int itsClass) {
    return Crossing.bitsOf(itsClass | (itsClass - 1) >> 31 & Crossing.OCTAVES - 1);
  }

  /** Zero if the ghost has none, or one that says no more than the share does. */
  public int classOf(int ghost) {
    int itsClass = classes[ghost] & 0xff;
    return itsClass
        & -Magnitudes.oneIfBelow(resistanceOf(itsClass), Magnitudes.value(local[ghost]));
  }

  public int bankOf(int ghost) {
    return ghostBank[ghost - own] & 0xff;
  }

  /** A vertex's local resistance for routes within the share, with an own account's support. */
  public float local(int v) {
    return v < own ? footing.localWithin(v) : Magnitudes.value(local[v]);
  }

  /** The conductance that stands, in a measurement, for a vertex's pairs at other banks. */
  public float ground(int v) {
    return v < own ? footing.support(v) : 1 / resistanceOf(classes[v] & 0xff);
  }

  /**
   * By own account, two briefs for its route to the base: the root of its local resistance, and
   * below that the rate that slow modes and weak cuts ask.
   */
  public int[] legs() {
    return legs;
  }

  /** By bank, the least sampling rate that the crossing to it allows. */
  public float[] rateOfPeer() {
    return rateOfPeer;
  }
}
