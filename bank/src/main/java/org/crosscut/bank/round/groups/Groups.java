package org.crosscut.bank.round.groups;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Tables;

/**
 * A bank's accounts, cut into groups of G to 2G - 1 within each region. Smaller groups are left
 * where a region is small, for {@link HeavyEnds}, and for accounts that only other banks pay: the
 * share says nothing of those, not even their component.
 *
 * @param ofRow each account's group
 * @param block by group, ascending: its region if that has several groups, else 0
 */
@SuppressWarnings("ArrayRecordComponent")
record Groups(int[] ofRow, int[] block) {
  private static final int FEWEST_GROUPS_IN_BLOCK = 4;

  /** Both arrays are by row; {@code region} is negative for an account that the share lacks. */
  static Groups cut(int[] region, int[] isHeavyEnd, int least) {
    int[] ofRow = new int[region.length];
    IntArrayList block = new IntArrayList();
    IntArrayList[] members = new IntArrayList[Arrays.stream(region).max().orElse(-1) + 1];
    Arrays.setAll(members, _ -> new IntArrayList());
    for (int row = 0; row < region.length; row++) {
      if (isHeavyEnd[row] == 0 && region[row] >= 0) {
        members[region[row]].add(row);
      } else {
        ofRow[row] = block.size();
        block.add(0);
      }
    }
    Arrays.sort(members, (a, b) -> Integer.compare(a.size(), b.size()));
    int blocks = 0;
    for (IntArrayList rows : members) {
      int pieces = Math.max(Math.min(1, rows.size()), rows.size() / least);
      for (int i = 0; i < rows.size(); i++) {
        ofRow[rows.getInt(i)] = block.size() + (int) ((long) i * pieces / rows.size());
      }
      int number = pieces < FEWEST_GROUPS_IN_BLOCK ? 0 : ++blocks;
      IntStream.range(0, pieces).forEach(_ -> block.add(number));
    }
    return new Groups(ofRow, block.toIntArray());
  }

  int count() {
    return block.length;
  }

  int blocks() {
    return count() == 0 ? 1 : block[count() - 1] + 1;
  }

  int[] sizes() {
    int[] sizes = new int[count()];
    Arrays.stream(ofRow).forEach(group -> sizes[group]++);
    return sizes;
  }

  /** The groups of the given accounts, once each and ascending. */
  int[] touchedBy(int[] rows) {
    boolean[] touched = new boolean[count()];
    Arrays.stream(rows).forEach(row -> touched[ofRow[row]] = true);
    return IntStream.range(0, count()).filter(group -> touched[group]).toArray();
  }

  /** For each of the given accounts, its group's place in {@code touched}. */
  int[] places(int[] rows, int[] touched) {
    int[] place = new int[count()];
    IntStream.range(0, touched.length).forEach(i -> place[touched[i]] = i);
    return Tables.select(place, Tables.select(ofRow, rows));
  }

  /** One account of each group. */
  int[] leaders() {
    int[] leader = new int[count()];
    IntStream.range(0, ofRow.length).forEach(row -> leader[ofRow[row]] = row);
    return leader;
  }
}
