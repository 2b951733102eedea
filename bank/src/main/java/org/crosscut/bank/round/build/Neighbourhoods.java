package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;

/**
 * Finds sets of a bank's accounts that mostly pay each other, by label propagation (Raghavan,
 * Albert and Kumara, 2007). They serve compression and locality, never the clustering.
 *
 * <p>Each account takes the commonest label among its payees. Ties go to the label that began at
 * the busier account, which saves sweeps. But no account may carry a label far, or a payment
 * processor's would conquer the bank. So a <em>hub</em>, with many times the mean degree, has a
 * label that loses every tie, and does not move until the end.
 *
 * <p>Without its hubs a large community would need many sweeps to agree, so its {@link Fragments}
 * are merged on the way. An account that pays nobody in the bank, and every ghost, at last joins
 * one of its payers. Nothing depends on how the accounts are numbered.
 */
final class Neighbourhoods {
  /** The label of an account that has none. Any other is larger, and wins a tie. */
  static final int NONE = 0;

  /** A step moves a third of the accounts, so that news travels within a sweep. */
  private static final int STEPS_BEFORE_MERGING = 5;

  private static final int SWEEPS_THROUGH_GHOSTS = 2;

  /** Those sweeps are for the sake of districts, and a bank with fewer pairs is far from them. */
  private static final int LEAST_PAIRS_THROUGH_GHOSTS = 100_000;

  private static final int HUB_IN_MEAN_DEGREES = 16;

  /** A first label has its account's class of {@link Degrees}, up to this, above random bits. */
  private static final int BUSIEST = 63;

  private static final int TAG_BITS = 24;

  private static final int GRAIN = 1 << 16;

  private final Payments payments;
  private final Holders holders;
  private final byte[] degree;
  private final int[] label;

  /** By id, the highest label among its payers. */
  private final int[] highest;

  /** By id, whether it has voted or is a hub, and so need not join a payer. */
  private final boolean[] settled;

  /** The search leaves a label for each id in {@code label}, and overwrites the last array. */
  Neighbourhoods(Payments payments, byte[] degree, int[] label, int[] spareById) {
    this.highest = spareById;
    this.payments = payments;
    this.holders = payments.holders();
    this.degree = degree;
    this.label = label;
    this.settled = new boolean[label.length];
  }

  void find() {
    byte hubs = Degrees.classOf(HUB_IN_MEAN_DEGREES * meanDegree());
    forIds((from, to) -> begin(from, to, hubs));
    List<int[]> lastSweep = new ArrayList<>();
    for (int step = 0; step < STEPS_BEFORE_MERGING + Filing.THIRDS; step++) {
      if (step == STEPS_BEFORE_MERGING) {
        int[] sample = payments.ofSample(Fragments.sampledPart(payments.pairs()), this::ends);
        Fragments.mergeInPlace(sample, label);
      }
      int[] moves = payments.ofThird(step % Filing.THIRDS, this::vote);
      move(moves, id -> degree[id] <= hubs);
      if (step >= STEPS_BEFORE_MERGING) lastSweep.add(moves);
    }
    lastSweep.forEach(moves -> move(moves, id -> degree[id] > hubs));
    if (payments.pairs() >= LEAST_PAIRS_THROUGH_GHOSTS && areMostPairsWithGhosts()) {
      voteThroughGhosts(hubs);
    } else {
      join(rows -> rows.ofAccounts(label));
    }
  }

  /** Two thirds of them, that is. */
  private boolean areMostPairsWithGhosts() {
    Parallel.RangeSum lead =
        (from, to) -> {
          long sum = 0;
          for (int id = from; id < to; id++) {
            sum += degree[id] == 0 ? 0 : Degrees.of(degree[id]) * (holders.isOwn(id) ? -1L : 2L);
          }
          return sum;
        };
    return Parallel.sum(label.length, GRAIN, lead) > 0;
  }

  /**
   * The few inner pairs have left many accounts astray. So ghosts take the labels of payers that
   * are drawn at random, and those count as votes.
   */
  private void voteThroughGhosts(byte hubs) {
    for (int sweep = 0; ; sweep++) {
      int draw = sweep;
      join(rows -> underLots(rows, draw));
      boolean isLast = sweep == SWEEPS_THROUGH_GHOSTS;
      forIds((from, to) -> {
        for (int id = from; id < to; id++) {
          boolean isSilent = !isLast && degree[id] > hubs && !holders.isOwn(id);
          label[id] = isSilent ? NONE : label[id] & (1 << TAG_BITS) - 1;
        }
      });
      if (isLast) return;
      Fragments.mergeInPlace(
          payments.ofSample(Fragments.sampledPart(payments.pairs()), this::ends), label);
      for (int third = 0; third < Filing.THIRDS; third++)
        move(payments.ofThird(third, this::vote), _ -> true);
    }
  }

