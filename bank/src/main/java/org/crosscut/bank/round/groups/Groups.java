package org.crosscut.bank.round.groups;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Ranking;
import org.crosscut.bsp.Team;

/**
 * A bank's accounts, cut into groups of G to 2G - 1 within each region. Smaller groups are left
 * where a region is small, for {@link HeavyEnds}, and for accounts that only other banks pay: the
 * share says nothing of those, not even their component.
 *
 * @param ofRow the group of each of this rank's rows
 * @param blocks the groups, dealt to blocks as if those were ranks. A region that has several
 *     groups is a block, and all other groups are in block 0.
 */
record Groups(int[] ofRow, Partition blocks) {
  private static final int FEWEST_GROUPS_IN_BLOCK = 4;
  private static final int ALONE = 0;

  /**
   * Each rank gives a stretch of the rows, in order of rank. Collective.
   *
   * @param region negative for an account that stays alone
   */
  static Groups cut(Team team, int[] region, int least) {
    int[] key = Arrays.stream(region).map(r -> r < 0 ? ALONE : r + 1).toArray();
    int keys = 1 + (int) Collectives.max(team, (long) Arrays.stream(key).max().orElse(ALONE));
    Ranking ranking = Ranking.of(team, key, keys);
    int[] size = ranking.totals();
    int[] pieces = new int[keys];
    Arrays.setAll(
        pieces, k -> k == ALONE ? size[k] : Math.max(Math.min(1, size[k]), size[k] / least));
    int[] bySize = IntStream.range(ALONE + 1, keys).toArray();
    IntArrays.mergeSort(bySize, (a, b) -> Integer.compare(size[a], size[b]));
    int[] first = new int[keys];
    IntArrayList blockStarts = IntArrayList.of(0);
    int groups = pieces[ALONE];
    for (int k : bySize) {
      first[k] = groups;
      if (pieces[k] >= FEWEST_GROUPS_IN_BLOCK) {
        blockStarts.add(groups);
      }
      groups += pieces[k];
    }
    blockStarts.add(groups);
    int[] ofRow = new int[key.length];
    Arrays.setAll(
        ofRow,
        row ->
            first[key[row]]
                + (int) ((long) ranking.place()[row] * pieces[key[row]] / size[key[row]]));
    return new Groups(ofRow, new Partition(blockStarts.toIntArray()));
  }

  int count() {
    return blocks.total();
  }
}
