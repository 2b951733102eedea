package org.crosscut.spectral.sparsify.boundary;

import org.crosscut.base.Aside;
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
  private static final float HALF_AN_OCTAVE_DOWN = (float) Math.sqrt(0.5);

  private final int own;
  private final char[] local;
  private final Budget budget;
  private final byte[] ghostBank;
  private final Footing footing;

  /** By vertex, for the ghosts. */
  private byte[] classes = {};

  /**
   * By vertex, the code of the support that this bank gave a ghost, and what each adds to a class.
   */
  private final byte[] given;

  private final float[] valueOfGiven;

  /** By class. */
  private final float[] conductanceOf = new float[1 << Byte.SIZE];

  private int[] legs = {};
  private final float[] rateOfPeer;

  /** Has the first exchange with the peers, that of support. Collective. */
  public CrossBankBound(
      Pairs share, char[] local, SlowResistances slow, Peers peers, Budget budget) {
    this.own = share.own();
    this.local = local;
    this.budget = budget;
    this.ghostBank = peers.ghostBank();
    this.given = Support.given(share, local, slow, peers.self(), budget);
    this.valueOfGiven = Support.values(peers.self());
    for (int code = 0; code < valueOfGiven.length; code++) {
      valueOfGiven[code] /= budget.classScale(1);
      conductanceOf[code] = 1 / resistanceOf(code);
    }
    // One thread clears an array, which for a large bank takes about as long as the peers do.
    try (var blank = new Aside<>("footing", () -> new Footing(own, local, slow, peers, budget))) {
      byte[][] support = peers.swapSupport(given);
      this.footing = blank.await();
      footing.add(peers, support);
    }
    this.rateOfPeer = new float[peers.banks()];
  }

  /**
   * The second exchange, before which only the own accounts' {@link #local} may be asked for.
   * Collective.
   *
   * @param meanwhile is run beside it, and must not use the team
   */
  public void classify(Pairs share, Peers peers, Runnable meanwhile) {
    byte[] ofRows = footing.classes();
    Aside<int[]> described =
        new Aside<>(
            "before classes",
            () -> {
              meanwhile.run();
              return describePayers();
            });
    try {
      classes = peers.swapClasses(ofRows);
      legs = described.await();
    } finally {
      described.stop();
    }
    long links = (long) share.sums(1, (tile, into) -> into[0] = tile.entries(Tile.GHOSTS))[0];
    int stride = Crossing.stride(links / peers.banks());
    double[] weightByOctave =
        share.sums(peers.banks() * Crossing.OCTAVES, (tile, into) -> link(tile, stride, into));
    for (int peer = 0; peer < rateOfPeer.length; peer++) {
      rateOfPeer[peer] = Crossing.cheapest(weightByOctave, peer * Crossing.OCTAVES, budget);
    }
  }

  private int[] describePayers() {
    int[] all = new int[own];
    Parallel.forRange(own, GRAIN, (from, to) -> describePayers(from, to, all));
    return all;
  }

  private void describePayers(int from, int to, int[] into) {
    for (int v = from; v < to; v++) {
      into[v] =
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

  /** The class nearest to what other banks give a ghost, or zero if the share gives it more. */
  public int classOf(int ghost) {
    float resistance = 1 / elsewhere(ghost);
    return Crossing.octaveAbove(resistance * HALF_AN_OCTAVE_DOWN)
        & -Magnitudes.oneIfBelow(resistance, Magnitudes.value(local[ghost]));
  }

  /** A class counts the support of all payers, so this bank's own is taken out again. */
  private float elsewhere(int ghost) {
    float rest = conductanceOf[classes[ghost] & 0xff] - valueOfGiven[given[ghost] & 0xff];
    return Magnitudes.max(0, rest);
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
    return v < own ? footing.credit(v) : budget.credit() * elsewhere(v);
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
