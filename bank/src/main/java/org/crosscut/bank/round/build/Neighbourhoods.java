package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;

/**
 * Finds sets of a bank's accounts that mostly pay each other, by label propagation (Raghavan,
 * Albert and Kumara, 2007). They serve compression and cache locality, never the clustering.
 *
 * <p>Each account takes the commonest label among its payees. Ties go to the label that began at
 * the busier account, which saves sweeps. An account that pays nobody in the bank, and every ghost,
 * then joins one of its payers. Nothing depends on how the accounts are numbered or dealt to ranks.
 */
final class Neighbourhoods {
  /** The label of an account that has none. Any other is larger, and wins a tie. */
  static final int NONE = 0;

  private static final int SWEEPS = 3;

  /** A sweep moves a third of the accounts at a time, so that news travels within it. */
  private static final int PHASES = 3;

  /** A first label has its account's degree in quarter octaves, up to this, above random bits. */
  private static final int BUSIEST = 63;

  /** Labels are most of what travels here, so they have only as many bits as tell blocks apart. */
  private static final int ACCOUNTS_A_TAG = 16;

  private static final int FEWEST_TAG_BITS = 12;
  private static final int MOST_TAG_BITS = 24;

  private static final int GRAIN = 1 << 14;

  private final Graph rows;

  /** By owned slot, when it votes; {@link #PHASES} for an account that pays nobody. */
  private final byte[] phase;

  private final int[] label;
  private final boolean[] voted;

  private Neighbourhoods(Graph rows, long[] badge, int[] degree) {
    int tagBits = tagBits(rows, degree);
    this.rows = rows;
    this.phase = new byte[rows.owned()];
    this.label = new int[rows.slots()];
    Parallel.forRange(
        rows.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            int tag = AccountHashes.tag(badge[v]);
            label[v] = firstLabel(tag, tagBits, degree[v]);
            phase[v] = (byte) (rows.start()[v + 1] > rows.start()[v] ? tag % PHASES : PHASES);
          }
        });
    rows.refresh(label);
    this.voted = new boolean[rows.owned()];
  }

  /** A label for each owned slot. Collective. */
  static int[] find(PayerRows payers, long[] badge, int[] degree) {
    Graph rows = payers.rows();
    Neighbourhoods search = new Neighbourhoods(rows, badge, degree);
    for (int step = 0; step < SWEEPS * PHASES; step++) {
      List<int[]> moves = search.move(step % PHASES);
      // No vote follows the last moves, so no other rank needs them.
      if (step + 1 < SWEEPS * PHASES) {
        rows.refreshChanged(search.label, mark -> moves.forEach(pairs -> movers(pairs, mark)));
      }
    }
    search.join(payers.highestPayer(search.label));
    return search.label;
  }

  /** It follows the accounts that have edges, as mirrors add others. Collective. */
  private static int tagBits(Graph rows, int[] degree) {
    long here = 0;
    for (int v = 0; v < rows.owned(); v++) {
      here += Math.min(1, degree[v]);
    }
    long accounts = Collectives.sum(rows.team(), here);
    int bits = Long.SIZE - Long.numberOfLeadingZeros(accounts / ACCOUNTS_A_TAG);
    return Math.clamp(bits, FEWEST_TAG_BITS, MOST_TAG_BITS);
  }

  /** Higher for a busier account. Two may begin with one label, which does little harm. */
  private static int firstLabel(int tag, int tagBits, int degree) {
    if (tag < 0 || degree == 0) {
      return NONE;
    }
    int quarterOctaves = (Float.floatToRawIntBits(degree) - Float.floatToRawIntBits(1)) >>> 21;
    return Math.min(1 + quarterOctaves, BUSIEST) << tagBits | tag >>> (Integer.SIZE - 1 - tagBits);
  }

  /** Lets one phase's accounts vote, and then moves them. Returns lists of slots and new labels. */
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
      count += ((phase[v] ^ now) - 1) >>> 31;
    }
    IntArrayList moves = new IntArrayList(2 * count);
    Ballots ballots = new Ballots(rows, label);
    for (int first = 0; first < count; first += Ballots.MOST_VOTERS) {
      int end = Math.min(count, first + Ballots.MOST_VOTERS);
      ballots.collect(voters, first, end);
      for (int i = first; i < end; i++) {
        int v = voters[i];
        int winner = ballots.winner(i - first, label[v]);
        voted[v] = winner != NONE;
        if (voted[v] && winner != label[v]) {
          moves.add(v);
          moves.add(winner);
        }
      }
    }
    return moves.toIntArray();
  }

  /** Most accounts have voted, so other ranks are told only about those that have not. */
  private void join(int[] highest) {
    int[] isLeft = new int[rows.slots()];
    for (int v = 0; v < rows.owned(); v++) {
      isLeft[v] = voted[v] ? 0 : 1;
    }
    rows.refresh(isLeft);
    int[] left = Indices.where(rows.slots() - rows.owned(), i -> isLeft[rows.owned() + i] > 0);
    int[] ids = Arrays.stream(left).map(i -> rows.globalId(rows.owned() + i)).toArray();
    int[] labels = Arrays.stream(left).map(i -> highest[rows.owned() + i]).toArray();
    new Remote(rows.team(), rows.partition(), ids).combineInto(highest, labels, Math::max);
    Parallel.forRange(
        rows.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            label[v] = voted[v] || highest[v] == NONE ? label[v] : highest[v];
          }
        });
  }
}
