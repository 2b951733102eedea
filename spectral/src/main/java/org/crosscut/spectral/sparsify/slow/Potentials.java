package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;

/**
 * Random vectors on a {@link Net} in which two accounts are close only if no weak cut parts them.
 * One thread uses it, for net after net.
 *
 * <p>Each pair of a spanning tree gets a random drop of variance one. The difference between two
 * sets' means then has the variance that is their resistance in the tree, and by Rayleigh's law
 * that is at least their resistance in the net. A {@link Filter} turns each account's value into a
 * mean over all that is near it. So what remains is at least the slow part of the resistance,
 * whatever the size of the set behind a cut. Independent noise would cancel over a large one.
 */
final class Potentials {
  /** They leave about a ten-thousandth of a fast mode's variance. */
  private static final List<Panel.Term> TERMS = Filter.terms(0.3, 6);

  /** A level of a tree is wide if it has one account in so many. */
  private static final int ACCOUNTS_A_WIDE_LEVEL = 24;

  /** Rows whose neighbours are touched at once. */
  private static final int BATCH = 64;

  /** By account, the root of its tree, and so its component in the net. */
  final int[] root;

  private final int[] queue;
  private final int[] parent;
  private final byte[] unseen;
  private Modes current;
  private Modes previous;

  Potentials(int mostAccounts) {
    this.root = new int[mostAccounts];
    this.queue = new int[mostAccounts + 1];
    this.parent = new int[mostAccounts + 1];
    this.unseen = new byte[mostAccounts];
    this.current = new Modes(mostAccounts + 1);
    this.previous = new Modes(mostAccounts + 1);
  }

  /** They last until the next call. The row after the last account's is the caller's. */
  Modes on(Net net, long seed) {
    plantTrees(net, seed);
    for (Panel.Term term : TERMS) {
      for (int first = 0; first < net.accounts(); first += BATCH) {
        advance(net, first, Math.min(first + BATCH, net.accounts()), term);
      }
      Modes next = previous;
      previous = current;
      current = next;
    }
    return current;
  }

  /** Breadth first from the busiest account, since the filter's noise grows with the depth. */
  private void plantTrees(Net net, long seed) {
    Arrays.fill(unseen, 0, net.accounts(), (byte) 1);
    int busiest = 0;
    for (int v = 0; v < net.accounts(); v++) {
      busiest = net.length(v) > net.length(busiest) ? v : busiest;
    }
    plant(net, busiest, seed);
    for (int v = 0; v < net.accounts(); v++) {
      if (unseen[v] != 0) {
        plant(net, v, seed);
      }
    }
  }

  private void plant(Net net, int first, long seed) {
    queue[0] = first;
    root[first] = first;
    unseen[first] = 0;
    Arrays.fill(current.rows(), first * Modes.WORDS, (first + 1) * Modes.WORDS, 0);
    for (int head = 0, tail = 1; head < tail; ) {
      int end =
          tail - head > net.accounts() / ACCOUNTS_A_WIDE_LEVEL
              ? adopt(net.accounts(), net.start(), net.entries(), tail)
              : enqueueNeighbours(net.start(), net.entries(), head, tail);
      drop(tail, end, first, seed);
      head = tail;
      tail = end;
    }
  }

  private int enqueueNeighbours(int[] start, int[] entries, int from, int to) {
    int tail = to;
    Hoist.arrays(start, entries, queue, parent, unseen);
    for (int head = from; head < to; head++) {
      int v = queue[head];
      for (int at = start[v], end = start[v + 1]; at < end; at++) {
        int u = entries[at] >>> Net.WEIGHT_BITS;
        queue[tail] = u;
        parent[tail] = v;
        tail += unseen[u];
        unseen[u] = 0;
      }
    }
    return tail;
  }

  /** The same from the other side, which reads rows in their order (Beamer et al., 2012). */
  private int adopt(int accounts, int[] start, int[] entries, int firstFree) {
    int tail = firstFree;
    Hoist.arrays(start, entries, queue, parent, unseen);
    for (int v = 0; v < accounts; v++) {
      if (unseen[v] != 0) {
        int found = -1;
        for (int at = start[v], end = start[v + 1]; (at - end & found) < 0; at++) {
          int u = entries[at] >>> Net.WEIGHT_BITS;
          found = u | -unseen[u];
        }
        queue[tail] = v;
        parent[tail] = found;
        tail += ~found >>> 31;
      }
    }
    return tail;
  }

  private void drop(int from, int to, int itsRoot, long seed) {
    for (int i = from; i < to; i++) {
      int v = queue[i];
      unseen[v] = 0;
      root[v] = itsRoot;
      current.scatter(v, parent[i], 1, Hashing.mix(seed, v));
    }
  }

  private void advance(Net net, int from, int to, Panel.Term term) {
    int[] start = net.start();
    Touch.rows(start[from], start[to], net.entries(), Net.WEIGHT_BITS, Modes.WORDS, current.rows());
    Lanes.advance(from, to, start, net.entries(), term, current.rows(), previous.rows());
  }
}