  /**
   * The payers' tags, each below a random number. High ones are rare, so the highest is seldom
   * tied.
   */
  private int[] underLots(RowBatch rows, int draw) {
    int[] keys = rows.ofAccounts(label);
    for (int row = 0; row < keys.length; row++) {
      float lot = (float) Hashing.unit(Hashing.mix(draw, holders.hash(rows.account[row]), 2));
      keys[row] = Degrees.classOf(1 / lot) << TAG_BITS | keys[row] & (1 << TAG_BITS) - 1;
    }
    return keys;
  }

  private boolean isOwnVertex(int id) {
    return degree[id] > 0 && holders.isOwn(id);
  }

  private int tag(int id) {
    return Math.max(1, (int) (Hashing.mix(1, holders.hash(id)) >>> (Long.SIZE - TAG_BITS)));
  }

  /** Only accounts that have pairs count, as mirrors add others. Whole numbers add exactly. */
  private double meanDegree() {
    Parallel.RangeSums some =
        (from, to, sums) -> {
          for (int id = from; id < to; id++) {
            if (isOwnVertex(id)) {
              sums[0] += Degrees.of(degree[id]);
              sums[1]++;
            }
          }
        };
    double[] all = Parallel.sums(label.length, GRAIN, 2, some);
    return all[0] / Math.max(1, all[1]);
  }

  /** Two accounts may begin with one label, which does little harm. */
  private void begin(int from, int to, byte hubs) {
    for (int id = from; id < to; id++) {
      boolean isHub = degree[id] > hubs;
      int priority = isHub ? 0 : Math.min(degree[id], BUSIEST);
      label[id] = isOwnVertex(id) ? priority << TAG_BITS | tag(id) : NONE;
      settled[id] = isHub && isOwnVertex(id);
    }
  }

  /** The labels at both ends of the pairs. */
  private int[] ends(RowBatch rows) {
    int[] ofPayer = rows.ofAccounts(label);
    rows.lookUpInPlace(label);
    IntArrayList ends = new IntArrayList();
    for (int row = 0; row < rows.rows; row++) {
      for (int pair = rows.start[row]; pair < rows.start[row + 1]; pair++) {
        if (rows.target[pair] != NONE) {
          ends.add(ofPayer[row]);
          ends.add(rows.target[pair]);
        }
      }
    }
    return ends.toIntArray();
  }

  /** Pairs of an id and its label, for those whose labels change or are settled by this. */
  private int[] vote(RowBatch rows) {
    int[] before = rows.ofAccounts(label);
    boolean[] wasSettled = new boolean[before.length];
    for (int row = 0; row < before.length; row++) {
      wasSettled[row] = settled[rows.account[row]];
    }
    Ballots ballots = new Ballots(rows, label);
    IntArrayList moves = new IntArrayList(2 * before.length);
    for (int row = 0; row < before.length; row++) {
      int winner = ballots.winner(row, before[row]);
      if (winner != NONE && (winner != before[row] || !wasSettled[row])) {
        moves.add(rows.account[row]);
        moves.add(winner);
      }
    }
    return moves.toIntArray();
  }

  private void move(int[] moves, IntPredicate movers) {
    Parallel.forRange(
        moves.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i += 2) {
            if (movers.test(moves[i])) {
              label[moves[i]] = moves[i + 1];
              settled[moves[i]] = true;
            }
          }
        });
  }

  /** Each unsettled account takes the highest of its payers' numbers as its label. */
  private void join(Function<RowBatch, int[]> numbers) {
    forIds((from, to) -> {
      for (int id = from; id < to; id++) highest[id] = settled[id] ? Integer.MAX_VALUE : NONE;
    });
    Pool<Raiser> raisers = new Pool<>(() -> new Raiser(highest));
    payments.forSample(1, rows -> raisers.use(each -> each.raise(rows, numbers.apply(rows))));
    forIds((from, to) -> {
      for (int id = from; id < to; id++) {
        label[id] = settled[id] || highest[id] == NONE ? label[id] : highest[id];
      }
    });
  }

  private void forIds(Parallel.Range body) {
    Parallel.forRange(label.length, GRAIN, body);
  }
}
