package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;

/**
 * Finds sets of a bank's accounts that mostly pay each other, by label propagation (Raghavan,
 * Albert and Kumara, 2007). They serve compression and locality, never the clustering.
 *
 * <p>Each account takes the commonest label among its payees. Ties go to the label that began at
 * the busier account, which saves sweeps. But no account may carry a label far, or a payment
 * processor's would conquer the bank. So a <em>hub</em>, with many times the mean degree, has a
 * label that loses every tie, and does not vote until the last step.
 *
 * <p>Without its hubs a large community would need many sweeps to agree, so its {@link Fragments}
 * are merged on the way. An account that pays nobody in the bank, and every ghost, at last joins
 * one of its payers. Nothing depends on how the accounts are numbered or dealt to ranks.
 */
final class Neighbourhoods {
  /** The label of an account that has none. Any other is larger, and wins a tie. */
  static final int NONE = 0;

  /** A step moves a third of the accounts, so that news travels within a sweep. */
  private static final int PHASES = 3;

  private static final int STEPS_BEFORE_MERGING = 5;
  private static final int STEPS = STEPS_BEFORE_MERGING + PHASES;

  // In place of a phase.
  private static final byte LAST_STEP = PHASES;
  private static final byte NEVER = PHASES + 1;

  private static final int HUB_IN_MEAN_DEGREES = 16;

  /** A first label has its account's degree in quarter octaves, up to this, above random bits. */
  private static final int BUSIEST = 63;

  /** Labels are most of what travels here, so they have only as many bits as tell blocks apart. */
  private static final int ACCOUNTS_A_TAG = 16;

  private static final int FEWEST_TAG_BITS = 12;
  private static final int MOST_TAG_BITS = 24;

  private static final int ABOVE_ALL_BLOCKS = 1 << 30;

  private static final int GRAIN = 1 << 14;

  private final Graph rows;
  private final long[] hash;
  private final int tagBits;
  private final long pairs;
  private final long hubDegree;

  /** By owned slot, when it votes. */
  private final byte[] phase;

  private final int[] label;

  /** By owned slot, whether it has voted or is a hub, and so need not join a payer. */
  private final boolean[] settled;

  private Neighbourhoods(Graph rows, long[] hash, int[] degree) {
    this.rows = rows;
    this.hash = hash;
    this.phase = new byte[rows.owned()];
    this.label = new int[rows.slots()];
    this.settled = new boolean[rows.owned()];
    // Only accounts that have edges count, as mirrors add others.
    long[] here = {0, 0, rows.entries()};
    for (int v = 0; v < rows.owned(); v++) {
      int ownDegree = AccountHashes.side(hash[v]) == 0 ? degree[v] : 0;
      here[0] += Math.min(1, ownDegree);
      here[1] += ownDegree;
    }
    long[] all = Collectives.sum(rows.team(), here);
    int bits = Long.SIZE - Long.numberOfLeadingZeros(2 * all[0] / ACCOUNTS_A_TAG);
    this.tagBits = Math.clamp(bits, FEWEST_TAG_BITS, MOST_TAG_BITS);
    this.pairs = all[2];
    this.hubDegree = HUB_IN_MEAN_DEGREES * all[1] / Math.max(1, all[0]);
  }

  /**
   * As {@link #find}, from an earlier round's blocks, unless they no longer fit. Only the payers
   * that they lack vote, once. Collective.
   */
  static Optional<int[]> resume(PayerRows payers, long[] hash, int[] degree, KeptBlocks kept) {
    Graph rows = payers.rows();
    Neighbourhoods search = new Neighbourhoods(rows, hash, degree);
    int[] label = search.label;
    for (int v = 0; v < rows.owned(); v++) {
      // Ghosts have no say in the check or the vote, and get their blocks after those.
      label[v] = AccountHashes.side(hash[v]) == 0 ? kept.block()[v] : NONE;
      search.settled[v] = kept.block()[v] != NONE;
      search.phase[v] = label[v] == NONE && rows.start()[v + 1] > rows.start()[v] ? 0 : NEVER;
    }
    Inside inside = new Inside(rows.team(), rows.start(), hash);
    int[] newPayers = Indices.where(rows.owned(), v -> search.phase[v] != NEVER);
    payers.refreshPayeesOf(Tables.join(List.of(inside.payers(), newPayers)), label);
    if (!kept.fit(inside.share(label, e -> label[rows.target()[e]]))) {
      return Optional.empty();
    }
    search.move(1);
    // As in a first round, one that got no vote has a label of its own, which its ghosts can join.
    for (int v = 0; v < rows.owned(); v++) {
      if (AccountHashes.side(hash[v]) != 0) {
        label[v] = kept.block()[v];
      } else if (label[v] == NONE && degree[v] > 0) {
        label[v] = ABOVE_ALL_BLOCKS | AccountHashes.tag(hash[v]);
      }
    }
    search.join(payers, degree);
    return Optional.of(label);
  }

