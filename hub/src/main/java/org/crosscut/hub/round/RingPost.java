package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.hub.analysis.Shortlist;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.wire.RingOverlaps;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Searches for ring candidates, and has the banks score them. The search runs while the banks
 * refine, and their answers travel beside the clusters' sums, so the round waits for no new trip.
 */
final class RingPost {
  private final Merged merged;
  private final Layout layout;
  private final Team team;

  /** Empty except at rank 0. */
  private final Shortlist shortlist;

  /** The global ids of all groups' members, ascending. */
  private final int[] members;

  /** By bank, the group that each of its tallies stands for. */
  private final List<int[]> groupOfTally = new ArrayList<>();

  /** Collective. */
  RingPost(Merged merged, Shortlist shortlist) {
    this.merged = merged;
    this.layout = merged.layout();
    this.team = merged.graph().team();
    this.shortlist = shortlist;
    int[] all = Tables.join(shortlist.groups().stream().map(Shortlist.Proposal::members).toList());
    Arrays.sort(all);
    this.members = Collectives.broadcast(team, all);
  }

  /** Sends each bank its watchlist. Collective. */
  void send(Courier courier, String topic) {
    BitSet isMember = new BitSet();
    Arrays.stream(members).forEach(isMember::set);
    int[] sightings = Collectives.gather(team, merged.ghosts().sightings(isMember));
    if (team.rank() > 0) {
      return;
    }
    Int2IntOpenHashMap groupOf = new Int2IntOpenHashMap();
    for (int group = 0; group < shortlist.groups().size(); group++) {
      for (int member : shortlist.groups().get(group).members()) {
        groupOf.put(member, group);
      }
    }
    List<LongArrayList> byBank =
        IntStream.range(0, layout.banks()).mapToObj(_ -> new LongArrayList()).toList();
    Partition banks = shortlist.banks();
    for (int member : members) {
      int bank = banks.owner(member);
      byBank.get(bank).add((long) (member - banks.first(bank)) << 32 | groupOf.get(member));
    }
    for (int i = 0; i < sightings.length; i += 3) {
      byBank.get(sightings[i]).add((long) sightings[i + 1] << 32 | groupOf.get(sightings[i + 2]));
    }
    for (int bank = 0; bank < layout.banks(); bank++) {
      Watchlist list = watchlist(bank, byBank.get(bank).longStream().sorted().toArray());
      courier.send(bank, topic, list.encode(banks.count(bank) + layout.ghosts().count(bank)));
    }
  }

  /**
   * Tallies that have no member at the bank are numbered as their ghosts come, which says nothing
   * of the groups' order. Each of {@code sightings} is a seat and then its group, ascending.
   */
  private Watchlist watchlist(int bank, long[] sightings) {
    int[] seats = Arrays.stream(sightings).mapToInt(pair -> (int) (pair >>> 32)).toArray();
    int[] tally = Arrays.stream(sightings).mapToInt(pair -> (int) pair).toArray();
    int rows = shortlist.banks().count(bank);
    int own = (int) Arrays.stream(seats).filter(seat -> seat < rows).count();
    int[] named = Arrays.stream(tally, 0, own).distinct().sorted().toArray();
    Int2IntLinkedOpenHashMap tallyOf = new Int2IntLinkedOpenHashMap();
    IntStream.concat(Arrays.stream(named), Arrays.stream(tally))
        .forEachOrdered(group -> tallyOf.putIfAbsent(group, tallyOf.size()));
    Arrays.setAll(tally, i -> tallyOf.get(tally[i]));
    groupOfTally.add(tallyOf.keySet().toIntArray());
    return new Watchlist(named, tallyOf.size(), seats, tally);
  }

  /** As rank 0, waits for the answers to a probe: the groups that any bank has found touched. */
  BitSet receiveTouched(Courier courier) {
    BitSet touched = new BitSet();
    for (int bank = 0; bank < layout.banks(); bank++) {
      for (int tally : Watchlist.decodeTouched(courier.receive(bank, Watchlist.PROBE_TOPIC))) {
        touched.set(groupOfTally.get(bank)[tally]);
      }
    }
    return touched;
  }

  /** As rank 0, waits for the banks' sums and ranks the candidates. */
  List<Candidate> receive(Courier courier, int k, ClusterTable clusters) {
    TallySums sums = new TallySums(shortlist.groups().size());
    List<RingOverlaps.Cell> labelled = new ArrayList<>();
    for (int bank = 0; bank < layout.banks(); bank++) {
      labelled.addAll(RingOverlaps.decode(courier.receive(bank, RingOverlaps.TOPIC)).clusters());
      sums.add(courier.receive(bank, TallySums.TOPIC), groupOfTally.get(bank));
    }
    return shortlist.rank(sums, labelled, k, clusters);
  }
}
