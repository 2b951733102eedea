package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;

/**
 * Counts what groups leak outside the graph. Where that is too much it may be a bystander's, so the
 * group is searched again, without more and more of those who have most of their weight outside.
 * They go by that share, since a member that cashes out may have the larger sum.
 *
 * @param leak by global id
 */
record Bystanders(HeavyEdges heavy, Int2DoubleMap leak, Partition banks, int mostAccounts) {
  /** Those that still qualify, and such parts of the others. */
  List<Group> qualifying(List<Group> found) {
    List<Group> kept = new ArrayList<>();
    List<int[]> open = new ArrayList<>();
    List<Group> parts = new ArrayList<>();
    for (Group group : found) {
      double outside = Arrays.stream(group.members()).mapToDouble(leak).sum();
      Group leaking = group.leaking(outside);
      if (outside == 0 ? leaking.qualifies() : leaking.outlastsRounding()) {
        kept.add(leaking);
      } else {
        if (leaking.qualifies()) parts.add(leaking);
        open.add(leakiestFirst(group));
      }
    }
    if (open.isEmpty()) return kept;
    double[] tied = tied(open);
    for (int dropped = 0; !open.isEmpty(); dropped += 1 + dropped / 5) {
      int most = dropped;
      parts.addAll(Dendrogram.parts(without(open, most), tied, banks, mostAccounts));
      open.removeIf(group -> !isOutward(group, most));
    }
    kept.addAll(disjoint(parts));
    return kept;
  }

  /** Of parts that meet, the first stays, unless it is a piece of the other or less safe. */
  private static List<Group> disjoint(List<Group> parts) {
    Int2ObjectMap<Group> partOf = new Int2ObjectLinkedOpenHashMap<>();
    parts.sort(Comparator.comparing(part -> !part.outlastsRounding()));
    for (Group part : parts) {
      if (Arrays.stream(part.members())
          .filter(partOf::containsKey)
          .mapToObj(partOf::get)
          .distinct()
          .allMatch(other -> part.outlastsRounding() && part.contains(other))) {
        for (int member : part.members()) partOf.put(member, part);
      }
    }
    return partOf.values().stream().distinct().toList();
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
        .sorted(Comparator.comparingDouble(v -> -outsideToInside(v)))
        .mapToInt(v -> v)
        .toArray();
  }

  private double outsideToInside(int place) {
    return leak.get(heavy.ids()[place]) / heavy.degree()[place];
  }

  private boolean isOutward(int[] group, int member) {
    return member < group.length && outsideToInside(group[member]) > 1;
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

  /** By place, the weight of its edges inside its group. */
  private double[] tied(List<int[]> groups) {
    int[] origin = new int[heavy.ids().length];
    for (int group = 0; group < groups.size(); group++) {
      for (int place : groups.get(group)) origin[place] = group + 1;
    }
    double[] tied = new double[origin.length];
    EdgeList all = heavy.edges();
    for (int e = 0; e < all.size(); e++) {
      if (origin[all.from()[e]] == origin[all.to()[e]]) {
        tied[all.from()[e]] += all.weight()[e];
        tied[all.to()[e]] += all.weight()[e];
      }
    }
    return tied;
  }
}
