package org.crosscut.bsp;

import java.util.Arrays;
import org.crosscut.base.Counts;

/**
 * Where a stable sort by key would put items that lie in order over the ranks.
 *
 * @param place for each of this rank's items, how many earlier ones have its key
 * @param totals by key, the items of all ranks
 */
public record Ranking(int[] place, int[] totals) {
  /** Each rank adds up the counts of one range of the keys. Collective. */
  public static Ranking of(Team team, int[] key, int keys) {
    int[] counts = new int[keys];
    for (int each : key) {
      counts[each]++;
    }
    Partition ranges = Partition.even(keys, team.size());
    int[][] parts = new int[team.size()][];
    Arrays.setAll(parts, r -> Arrays.copyOfRange(counts, ranges.first(r), ranges.first(r + 1)));
    int[][] byRank = Collectives.exchange(team, parts);
    int[] sums = new int[ranges.count(team.rank())];
    Arrays.setAll(sums, column -> Counts.toStartsInPlace(byRank, column, 0));
    int[][] earlier = Collectives.exchange(team, byRank);
    for (int rank = 0; rank < earlier.length; rank++) {
      System.arraycopy(earlier[rank], 0, counts, ranges.first(rank), ranges.count(rank));
    }
    int[] place = new int[key.length];
    for (int item = 0; item < key.length; item++) {
      place[item] = counts[key[item]]++;
    }
    return new Ranking(place, Collectives.allGather(team, sums));
  }
}
