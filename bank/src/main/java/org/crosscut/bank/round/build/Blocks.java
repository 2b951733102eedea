package org.crosscut.bank.round.build;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;

/**
 * The neighbourhoods that are worth naming, numbered from 1 in order of falling size. Block 0 is
 * the rest. Every rank knows them all.
 */
final class Blocks {
  /** Naming a smaller block costs more bits than it saves. */
  private static final int SMALLEST_BLOCK = 16;

  private final Int2IntOpenHashMap blockOfLabel = new Int2IntOpenHashMap();

  /** Collective. {@code sizes} counts this rank's own accounts by their neighbourhood's label. */
  Blocks(Team team, Int2IntOpenHashMap sizes) {
    long[] large =
        addUp(team, sizes).int2IntEntrySet().stream()
            .filter(size -> size.getIntValue() >= SMALLEST_BLOCK)
            .mapToLong(size -> (long) -size.getIntValue() << Integer.SIZE | size.getIntKey())
            .toArray();
    Arrays.stream(Collectives.allGather(team, large))
        .sorted()
        .forEachOrdered(key -> blockOfLabel.put((int) key, blockOfLabel.size() + 1));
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
    return blockOfLabel.get(label);
  }
}
