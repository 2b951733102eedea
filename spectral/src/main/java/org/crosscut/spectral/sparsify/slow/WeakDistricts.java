package org.crosscut.spectral.sparsify.slow;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.graph.pairs.Tiles;

/**
 * Makes a set of each <em>group</em> of whole districts that little joins to the rest. Groups begin
 * as single districts, and the two with most weight between them join, until all have. A group is a
 * bit for each of its districts.
 */
final class WeakDistricts {
  private final Tiles tiles;
  private final Forest forest;

  /** By one district and another, the weight between them. */
  private final double[][] crossing;

  private final Map<Integer, Integer> groupOfSet = new HashMap<>();

  WeakDistricts(Tiles tiles, Forest forest, double[][] crossing) {
    this.tiles = tiles;
    this.forest = forest;
    this.crossing = crossing;
  }

  /**
   * Adds the weak ones that do not have the main district.
   *
   * @param sizes by district, its volume and its entries
   */
  void add(int main, double[][] sizes) {
    int[] groups = IntStream.range(0, crossing.length).map(district -> 1 << district).toArray();
    for (int group : groups) addIfWeak(group, main, sizes);
    for (int count = groups.length; count > 2; count--) {
      int one = 0;
      int other = 1;
      for (int i = 0; i < count * count; i++) {
        if (i / count < i % count
            && between(groups[i / count], groups[i % count])
                > between(groups[one], groups[other])) {
          one = i / count;
          other = i % count;
        }
      }
      groups[one] |= groups[other];
      groups[other] = groups[count - 1];
      addIfWeak(groups[one], main, sizes);
    }
  }

  private IntStream districts(int group) {
    return IntStream.range(0, crossing.length).filter(district -> (group >>> district & 1) != 0);
  }

  private double between(int one, int other) {
    return districts(one)
        .mapToDouble(d -> districts(other).mapToDouble(e -> crossing[d][e]).sum())
        .sum();
  }

  /** The set has all that reaches into the group, but for other groups. */
  private void addIfWeak(int group, int main, double[][] sizes) {
    double cut = between(group, ~group);
    double volume = districts(group).mapToDouble(district -> sizes[district][0]).sum();
    double entries = districts(group).mapToDouble(district -> sizes[district][1]).sum();
    if ((group >>> main & 1) != 0 || !WeakSets.isWeak(cut, volume, entries)) return;
    int whole = forest.add(0, cut, true);
    groupOfSet.put(whole, group);
    int[] setOf = new int[tiles.own()];
    for (int i = 0; i < forest.members.size(); i++) {
      setOf[forest.members.getInt(i)] = forest.setOf.getInt(i);
    }
    districts(group)
        .flatMap(d -> IntStream.range(tiles.firstAccount(d), tiles.firstAccount(d + 1)))
        .forEach(account -> {
          if (setOf[account] == 0) setOf[account] = whole;
          int top = forest.top(setOf[account]);
          if (top != whole && (groupOfSet.getOrDefault(top, 0) & ~group) == 0) {
            forest.parents.set(top, whole);
          }
        });
    forest.members.clear();
    forest.setOf.clear();
    for (int account = 0; account < setOf.length; account++) {
      if (setOf[account] > 0) forest.addMember(account, setOf[account]);
    }
  }
}
