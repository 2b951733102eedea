package org.crosscut.bank.round.build;

import java.util.function.IntUnaryOperator;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/** How well blocks fit a bank's pairs. */
final class Inside {
  /** No payer counts for more pairs, so that the sample's luck with a processor decides nothing. */
  private static final int MOST_PAIRS_A_PAYER = 64;

  private static final int GRAIN = 1 << 15;

  private Inside() {}

  /**
   * The share of a sample of pairs that join two own accounts of one block other than 0. It does
   * not depend on how accounts are numbered or dealt to ranks. The arrays are by owned place.
   * Collective.
   *
   * @param start where each payer's pairs begin
   * @param blockOfPayee is given a pair
   */
  static float of(Team team, int[] start, long[] hash, int[] block, IntUnaryOperator blockOfPayee) {
    double part = Fragments.sampledPart(Collectives.sum(team, (long) start[hash.length]));
    Parallel.RangeSums count =
        (from, to, into) -> {
          for (int payer = from; payer < to; payer++) {
            int pairs = start[payer + 1] - start[payer];
            if (pairs > 0 && Hashing.unit(Hashing.mix(1, hash[payer])) < part) {
              long inside = 0;
              for (int pair = start[payer]; block[payer] > 0 && pair < start[payer + 1]; pair++) {
                inside += blockOfPayee.applyAsInt(pair) == block[payer] ? 1 : 0;
              }
              int weight = Math.min(pairs, MOST_PAIRS_A_PAYER);
              long whole = inside * weight / pairs;
              into[0] += whole;
              into[1] += weight;
            }
          }
        };
    double[] sums = Collectives.sum(team, Parallel.sums(hash.length, GRAIN, 2, count));
    return (float) (sums[0] / Math.max(1, sums[1]));
  }
}
