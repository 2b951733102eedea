package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.jspecify.annotations.Nullable;

/**
 * The neighbourhoods that are worth naming, numbered from 1 in order of falling size. Block 0 is
 * the rest. Every rank knows them all.
 *
 * <p>A small rest is dealt among the blocks instead. It has the processors and the accounts that
 * mostly pay other banks, so a rank that held it all would be late for every step at the boundary.
 */
final class Blocks {
  /** Naming a smaller block costs more bits than it saves. */
  private static final int SMALLEST_BLOCK = 16;

  /** Dealing out this part of the accounts costs each pair within a block 0.23 bits. */
  private static final double LARGEST_REST_DEALT = 0.15;

  private final Int2IntOpenHashMap blockOfLabel = new Int2IntOpenHashMap();

  /** The accounts of blocks 1 and on, as if those were ranks; null if the rest stays together. */
  private final @Nullable Partition hosts;

  /** Collective. {@code sizes} counts this rank's own accounts by their neighbourhood's label. */
  Blocks(Team team, Int2IntOpenHashMap sizes) {
    long[] large =
        addUp(team, sizes).int2IntEntrySet().stream()
            .filter(size -> size.getIntValue() >= SMALLEST_BLOCK)
            .mapToLong(size -> (long) -size.getIntValue() << Integer.SIZE | size.getIntKey())
            .toArray();
    long[] all = Arrays.stream(Collectives.allGather(team, large)).sorted().toArray();
    int[] starts = new int[all.length + 1];
    for (int i = 0; i < all.length; i++) {
      blockOfLabel.put((int) all[i], i + 1);
      starts[i + 1] = starts[i] - (int) (all[i] >> Integer.SIZE);
    }
    long accounts = Collectives.sum(team, sizes.values().intStream().asLongStream().sum());
    boolean isDealt = all.length > 0 && starts[all.length] >= (1 - LARGEST_REST_DEALT) * accounts;
    this.hosts = isDealt ? new Partition(starts) : null;
  }

  /** The whole sizes of the labels that fall to this rank. */
  private static Int2IntOpenHashMap addUp(Team team, Int2IntOpenHashMap sizes) {
    IntArrayList[] pairs = new IntArrayList[team.size()];
    Arrays.setAll(pairs, _ -> new IntArrayList());
    sizes
        .int2IntEntrySet()
        .fastForEach(size -> {
          IntArrayList list = pairs[size.getIntKey() % team.size()];
          list.add(size.getIntKey());
          list.add(size.getIntValue());
        });
    int[][] messages = Arrays.stream(pairs).map(IntArrayList::toIntArray).toArray(int[][]::new);
    // Sized at once: keys that come in another table's order would pile up in a growing one.
    int[] arrived = Tables.join(Arrays.asList(Collectives.exchange(team, messages)));
    Int2IntOpenHashMap totals = new Int2IntOpenHashMap(arrived.length / 2);
    for (int i = 0; i < arrived.length; i += 2) {
      totals.addTo(arrived[i], arrived[i + 1]);
    }
    return totals;
  }

  int count() {
    return blockOfLabel.size() + 1;
  }

  int of(int label) {
    int block = blockOfLabel.get(label);
    return block > 0 || hosts == null
        ? block
        : 1 + hosts.owner(Math.floorMod(Hashing.mix(0, label), hosts.total()));
  }
}
