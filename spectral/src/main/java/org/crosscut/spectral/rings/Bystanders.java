package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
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
        open.add(places(group));
      }
    }
    if (open.isEmpty()) return kept;
    for (HeavyEdges group : apart(open)) parts.addAll(partsOf(group));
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

  /** Each set of places as a graph of its own. */
  private List<HeavyEdges> apart(List<int[]> sets) {
    List<HeavyEdges> graphs = new ArrayList<>();
    int[] set = new int[heavy.ids().length];
    int[] within = new int[set.length];
    for (int[] places : sets) {
      graphs.add(
          new HeavyEdges(
              Arrays.stream(places).map(v -> heavy.ids()[v]).toArray(),
              Arrays.stream(places).mapToDouble(v -> heavy.degree()[v]).toArray(),
              new EdgeList()));
      for (int n = 0; n < places.length; n++) {
        set[places[n]] = graphs.size();
        within[places[n]] = n;
      }
    }
    EdgeList all = heavy.edges();
    for (int e = 0; e < all.size(); e++) {
      int u = all.from()[e];
      int v = all.to()[e];
      if (set[u] > 0 && set[u] == set[v]) {
        graphs.get(set[u] - 1).edges().add(within[u], within[v], all.weight()[e]);
      }
    }
    return graphs;
  }

  private List<Group> partsOf(HeavyEdges group) {
    int[] ids = group.ids();
    double[] volume = new double[ids.length];
    Arrays.setAll(volume, v -> group.degree()[v] + leak.get(ids[v]));
    double[] tied = new double[ids.length];
    EdgeList edges = group.edges();
    for (int e = 0; e < edges.size(); e++) {
      tied[edges.from()[e]] += edges.weight()[e];
      tied[edges.to()[e]] += edges.weight()[e];
    }
    Iterator<Integer> leakiest =
        IntStream.range(0, ids.length)
            .filter(v -> volume[v] > 2 * group.degree()[v])
            .boxed()
            .sorted(Comparator.comparingDouble(v -> group.degree()[v] / volume[v]))
            .iterator();
    List<Group> parts = new ArrayList<>();
    while (true) {
      parts.addAll(Dendrogram.parts(new HeavyEdges(ids, volume, edges), tied, banks, mostAccounts));
      if (!leakiest.hasNext()) return parts;
      edges = without(edges, leakiest.next());
    }
  }

  private static EdgeList without(EdgeList all, int place) {
    EdgeList edges = new EdgeList();
    for (int e = 0; e < all.size(); e++) {
      if (all.from()[e] != place && all.to()[e] != place) {
        edges.add(all.from()[e], all.to()[e], all.weight()[e]);
      }
    }
    return edges;
  }
}
