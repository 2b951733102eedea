package org.crosscut.bank.round.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.ShardReader;
import org.crosscut.ledger.Snapshot;

/**
 * One thread's way from shards to the rows of {@link Payments}. Each payer has a <em>lot</em>
 * between 0 and 1, drawn from its name. A <em>band</em> has the payers in one range of lots, either
 * of those that have a kept block or of the newcomers.
 */
final class Filing {
  static final int THIRDS = 3;
  static final int KEPT = 1 << 30;
  static final int PAID = 1 << 29;

  /** The first band is the sample for {@link Degrees}, unless the bank is small. */
  private static final double[] LEAST_LOTS = {
    0, 1.0 / Degrees.PAIRS_A_SAMPLED_ONE, 1.0 / 3, 2.0 / 3
  };

  private static final int RANGES = LEAST_LOTS.length;
  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(Snapshot.SHARDS);

  record Batch(int band, RowFile.Stored stored) {}

  final Residue residue = new Residue();

  private final ShareSource source;
  private final int[] payees;
  private final int[] state;
  private final Raiser raiser;
  private final boolean hasStrangers;
  private final long[] hashes = new long[1 << 10];
  private final RowBatch rows = new RowBatch();

  /**
   * It notes by id how many payees each payer has.
   *
   * @param state by id, {@link #KEPT} and a block, or zero. One miss of the cache then marks a
   *     payee {@link #PAID} and, if it has no block, gives it the highest of its payers'.
   */
  Filing(ShareSource source, int[] payees, int[] state) {
    this.source = source;
    this.payees = payees;
    this.state = state;
    this.raiser = new Raiser(state, PAID);
    this.hasStrangers = source.hasStrangers();
  }

  /** Negative if it is only a payer's. */
  static int blockOf(int state) {
    return (state & PAID - 1) * (2 * (state / KEPT) - 1);
  }

  static double lot(long hash) {
    return Hashing.unit(Hashing.mix(0, hash));
  }

  static double leastLot(int band) {
    return LEAST_LOTS[band % RANGES];
  }

  static boolean splitsABand(double lot) {
    return lot < 1 && Arrays.binarySearch(LEAST_LOTS, lot) < 0;
  }

  static int thirdOf(int band) {
    return Math.max(0, band % RANGES - 1);
  }

  static boolean isOfNewcomers(int band) {
    return band >= RANGES;
  }

  /** By band, so that the order of the rows does not depend on where a voter's batches end. */
  List<Batch> read(int shard, RowFile file) {
    List<Batch> batches = new ArrayList<>();
    source.read(
        shard,
        new ShardReader.PairVisitor() {
          @Override
          public void paid(EdgeList pairs) {
            int[] ends = sort(hasStrangers ? withoutStrangers(pairs) : pairs);
            for (int band = 0, first = 0; band < ends.length; first = ends[band++]) {
              if (first < ends[band])
                batches.add(new Batch(band, file.append(rows, first, ends[band])));
            }
          }

          @Override
          public void cancelled(int payee, long count) {
            residue.addCancelled(payee, count);
          }
        });
    batches.sort(Comparator.comparingInt(Batch::band));
    return batches;
  }

  private EdgeList withoutStrangers(EdgeList all) {
    EdgeList kept = new EdgeList(all.from(), all.to(), all.weight(), 0);
    for (int i = 0; i < all.size(); i++) {
      int holder = source.holder(all.to()[i]);
      if (holder < 0) residue.addStranger(all.from()[i], all.to()[i], all.weight()[i]);
      kept.addIf(~holder >>> 31, all.from()[i], all.to()[i], all.weight()[i]);
    }
    return kept;
  }

  /** Makes rows of the pairs, and returns the row at which each band ends. */
  private int[] sort(EdgeList pairs) {
    int size = pairs.size();
    if (size == 0) return new int[0];
    int first = least(pairs.from(), size);
    long[] byLine = new long[toLinesInPlace(pairs.from(), size, first)];
    for (int from = 0; from < size; from += hashes.length) {
      count(pairs, from, Math.min(hashes.length, size - from), first, byLine);
    }
    int[] ends = layOut(payers(first, byLine), first, byLine);
    rows.reserve(0, size);
    deal(size, pairs.from(), pairs.to(), pairs.weight(), byLine);
    int[] blocks = rows.ofAccounts(state);
    for (int row = 0; row < blocks.length; row++) blocks[row] = Math.max(0, blockOf(blocks[row]));
    raiser.raise(rows, blocks);
    return ends;
  }

