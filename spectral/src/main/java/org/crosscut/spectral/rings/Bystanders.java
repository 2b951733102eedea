package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;

/**
 * Counts what groups leak outside the graph. Where that is too much it may be a bystander's, so the
 * group is searched again, without more and more of those who have most of their weight outside.
 *
 * @param leak by global id
 */
record Bystanders(HeavyEdges heavy, Int2DoubleMap leak, Function<HeavyEdges, List<Group>> search) {
  /** A ring passes its money on, but the rest of a family only spends what its earner pays in. */
  private static final double LEAST_TURNOVER = 3;

  /** Those that still qualify, and such parts of the others. */
  List<Group> qualifying(List<Group> found) {
    List<Group> kept = new ArrayList<>();
    List<int[]> open = new ArrayList<>();
    for (Group group : found) {
      Group leaking = group.leaking(Arrays.stream(group.members()).mapToDouble(leak).sum());
      if (leaking.qualifies()) {
        kept.add(leaking);
      } else {
        open.add(leakiestFirst(group));
      }
    }
    if (open.isEmpty()) return kept;
    int[] origin = numbered(open);
    for (int dropped = 1; !open.isEmpty(); dropped += Math.ceilDiv(dropped, 4)) {
      int most = dropped;
      List<Group> parts = selfFed(search.apply(without(open, most)), origin);
      kept.addAll(parts);
      int[] taken = numbered(parts.stream().map(this::places).toList());
      open.removeIf(
          group -> !isOutward(group, most) || Arrays.stream(group).anyMatch(v -> taken[v] > 0));
    }
    return kept;
  }

  /** Its members that have heavy edges. */
  private int[] places(Group group) {
    return Arrays.stream(group.members())
        .map(id -> Arrays.binarySearch(heavy.ids(), id))
        .filter(place -> place >= 0)
        .toArray();
  }

  private int[] leakiestFirst(Group group) {
    return Arrays.stream(places(group))
        .boxed()
        .sorted(Comparator.comparingDouble(v -> -excess(v)))
        .mapToInt(v -> v)
        .toArray();
  }

  private double excess(int place) {
    return leak.get(heavy.ids()[place]) - heavy.degree()[place];
  }

  private boolean isOutward(int[] group, int member) {
    return member < group.length && excess(group[member]) > 0;
  }

  /** By place, its set's number from 1 on, or 0. */
  private int[] numbered(List<int[]> sets) {
    int[] number = new int[heavy.ids().length];
    for (int set = 0; set < sets.size(); set++) {
      for (int place : sets.get(set)) number[place] = set + 1;
    }
    return number;
  }

  private HeavyEdges without(List<int[]> groups, int most) {
    BitSet stays = new BitSet();
    for (int[] group : groups) {
      IntStream.range(0, group.length)
          .filter(member -> member >= most || !isOutward(group, member))
          .forEach(member -> stays.set(group[member]));
    }
    EdgeList all = heavy.edges();
    EdgeList edges = new EdgeList();
    for (int e = 0; e < all.size(); e++) {
      if (stays.get(all.from()[e]) && stays.get(all.to()[e])) {
        edges.add(all.from()[e], all.to()[e], all.weight()[e]);
      }
    }
    double[] degree = new double[heavy.ids().length];
    Arrays.setAll(degree, v -> heavy.degree()[v] + leak.get(heavy.ids()[v]));
    return new HeavyEdges(heavy.ids(), degree, edges);
  }

  /** The parts that move several times as much as they exchange with the rest of their groups. */
  private List<Group> selfFed(List<Group> parts, int[] origin) {
    int[] part = numbered(parts.stream().map(this::places).toList());
    double[] fed = new double[parts.size() + 1];
    EdgeList all = heavy.edges();
    for (int e = 0; e < all.size(); e++) {
      int u = all.from()[e];
      int v = all.to()[e];
      if (origin[u] == origin[v] && part[u] != part[v]) {
        fed[part[u]] += all.weight()[e];
        fed[part[v]] += all.weight()[e];
      }
    }
    return IntStream.range(0, parts.size())
        .filter(n -> parts.get(n).inside() >= LEAST_TURNOVER * fed[n + 1])
        .mapToObj(parts::get)
        .toList();
  }
}
