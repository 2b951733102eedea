package org.crosscut.hub.analysis;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.ints.IntSortedSets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.bsp.Partition;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Candidate.FoundAs;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;
import org.crosscut.spectral.rings.Group;
import org.crosscut.spectral.rings.RingSearch;

/**
 * The groups that the banks are asked to score. A group's number is its place here.
 *
 * @param banks the ranges of global ids that the banks hold
 */
public record Shortlist(List<Proposal> groups, Partition banks) {
  /** Each candidate costs a few hundred bytes, so their number follows the graph's size. */
  private static final int VERTICES_A_CANDIDATE = 2000;

  private static final int FEWEST_PLACES = 400;

  /** A candidate counts as its cluster if they share this much of their union. */
  private static final double SAME_SET = 0.8;

  /** {@code members} are global ids. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Proposal(int[] members, double links, double score) {}

  /** For so many of the best groups, by the score that the sparsifier gives them. */
  public static RingSearch search(Partition banks, int most) {
    return new RingSearch(banks, most, Shortlist::score);
  }

  private static double score(Group group) {
    return Math.max(0, Candidate.score(group.acrossBanks(), group.links(), group.kept()));
  }

  /** The best of these groups, as many as there are places. */
  public static Shortlist of(List<Group> found, Partition banks) {
    return new Shortlist(
        found.stream()
            .map(group ->
                new Proposal(group.members(), Candidate.roundLinks(group.links()), score(group)))
            .sorted(Comparator.comparingDouble(Proposal::score).reversed())
            .limit(places(banks.total()))
            .toList(),
        banks);
  }

  /** The most groups that a list may have. */
  public static int places(long accounts) {
    return Math.clamp(accounts / VERTICES_A_CANDIDATE, FEWEST_PLACES, Watchlist.MOST_GROUPS);
  }

  /** An earlier round's candidates, in their order, by the rows that their members have now. */
  static Shortlist again(List<Candidate> earlier, List<EarlierRings> byBank, Partition banks) {
    Map<Integer, IntSortedSet> members = new HashMap<>();
    for (int bank = 0; bank < byBank.size(); bank++) {
      int[] told = byBank.get(bank).members();
      for (int i = 0; i < told.length; i += 2) {
        members
            .computeIfAbsent(told[i + 1], _ -> new IntAVLTreeSet())
            .add(banks.first(bank) + told[i]);
      }
    }
    return new Shortlist(
        earlier.stream()
            .map(was ->
                new Proposal(
                    members.getOrDefault(was.group(), IntSortedSets.EMPTY_SET).toIntArray(),
                    was.links(),
                    was.score()))
            .toList(),
        banks);
  }

  /** A group's accounts at each bank. */
  private List<Long> accountsByBank(int number) {
    long[] byBank = new long[banks.ranks()];
    for (int member : groups.get(number).members()) {
      byBank[banks.owner(member)]++;
    }
    return Arrays.stream(byBank).boxed().toList();
  }

  /**
   * The groups that qualify on raw edges too, whichever way the banks rounded, best first.
   *
   * @param labelled all banks' counts of members by group and published label
   */
  public List<Candidate> rank(
      TallySums sums, List<RingOverlaps.Cell> labelled, int k, ClusterTable clusters) {

    List<Int2IntSortedMap> byCluster =
        Stream.<Int2IntSortedMap>generate(Int2IntAVLTreeMap::new).limit(groups.size()).toList();
    labelled.forEach(
        cell -> byCluster.get(cell.group()).mergeInt(cell.other(), cell.accounts(), Integer::sum));
    return IntStream.range(0, groups.size())
        .filter(n ->
            Group.qualifies(
                sums.leastInside(n), sums.mostLeak(n), sums.acrossBanks(n), groups.get(n).links()))
        .mapToObj(number -> candidate(number, sums, byCluster.get(number), k, clusters))
        .sorted(Comparator.<Candidate>comparingDouble(Candidate::score).reversed())
        .toList();
  }

  private Candidate candidate(
      int number, TallySums sums, Int2IntSortedMap byCluster, int k, ClusterTable clusters) {

    List<Long> byBank = accountsByBank(number);
    int main =
        Collections.max(
                byCluster.int2IntEntrySet(), Comparator.comparingInt(Int2IntMap.Entry::getIntValue))
            .getIntKey();
    int shared = byCluster.get(main);
    long union =
        byBank.stream().mapToLong(Long::longValue).sum() + clusters.get(main).accounts() - shared;
    FoundAs whole = main < k ? FoundAs.CLUSTER : FoundAs.ISLAND;

    return new Candidate(
        number,
        byBank,
        sums.volume(number),
        sums.cut(number),
        sums.nonMembers(number),
        sums.smallerSide(number),
        sums.acrossBanks(number) / sums.inside(number),
        groups.get(number).links(),
        main,
        shared >= SAME_SET * union ? whole : FoundAs.HIDDEN);
  }
}
