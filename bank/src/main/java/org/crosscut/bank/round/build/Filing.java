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
 * between 0 and 1, drawn from its name. A <em>band</em> has the payers in one range of lots.
 */
final class Filing {
  static final int THIRDS = 3;

  /** The first band is the sample for {@link Degrees}, unless the bank is small. */
  private static final double[] LEAST_LOTS = {
    0, 1.0 / Degrees.PAIRS_A_SAMPLED_ONE, 1.0 / 3, 2.0 / 3
  };

  private static final int RANGES = LEAST_LOTS.length;
  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(Snapshot.SHARDS);

  record Batch(int band, RowFile.Stored stored) {}

  final Residue residue = new Residue();

  private final ShareSource source;
  private final Holders holders;
  private final int[] payees;
  private final long[] isPaid;
  private final RowBatch rows = new RowBatch();

  /** It notes by id how many payees each payer has, and the {@link Bits} of those that are paid. */
  Filing(ShareSource source, Holders holders, int[] payees, long[] isPaid) {
    this.source = source;
    this.holders = holders;
    this.payees = payees;
    this.isPaid = isPaid;
  }

  static double lot(long hash) {
    return Hashing.unit(Hashing.mix(0, hash));
  }

  static double leastLot(int band) {
    return LEAST_LOTS[band];
  }

  static boolean splitsABand(double lot) {
    return lot < 1 && Arrays.binarySearch(LEAST_LOTS, lot) < 0;
  }

  static int thirdOf(int band) {
    return Math.max(0, band - 1);
  }

  /** By band, so that the order of the rows does not depend on where a voter's batches end. */
  List<Batch> read(int shard, RowFile file) {
    List<Batch> batches = new ArrayList<>();
    source.read(
        shard,
        new ShardReader.PairVisitor() {
          @Override
          public void paid(EdgeList pairs) {
            int[] ends = sort(holders.hasStrangers() ? withoutStrangers(pairs) : pairs);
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
      int holder = holders.holder(all.to()[i]);
      if (holder < 0) residue.addStranger(all.from()[i], all.to()[i], all.weight()[i]);
      kept.addIf(~holder >>> 31, all.from()[i], all.to()[i], all.weight()[i]);
    }
    return kept;
  }

  /** Makes rows of the pairs, and returns the row at which each band ends. */
  private int[] sort(EdgeList pairs) {
    int size = pairs.size();
    if (size == 0) return new int[0];
    residue.addPairs(size, pairs.from(), pairs.to(), pairs.weight());
    int first = least(pairs.from(), size);
    int[] byLine = new int[toLinesInPlace(pairs.from(), size, first)];
    count(size, pairs.from(), byLine);
    int[] ends = layOut(payers(first, byLine), first, byLine);
    rows.reserve(0, size);
    deal(size, pairs.from(), pairs.to(), pairs.weight(), byLine);
    Bits.addAll(isPaid, pairs.to(), size);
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

  private static void count(int size, int[] line, int[] byLine) {
    Hoist.arrays(line, byLine);
    for (int i = 0; i < size; i++) byLine[line[i]]++;
  }

  private static int[] payers(int first, int[] byLine) {
    int[] payers = new int[byLine.length];
    int count = 0;
    for (int line = 0; line < byLine.length; line++) {
      payers[count] = first + (line << SHARD_BITS);
      count += -byLine[line] >>> 31;
    }
    return Arrays.copyOf(payers, count);
  }

  /** Leaves where each line's pairs begin. */
  private int[] layOut(int[] payers, int first, int[] byLine) {
    int[] band = bands(payers);
    int[] next = new int[RANGES];
    for (int its : band) next[its]++;
    Counts.toStartsInPlace(next);
    rows.reserve(payers.length, 0);
    rows.rows = payers.length;
    for (int i = 0; i < payers.length; i++) rows.account[next[band[i]]++] = payers[i];
    for (int row = 0; row < payers.length; row++) {
      int payer = rows.account[row];
      int count = byLine[payer - first >>> SHARD_BITS];
      byLine[payer - first >>> SHARD_BITS] = rows.start[row];
      rows.start[row + 1] = rows.start[row] + count;
      payees[payer] = count;
    }
    return next;
  }

  private void deal(int size, int[] line, int[] payee, float[] weight, int[] next) {
    int[] targets = rows.target;
    float[] weights = rows.weight;
    Hoist.arrays(line, payee, weight);
    Hoist.arrays(next, targets, weights);
    for (int i = 0; i < size; i++) {
      int pair = next[line[i]]++;
      targets[pair] = payee[i];
      weights[pair] = weight[i];
    }
  }

  /** In a short loop the cache's misses overlap. */
  private int[] bands(int[] payers) {
    long[] hash = new long[payers.length];
    int[] band = new int[payers.length];
    for (int i = 0; i < payers.length; i++) hash[i] = holders.hash(payers[i]);
    for (int i = 0; i < payers.length; i++) {
      double lot = lot(hash[i]);
      band[i] = (int) (THIRDS * lot) + Math.min(1, (int) (Degrees.PAIRS_A_SAMPLED_ONE * lot));
    }
    return band;
  }
}
