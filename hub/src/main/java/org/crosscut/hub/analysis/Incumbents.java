package org.crosscut.hub.analysis;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.hub.analysis.Shortlist.Proposal;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.wire.EarlierRings;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Holds the last round's candidates against tonight's search. A search of another sample lists
 * other weak groups by chance, so its word counts only where payments have changed: a group is
 * <em>touched</em> if those of any member have. The banks say so for each <em>cell</em>, the
 * accounts that have the same group in both lists.
 */
public final class Incumbents {
  private static final int NONE = -1;

  private final List<Candidate> candidates;
  private final Shortlist earlier;
  private final Shortlist fresh;
  private final Int2IntMap earlierOf;
  private final Map<Cell, IntArrayList> cells = new LinkedHashMap<>();

  /** A place in each list, or {@link #NONE}. */
  private record Cell(int earlier, int fresh) {}

  /** {@code told} is by bank. */
  public Incumbents(List<Candidate> candidates, List<EarlierRings> told, Shortlist fresh) {
    this.candidates = candidates;
    this.earlier = Shortlist.again(candidates, told, fresh.banks());
    this.fresh = fresh;
    this.earlierOf = placeOfMember(earlier);
    Int2IntMap freshOf = placeOfMember(fresh);
    IntStream.concat(earlierOf.keySet().intStream(), freshOf.keySet().intStream())
        .sorted()
        .distinct()
        .forEachOrdered(member ->
            cells
                .computeIfAbsent(
                    new Cell(earlierOf.get(member), freshOf.get(member)), _ -> new IntArrayList())
                .add(member));
  }

  private static Int2IntMap placeOfMember(Shortlist list) {
    Int2IntMap places = new Int2IntOpenHashMap();
    places.defaultReturnValue(NONE);
    for (int place = 0; place < list.groups().size(); place++) {
      for (int member : list.groups().get(place).members()) {
        places.put(member, place);
      }
    }
    return places;
  }

  /** The cells, as groups to ask the banks about. Those beyond a list's length share a group. */
  public Shortlist probe() {
    List<IntArrayList> groups = new ArrayList<>();
    int number = 0;
    for (IntArrayList members : cells.values()) {
      if (number < Watchlist.MOST_GROUPS) groups.add(new IntArrayList());
      groups.get(number++ % Watchlist.MOST_GROUPS).addAll(members);
    }
    return new Shortlist(
        groups.stream().map(members -> new Proposal(members.toIntArray(), 0, 0)).toList(),
        fresh.banks());
  }

  /**
   * The untouched candidates, and the fresh groups that are touched or take a touched candidate's
   * place. Only a touched group with a higher score displaces untouched ones.
   *
   * @param touched by group of the {@link #probe}
   * @param accounts those of the graph
   */
  public Shortlist choose(BitSet touched, long accounts) {
    BitSet stays = new BitSet();
    for (int place = 0; place < candidates.size(); place++) {
      // A member that has left the graph has no row to be touched.
      stays.set(place, members(earlier, place).length == candidates.get(place).accounts());
    }
    BitSet freshTouched = new BitSet();
    int number = 0;
    for (Cell cell : cells.keySet()) {
      if (touched.get(number++ % Watchlist.MOST_GROUPS)) {
        if (cell.earlier != NONE) stays.clear(cell.earlier);
        if (cell.fresh != NONE) freshTouched.set(cell.fresh);
      }
    }
    BitSet displaced = new BitSet();
    List<Proposal> chosen = new ArrayList<>();
    for (int place = 0; place < fresh.groups().size(); place++) {
      Proposal group = fresh.groups().get(place);
      int[] met =
          Arrays.stream(group.members()).map(earlierOf).filter(e -> e != NONE).distinct().toArray();
      int[] staying = Arrays.stream(met).filter(stays::get).toArray();
      double against = Arrays.stream(staying).mapToDouble(e -> candidates.get(e).score()).sum();
      if (freshTouched.get(place)
          ? group.score() >= against
          : met.length > 0 && staying.length == 0) {
        chosen.add(group);
        Arrays.stream(staying).forEach(displaced::set);
      }
    }
    stays.andNot(displaced);
    stays.stream().mapToObj(earlier.groups()::get).forEach(chosen::add);
    return new Shortlist(
        chosen.stream()
            .sorted(Comparator.comparingDouble(Proposal::score).reversed())
            .limit(Shortlist.places(accounts))
            .toList(),
        fresh.banks());
  }

  private static int[] members(Shortlist list, int place) {
    return list.groups().get(place).members();
  }
}
