package org.crosscut.hub.round;

import java.util.ArrayList;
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

/**
 * Searches for the groups to propose. The graph has no payments with non-members, so households
 * look closed in it, and would take the places of rings. Where banks have such payments, the hub
 * therefore asks those banks what each member of each group leaks, before it fills its places. The
 * answers travel while the banks refine.
 */
final class Screening {
  /** The search has too few edges for more groups than this. */
  private static final int MOST_SCREENED = 1 << 21;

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
    int most = asked.length > 0 ? MOST_SCREENED : Shortlist.places(banks.total());
    return Shortlist.of(
        Shortlist.search(banks, most)
            .find(merged.graph(), survey, label, limit, members -> leaks(members, asked)),
        banks);
  }

  private int[] withNonMembers() {
    List<byte[]> told = Banks.hear(courier, banks.ranks(), Watchlist.NON_MEMBERS_TOPIC);
    return Indices.where(told.size(), bank -> Watchlist.decodeHasNonMembers(told.get(bank)));
  }

  /** Each account is a tally of its own, so a bank learns nothing of the groups. */
  private double[] leaks(int[] members, int[] asked) {
    List<int[]> places = new ArrayList<>();
    for (int bank : asked) {
      int[] own = Indices.where(members.length, i -> banks.owner(members[i]) == bank);
      int[] seats = Arrays.stream(own).map(i -> members[i] - banks.first(bank)).toArray();
      courier.send(bank, Watchlist.SCREEN_TOPIC, Watchlist.encodeEach(seats, banks.count(bank)));
      places.add(own);
    }
    TallySums sums = new TallySums(members.length);
    for (int i = 0; i < asked.length; i++) {
      sums.add(courier.receive(asked[i], Watchlist.SCREEN_TOPIC), places.get(i));
    }
    return IntStream.range(0, members.length).mapToDouble(sums::nonMembers).toArray();
  }
}