  /** A label for each owned slot. Collective. */
  static int[] find(PayerRows payers, long[] hash, int[] degree) {
    Graph rows = payers.rows();
    Neighbourhoods search = new Neighbourhoods(rows, hash, degree);
    Parallel.forRange(rows.owned(), GRAIN, (from, to) -> search.begin(from, to, degree));
    rows.refresh(search.label);
    for (int step = 0; step < STEPS; step++) {
      if (step == STEPS_BEFORE_MERGING) {
        search.mergeFragments();
      }
      boolean isLast = step + 1 == STEPS;
      List<int[]> moves = search.move(1 << step % PHASES | (isLast ? 1 << LAST_STEP : 0));
      // No vote follows the last moves, so no other rank needs them.
      if (!isLast) {
        rows.refreshChanged(search.label, mark -> moves.forEach(pairs -> movers(pairs, mark)));
      }
    }
    search.join(payers, degree);
    return search.label;
  }

  /** Two accounts may begin with one label, which does little harm. */
  private void begin(int from, int to, int[] degree) {
    for (int v = from; v < to; v++) {
      int tag = AccountHashes.tag(hash[v]);
      boolean isHub = degree[v] > hubDegree;
      int octaves = (Float.floatToRawIntBits(degree[v]) - Float.floatToRawIntBits(1)) >>> 21;
      int priority = isHub ? 0 : Math.min(1 + octaves, BUSIEST);
      int random = Math.max(1, tag >>> (Integer.SIZE - 1 - tagBits));
      label[v] = tag < 0 || degree[v] == 0 ? NONE : priority << tagBits | random;
      boolean pays = rows.start()[v + 1] > rows.start()[v];
      phase[v] = !pays ? NEVER : isHub ? LAST_STEP : (byte) (tag % PHASES);
      settled[v] = isHub && tag >= 0;
    }
  }

  /** Every rank renames its halo too, so no label has to travel. Collective. */
  private void mergeFragments() {
    double part = Fragments.sampledPart(pairs);
    List<int[]> sample =
        Parallel.mapRanges(rows.owned(), GRAIN, (from, to) -> sampleRows(from, to, part));
    Fragments.mergeInPlace(rows.team(), Tables.join(sample), label);
  }

  /** The labels at both ends of some rows' pairs. */
  private int[] sampleRows(int from, int to, double part) {
    IntArrayList ends = new IntArrayList();
    for (int v = from; v < to; v++) {
      if (label[v] != NONE && Hashing.unit(Hashing.mix(0, hash[v])) < part) {
        for (int e = rows.start()[v]; e < rows.start()[v + 1]; e++) {
          if (label[rows.target()[e]] != NONE) {
            ends.add(label[v]);
            ends.add(label[rows.target()[e]]);
          }
        }
      }
    }
    return ends.toIntArray();
  }

  /**
   * Lets the accounts vote whose phases' bits are set, and then moves them. Returns lists of slots
   * and new labels.
   */
  private List<int[]> move(int now) {
    List<int[]> moves = Parallel.mapRanges(rows.owned(), GRAIN, (from, to) -> vote(now, from, to));
    for (int[] pairs : moves) {
      for (int i = 0; i < pairs.length; i += 2) {
        label[pairs[i]] = pairs[i + 1];
      }
    }
    return moves;
  }

  private static void movers(int[] pairs, IntConsumer action) {
    for (int i = 0; i < pairs.length; i += 2) {
      action.accept(pairs[i]);
    }
  }

  private int[] vote(int now, int from, int to) {
    int[] voters = new int[to - from];
    int count = 0;
    for (int v = from; v < to; v++) {
      voters[count] = v;
      count += now >>> phase[v] & 1;
    }
    IntArrayList moves = new IntArrayList(2 * count);
    Ballots ballots = new Ballots(rows, label);
    for (int first = 0; first < count; first += Ballots.MOST_VOTERS) {
      int end = Math.min(count, first + Ballots.MOST_VOTERS);
      ballots.collect(voters, first, end);
      for (int i = first; i < end; i++) {
        int v = voters[i];
        int winner = ballots.winner(i - first, label[v]);
        settled[v] |= winner != NONE;
        if (winner != NONE && winner != label[v]) {
          moves.add(v);
          moves.add(winner);
        }
      }
    }
    return moves.toIntArray();
  }

  private void join(PayerRows payers, int[] degree) {
    int[] left = Indices.where(rows.owned(), v -> !settled[v] && degree[v] > 0);
    int[] highest = payers.highestPayer(left, label);
    for (int v : left) {
      label[v] = highest[v] == NONE ? label[v] : highest[v];
    }
  }
}
