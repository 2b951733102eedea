package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Finds the {@link Cores} of one {@link Stretch}. Accounts are numbered by their place in it. One
 * thread uses it, for stretch after stretch.
 *
 * <p>A core begins as the accounts that lie at one point of the {@link Potentials}, and have much
 * of their weight in the {@link Net}. Then any account joins that has most of its weight with
 * those. That cannot eat into a set whose members mostly pay each other.
 */
final class CoreSearch {
  /** So about 400 pairs of the net, or more, cross any cut that hides in a core. */
  static final float MOST_VARIANCE = 2.5e-3f;

  private static final float LEAST_PART_IN_NET = 0.4f;
  private static final int FEWEST_MEMBERS = 8;

  /** With fewer in the net, a weak set of small accounts might be there by its cut alone. */
  private static final int FEWEST_PAIRS = 3;

  /** A little over half, since degrees are rounded. */
  private static final float MOST = 0.51f;

  /** Accounts stand by blocks, so a core is looked for in one window of them after another. */
  private static final int WINDOW = 64;

  /** A core ends at a stretch with no member that is longer than this part of its members. */
  private static final int MEMBERS_A_GAP = 4;

  /** By account, its core from one on, or zero. */
  final int[] core;

  /** By member, its variance about its core's centre, up to the most. */
  final float[] variance;

  private final Net net;
  private final Potentials potentials;

  /** By account, one if it may still be among a core's first members. */
  private final byte[] isFree;

  // By account that is no member: the core that leads among its pairs, and by what weight.
  private final int[] leader;
  private final float[] lead;

  private final int[] places = new int[Tile.CHUNK];
  private final int[] centre = new int[WINDOW];
  private final float[] distance = new float[WINDOW];
  private final float[] parts = new float[Modes.WORDS * WINDOW];

  CoreSearch(int mostAccounts) {
    this.net = new Net(mostAccounts);
    this.potentials = new Potentials(mostAccounts);
    this.core = new int[mostAccounts];
    this.variance = new float[mostAccounts];
    this.isFree = new byte[mostAccounts];
    this.leader = new int[mostAccounts];
    this.lead = new float[mostAccounts];
  }

  /** Returns the number of cores. */
  int search(Stretch stretch, Degrees degrees, long seed) {
    int accounts = stretch.accounts();
    Arrays.fill(core, 0, accounts, 0);
    if (2 * stretch.pairs() <= LEAST_PART_IN_NET * stretch.ends()) {
      return 0;
    }
    net.draw(stretch, Hashing.mix(seed, 0));
    Modes modes = potentials.on(net, Hashing.mix(seed, 1));
    free(stretch.from(), degrees);
    Arrays.fill(variance, 0, accounts, MOST_VARIANCE);
    int cores = 0;
    for (int first = 0; first < accounts; first += WINDOW) {
      while (grow(modes, first, cores + 1)) {
        cores++;
      }
    }
    if (cores > 0) {
      absorb(stretch, degrees);
    }
    return cores;
  }

  /** The weight that the variances count as one. */
  float quantum() {
    return net.quantum();
  }

  private void free(int from, Degrees degrees) {
    for (int v = 0; v < net.accounts(); v++) {
      float elsewhere = Math.max(0, degrees.leavingTile(from + v) + net.excess[v]);
      int hasEnough =
          Magnitudes.oneIfBelow(elsewhere, (1 - LEAST_PART_IN_NET) * degrees.of(from + v));
      isFree[v] = (byte) (hasEnough & (FEWEST_PAIRS - 1 - net.length(v)) >>> 31);
    }
  }

  /** Tries to begin a core at the busiest free account of a window. */
  private boolean grow(Modes modes, int first, int number) {
    int free = listFree(first);
    if (free < FEWEST_MEMBERS) {
      return false;
    }
    int busiest = places[0];
    for (int i = 0; i < free; i++) {
      busiest = net.length(places[i]) > net.length(busiest) ? places[i] : busiest;
    }
    int root = potentials.root[busiest];
    int near = keepNear(modes, free, busiest, root);
    modes.setToMean(net.accounts(), near, places, net::length);
    if (keepNear(modes, listFree(first), net.accounts(), root) < FEWEST_MEMBERS) {
      return false;
    }
    int members = 0;
    for (int at = first, last = first;
        at < net.accounts() && at - last <= WINDOW + members / MEMBERS_A_GAP;
        at += WINDOW) {
      int found = keepNear(modes, listFree(at), net.accounts(), root);
      for (int i = 0; i < found; i++) {
        core[places[i]] = number;
        variance[places[i]] = distance[i];
        isFree[places[i]] = 0;
      }
      members += found;
      last = found > 0 ? at : last;
    }
    return true;
  }

  private int listFree(int first) {
    int count = 0;
    for (int v = first, end = Math.min(first + WINDOW, net.accounts()); v < end; v++) {
      places[count] = v;
      count += isFree[v];
    }
    return count;
  }

  /** Leaves those of the listed accounts that are near a row and in its tree. */
  private int keepNear(Modes modes, int count, int row, int root) {
    Arrays.fill(centre, row);
    modes.variances(count, places, centre, distance, parts);
    float rounding = modes.roundingVariance(row);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int v = places[i];
      places[kept] = v;
      distance[kept] = distance[i] + rounding;
      kept +=
          Magnitudes.oneIfBelow(distance[kept], MOST_VARIANCE)
              & (potentials.root[v] ^ root) - 1 >>> 31;
    }
    return kept;
  }

  private void absorb(Stretch stretch, Degrees degrees) {
    int from = stretch.from();
    byte[] isMember = isFree;
    for (int v = 0; v < net.accounts(); v++) {
      isMember[v] = (byte) Math.min(1, core[v]);
    }
    Arrays.fill(lead, 0, net.accounts(), 0);
    stretch.read(tile -> {
      flagMixed(tile.size(), tile.near, tile.far, from, isMember, places);
      vote(Columns.listInPlace(tile.size(), places), tile.near, tile.far, from, tile.weight);
    });
    for (int v = 0; v < net.accounts(); v++) {
      core[v] |= leader[v] & -Magnitudes.oneIfBelow(MOST * degrees.of(from + v), lead[v]);
    }
  }

  private static void flagMixed(
      int size, int[] near, int[] far, int from, byte[] marks, int[] flags) {
    Hoist.arrays(near, far, marks, flags);
    for (int i = 0; i < size; i++) {
      flags[i] = marks[near[i] - from] ^ marks[far[i] - from];
    }
  }

  /** Boyer and Moore's vote, whose lead is never more than the leader's weight. */
  private void vote(int count, int[] near, int[] far, int from, float[] weight) {
    for (int i = 0; i < count; i++) {
      int u = near[places[i]] - from;
      int v = far[places[i]] - from;
      int choice = core[u] | core[v];
      int voter = u + (v - u & -core[u] >> 31);
      if (Math.min(leader[voter] ^ choice, Float.floatToRawIntBits(lead[voter])) == 0) {
        leader[voter] = choice;
        lead[voter] += weight[places[i]];
      } else {
        leader[voter] = weight[places[i]] > lead[voter] ? choice : leader[voter];
        lead[voter] = Math.abs(lead[voter] - weight[places[i]]);
      }
    }
  }
}
