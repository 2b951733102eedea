package org.crosscut.bank.round;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bank.align.HashOrder;
import org.crosscut.graph.Partition;
import org.crosscut.ledger.Accounts;

/**
 * The vertices of a bank's share: its own accounts block by block, then its ghosts bank by bank and
 * by a payer's block. Within those they stand in hash order, so the numbering, and all that is
 * drawn from it, is the same whatever mirrors have added to the dictionary. Only rank 0 holds it.
 *
 * @param account each vertex's dictionary id
 * @param blockStarts each block's first vertex, then the number of own vertices. Block 0 is the
 *     rest: accounts in no neighbourhood worth naming. The others are in order of falling size.
 * @param ghostStarts each bank's first ghost, then the number of vertices
 */
record Numbering(int[] account, int[] blockStarts, int[] ghostStarts) {
  static final Numbering NONE = new Numbering(new int[0], new int[0], new int[0]);

  /** Naming a smaller block costs more bits than it saves. */
  private static final int SMALLEST_BLOCK = 16;

  private static final int RANKS_TO_SPARE_ONE = 6;

  /** A ghost has few edges, and each ends on another rank, so they cost more than inner ones. */
  private static final int COST_OF_GHOST_EDGE = 3;

  /** {@code degree} and {@code neighbourhood} are by dictionary id. */
  static Numbering of(Share.Names names, int[] degree, int[] neighbourhood) {
    Accounts accounts = names.accounts();
    // Own accounts sort before every bank's ghosts.
    int[] side = new int[degree.length];
    Arrays.parallelSetAll(
        side, id -> accounts.bank(id) == names.bank() ? 0 : 1 + accounts.bank(id));
    int[] live = IntStream.range(0, degree.length).filter(id -> degree[id] > 0).toArray();
    Int2IntOpenHashMap blockOf =
        blocks(Arrays.stream(live).filter(id -> side[id] == 0).map(id -> neighbourhood[id]));
    int[] block = new int[degree.length];
    Arrays.parallelSetAll(block, id -> blockOf.get(neighbourhood[id]));

    int blocks = blockOf.size() + 1;
    int[] byHash = HashOrder.sort(live, names::hash, accounts::name);
    int[] byBlock = sortStably(byHash, block, starts(live, block, blocks));
    int[] sideStarts = starts(live, side, names.banks() + 1);
    int[] account = sortStably(byBlock, side, sideStarts.clone());
    return new Numbering(
        account,
        starts(Arrays.copyOf(account, sideStarts[1]), block, blocks),
        Arrays.copyOfRange(sideStarts, 1, sideStarts.length));
  }

  /** Where each key's ids would begin if they were sorted by key, and then their number. */
  private static int[] starts(int[] ids, int[] key, int keys) {
    int[] starts = new int[keys + 1];
    for (int id : ids) {
      starts[key[id] + 1]++;
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    return starts;
  }

  private static int[] sortStably(int[] ids, int[] key, int[] next) {
    int[] sorted = new int[ids.length];
    for (int id : ids) {
      sorted[next[key[id]]++] = id;
    }
    return sorted;
  }

  /** The block of each neighbourhood that is large enough; the map gives 0 for the others. */
  private static Int2IntOpenHashMap blocks(IntStream neighbourhoods) {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap();
    neighbourhoods.forEach(label -> sizes.addTo(label, 1));
    Int2IntOpenHashMap blockOf = new Int2IntOpenHashMap();
    sizes
        .keySet()
        .intStream()
        .filter(label -> sizes.get(label) >= SMALLEST_BLOCK)
        .mapToLong(label -> (long) -sizes.get(label) << Integer.SIZE | label)
        .sorted()
        .forEachOrdered(key -> blockOf.put((int) key, blockOf.size() + 1));
    return blockOf;
  }

  /** The vertex of each of the dictionary's {@code size} ids, or -1. */
  int[] vertexOfAccount(int size) {
    int[] vertex = new int[size];
    Arrays.fill(vertex, -1);
    for (int v = 0; v < account.length; v++) {
      vertex[account[v]] = v;
    }
    return vertex;
  }

  /**
   * Ranges of about equal cost. In a large team rank 0 gets none: it aligns meanwhile, and every
   * step would wait for it.
   */
  Partition balance(int[] degree, int ranks) {
    long total = IntStream.range(0, account.length).mapToLong(v -> cost(v, degree)).sum();
    int[] starts = new int[ranks + 1];
    int spared = ranks >= RANKS_TO_SPARE_ONE ? 1 : 0;
    long work = 0;
    for (int rank = 1, v = 0; rank < ranks; starts[rank++] = v) {
      while (work < total * (rank - spared) / (ranks - spared)) {
        work += cost(v++, degree);
      }
    }
    starts[ranks] = account.length;
    return new Partition(starts);
  }

  private long cost(int vertex, int[] degree) {
    return (degree[account[vertex]] + 1L) * (vertex < ghostStarts[0] ? 1 : COST_OF_GHOST_EDGE);
  }
}
