package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.hub.analysis.Shortlist;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.rings.Group;

/**
 * Searches for the groups to propose. The graph has no payments with non-members, so households
 * look closed in it, and would take the places of rings. Where banks have such payments, the hub
 * therefore finds many more groups than it has places, and asks those banks what each one leaks.
 * The answers travel beside the banks' refined labels.
 */
final class Screening {
  /** So many groups are screened for each place. A member costs a few bytes. */
  private static final int GROUPS_A_PLACE = 32;

  private final Merged merged;
  private final Partition banks;
  private final Courier courier;

  Screening(Merged merged, Courier courier) {
    this.merged = merged;
    this.banks = merged.tiling().banks();
    this.courier = courier;
  }

  /** Empty except at rank 0. Collective. */
  Shortlist run(Survey survey, int[] label, int limit) {
    Team team = merged.graph().team();
    int[] asked = Collectives.broadcast(team, team.rank() == 0 ? withNonMembers() : new int[0]);
    int most = Shortlist.places(banks.total()) * (asked.length == 0 ? 1 : GROUPS_A_PLACE);
    List<Group> found = Shortlist.search(banks, most).find(merged.graph(), survey, label, limit);
    return Shortlist.of(team.rank() == 0 && asked.length > 0 ? screen(found, asked) : found, banks);
  }

  private int[] withNonMembers() {
    List<byte[]> told = Banks.hear(courier, banks.ranks(), Watchlist.NON_MEMBERS_TOPIC);
    return Indices.where(told.size(), bank -> Watchlist.decodeHasNonMembers(told.get(bank)));
  }

  /** The groups that still qualify, with what they leak. */
  private List<Group> screen(List<Group> found, int[] asked) {
    List<LongArrayList> rows =
        IntStream.range(0, banks.ranks()).mapToObj(_ -> new LongArrayList()).toList();
    for (int group = 0; group < found.size(); group++) {
      for (int member : found.get(group).members()) {
        int bank = banks.owner(member);
        rows.get(bank).add((long) (member - banks.first(bank)) << Integer.SIZE | group);
      }
    }
    List<int[]> groupOfTally =
        Arrays.stream(asked).mapToObj(bank -> ask(bank, rows.get(bank), found.size())).toList();
    TallySums sums = new TallySums(found.size());
    for (int i = 0; i < asked.length; i++) {
      sums.add(courier.receive(asked[i], Watchlist.SCREEN_TOPIC), groupOfTally.get(i));
    }
    return IntStream.range(0, found.size())
        .mapToObj(group -> found.get(group).leaking(sums.nonMembers(group)))
        .filter(Group::qualifies)
        .toList();
  }

  /**
   * Each of {@code sightings} is a row and then its group. Tallies are numbered as the rows come,
   * which says nothing of the groups' order. Returns each one's group.
   */
  private int[] ask(int bank, LongArrayList sightings, int groups) {
    long[] sorted = sightings.longStream().sorted().toArray();
    int[] tallyOfGroup = new int[groups];
    Arrays.fill(tallyOfGroup, -1);
    IntArrayList groupOfTally = new IntArrayList();
    int[] tally = new int[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      int group = (int) sorted[i];
      if (tallyOfGroup[group] < 0) {
        tallyOfGroup[group] = groupOfTally.size();
        groupOfTally.add(group);
      }
      tally[i] = tallyOfGroup[group];
    }
    int[] seats = Arrays.stream(sorted).mapToInt(pair -> (int) (pair >>> Integer.SIZE)).toArray();
    Watchlist list = new Watchlist(new int[0], groupOfTally.size(), seats, tally);
    courier.send(bank, Watchlist.SCREEN_TOPIC, list.encode(banks.count(bank)));
    return groupOfTally.toIntArray();
  }
}