  private static int least(int[] payer, int size) {
    int least = payer[0];
    for (int i = 0; i < size; i++) least = Math.min(least, payer[i]);
    return least;
  }

  /** A <em>line</em> counts the shard's ids from the first payer. Returns how many there are. */
  private static int toLinesInPlace(int[] payer, int size, int first) {
    int last = 0;
    Hoist.arrays(payer, payer);
    for (int i = 0; i < size; i++) {
      payer[i] = payer[i] - first >>> SHARD_BITS;
      last = Math.max(last, payer[i]);
    }
    return last + 1;
  }

  /** Leaves each line's checksum above its number of pairs. */
  private void count(EdgeList pairs, int from, int size, int first, long[] byLine) {
    int[] line = pairs.from();
    int[] payee = pairs.to();
    float[] weight = pairs.weight();
    long[] ofPair = hashes;
    Hoist.arrays(line, payee, weight, byLine, ofPair);
    for (int i = from; i < from + size; i++) {
      long hash = Residue.hashOf(first + (line[i] << SHARD_BITS), payee[i], weight[i]);
      byLine[line[i]] += hash & -1L << Integer.SIZE | 1;
      ofPair[i - from] = hash & -1L << Integer.SIZE | Residue.keyOf(payee[i]) & Residue.BUCKETS - 1;
    }
    residue.addChecksums(size, ofPair);
  }

  private static int[] payers(int first, long[] byLine) {
    int[] payers = new int[byLine.length];
    int count = 0;
    for (int line = 0; line < byLine.length; line++) {
      payers[count] = first + (line << SHARD_BITS);
      count += -(int) byLine[line] >>> 31;
    }
    return Arrays.copyOf(payers, count);
  }

  /** Leaves where each line's pairs begin. */
  private int[] layOut(int[] payers, int first, long[] byLine) {
    int[] band = bands(payers);
    int[] next = new int[2 * RANGES];
    for (int its : band) next[its]++;
    Counts.toStartsInPlace(next);
    rows.reserve(payers.length, 0);
    rows.rows = payers.length;
    for (int i = 0; i < payers.length; i++) rows.account[next[band[i]]++] = payers[i];
    for (int row = 0; row < payers.length; row++) {
      int payer = rows.account[row];
      long tally = byLine[payer - first >>> SHARD_BITS];
      byLine[payer - first >>> SHARD_BITS] = rows.start[row];
      rows.start[row + 1] = rows.start[row] + (int) tally;
      payees[payer] = (int) tally;
      residue.addChecksum(payer, (int) (tally >>> Integer.SIZE));
    }
    return next;
  }

  private void deal(int size, int[] line, int[] payee, float[] weight, long[] next) {
    int[] targets = rows.target;
    float[] weights = rows.weight;
    Hoist.arrays(line, payee, weight);
    Hoist.arrays(next, targets, weights);
    for (int i = 0; i < size; i++) {
      int pair = (int) next[line[i]]++;
      targets[pair] = payee[i];
      weights[pair] = weight[i];
    }
  }

  /** In a short loop the cache's misses overlap. */
  private int[] bands(int[] payers) {
    long[] hash = new long[payers.length];
    int[] band = new int[payers.length];
    for (int i = 0; i < payers.length; i++) {
      hash[i] = source.hash(payers[i]);
      band[i] = state[payers[i]];
    }
    for (int i = 0; i < payers.length; i++) {
      double lot = lot(hash[i]);
      int range = (int) (THIRDS * lot) + Math.min(1, (int) (Degrees.PAIRS_A_SAMPLED_ONE * lot));
      band[i] = range + (band[i] < KEPT ? RANGES : 0);
    }
    return band;
  }
}
