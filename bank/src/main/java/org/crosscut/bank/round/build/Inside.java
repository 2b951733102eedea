package org.crosscut.bank.round.build;

import java.util.function.IntUnaryOperator;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * How well blocks fit a bank's pairs, by a sample of its payers. That does not depend on how
 * accounts are numbered or dealt to ranks. Arrays are by owned place.
 */
final class Inside {
  /** No payer counts for more pairs, so that the sample's luck with a processor decides nothing. */
  private static final int MOST_PAIRS_A_PAYER = 64;

  private static final int GRAIN = 1 << 11;

  private final Team team;
  private final int[] start;
  private final int[] payers;

  /** {@code start} is where each payer's pairs begin. Collective. */
  Inside(Team team, int[] start, long[] hash) {
    double part = Fragments.sampledPart(Collectives.sum(team, (long) start[hash.length]));
    this.team = team;
    this.start = start;
    this.payers =
        Indices.where(
            hash.length,
            p -> Hashing.unit(Hashing.mix(1, hash[p])) < part && start[p + 1] > start[p]);
  }

  /** This rank's part of the sample. */
  int[] payers() {
    return payers;
  }

  /**
   * The share of their pairs that join two own accounts of one block other than 0. Collective.
   *
   * @param blockOfPayee is given a pair
   */
  float share(int[] block, IntUnaryOperator blockOfPayee) {
    Parallel.RangeSums some = (from, to, sums) -> count(from, to, block, blockOfPayee, sums);
    // The sums are whole numbers, so their order does not matter.
    double[] all = Collectives.sum(team, Parallel.sums(payers.length, GRAIN, 2, some));
    return (float) (all[0] / Math.max(1, all[1]));
  }

  private void count(int from, int to, int[] block, IntUnaryOperator blockOfPayee, double[] sums) {
    for (int i = from; i < to; i++) {
      int payer = payers[i];
      long inside = 0;
      for (int pair = start[payer]; block[payer] > 0 && pair < start[payer + 1]; pair++) {
        inside += blockOfPayee.applyAsInt(pair) == block[payer] ? 1 : 0;
      }
      int pairs = start[payer + 1] - start[payer];
      int weight = Math.min(pairs, MOST_PAIRS_A_PAYER);
      sums[0] += (double) Math.floorDiv(inside * weight, pairs);
      sums[1] += weight;
    }
  }
}
