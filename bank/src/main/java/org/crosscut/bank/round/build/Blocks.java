package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.jspecify.annotations.Nullable;

/**
 * The neighbourhoods that are worth naming, numbered from 1, and within each district in order of
 * falling size. Block 0 is the rest.
 *
 * <p>A small rest is dealt among the blocks instead. It has the processors and the accounts that
 * mostly pay other banks, so its tiles would be the slowest of every pass.
 */
final class Blocks {
  /** Naming a smaller block costs more bits than it saves. */
  static final int SMALLEST_BLOCK = 16;

  /** Dealing out this part of the accounts costs each pair within a block 0.23 bits. */
  private static final double LARGEST_REST_DEALT = 0.15;

  private static final int GRAIN = 1 << 18;

  private final Int2IntOpenHashMap blockOfLabel = new Int2IntOpenHashMap();

  /** The accounts of blocks 1 and on, as if those were ranks; null if the rest stays together. */
  private final @Nullable Partition hosts;

  /** {@code sizes} counts the own accounts of each label. */
  Blocks(Int2IntOpenHashMap sizes, int districts) {
    long[] falling =
        sizes.int2IntEntrySet().stream()
            .filter(size -> size.getIntValue() >= SMALLEST_BLOCK)
            .mapToLong(size -> (long) -size.getIntValue() << Integer.SIZE | size.getIntKey())
            .sorted()
            .limit(Numbering.MOST_BLOCKS - 1)
            .toArray();
    long[] large = dealt(falling, districts);
    int[] starts = new int[large.length + 1];
    for (int i = 0; i < large.length; i++) {
      blockOfLabel.put((int) large[i], i + 1);
      starts[i + 1] = starts[i] - (int) (large[i] >> Integer.SIZE);
    }
    int accounts = sizes.values().intStream().sum();
    boolean isDealt =
        large.length > 0 && starts[large.length] >= (1 - LARGEST_REST_DEALT) * accounts;
    this.hosts = isDealt ? new Partition(starts) : null;
  }

  /**
   * Each goes to the district that has fewest accounts. A large block costs more for each pair, and
   * the first range would otherwise have them all.
   */
  private static long[] dealt(long[] falling, int districts) {
    long[] accounts = new long[districts];
    LongArrayList[] byDistrict = new LongArrayList[districts];
    Arrays.setAll(byDistrict, _ -> new LongArrayList());
    for (long block : falling) {
      int least = 0;
      for (int d = 1; d < districts; d++) least = accounts[d] < accounts[least] ? d : least;
      accounts[least] -= block >> Integer.SIZE;
      byDistrict[least].add(block);
    }
    return Arrays.stream(byDistrict).flatMapToLong(LongArrayList::longStream).toArray();
  }

  /**
   * Replaces each id's label by its block, which is 0 for one with no pair, and returns the number
   * of blocks.
   */
  static int nameInPlace(Holders holders, byte[] degree, int[] label, int districts) {
    List<Int2IntOpenHashMap> parts =
        Parallel.mapRanges(
            label.length, GRAIN, (from, to) -> sizes(holders, degree, label, from, to));
    // Sized at once: keys that come in another table's order would pile up in a growing one.
    Int2IntOpenHashMap sizes =
        new Int2IntOpenHashMap(parts.stream().mapToInt(Int2IntOpenHashMap::size).sum());
    parts.forEach(part -> part.forEach(sizes::addTo));
    Blocks blocks = new Blocks(sizes, districts);
    Parallel.forRange(
        label.length,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            label[id] = degree[id] > 0 ? blocks.of(label[id]) : 0;
          }
        });
    return blocks.blockOfLabel.size() + 1;
  }

  /** The own vertices of each label. */
  private static Int2IntOpenHashMap sizes(
      Holders holders, byte[] degree, int[] label, int from, int to) {
    Int2IntOpenHashMap sizes = new Int2IntOpenHashMap();
    for (int id = from; id < to; id++) {
      if (degree[id] > 0 && holders.isOwn(id)) sizes.addTo(label[id], 1);
    }
    return sizes;
  }

  int of(int label) {
    int block = blockOfLabel.get(label);
    return block > 0 || hosts == null
        ? block
        : 1 + hosts.owner(Math.floorMod(Hashing.mix(0, label), hosts.total()));
  }
}
