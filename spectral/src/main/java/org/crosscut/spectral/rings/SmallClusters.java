package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Vertices;

/**
 * The clusters and islands that are ring candidates as they stand. They cover what single linkage
 * cannot see: a group that is held together by the number of its payments, not by their size.
 */
final class SmallClusters {
  private static final int VOLUME = 0;
  private static final int INSIDE = 1;
  private static final int ACROSS_BANKS = 2;
  private static final int SQUARES = 3;
  private static final int FIELDS = 4;

  private static final int[] NOTHING = new int[0];

  private final Graph graph;
  private final Partition banks;
  private final int[] label;

  /** The labels of a ring's size, ascending. {@link #sums} has {@link #FIELDS} numbers for each. */
  private final int[] small;

  /** The owned vertices that have those labels. */
  private final int[] vertices;

  private final double[] sums;

  /** Collective. {@code label} is by slot, and below {@code limit}. */
  SmallClusters(Graph graph, Partition banks, int[] label, int limit, int mostAccounts) {
    this.graph = graph;
    this.banks = banks;
    this.label = label;
    double[] size = Vertices.sizes(graph, label, limit);
    BitSet isSmall = new BitSet();
    IntStream.range(0, limit)
        .filter(id -> size[id] >= Group.FEWEST_ACCOUNTS && size[id] <= mostAccounts)
        .forEach(isSmall::set);
    this.small = isSmall.stream().toArray();
    this.vertices = Indices.where(graph.owned(), v -> isSmall.get(label[v]));
    double[] mine = new double[FIELDS * small.length];
    Rows row = graph.rows();
    Arrays.stream(vertices).forEach(v -> addRow(row, v, mine));
    this.sums = Collectives.sum(graph.team(), mine);
  }

  private void addRow(Rows row, int v, double[] into) {
    row.read(v, v + 1);
    int at = FIELDS * Arrays.binarySearch(small, label[v]);
    int bank = banks.owner(graph.globalId(v));
    for (int e = 0; e < row.size(); e++) {
      int u = row.target()[e];
      double weight = row.weight()[e];
      into[at + VOLUME] += weight;
      if (label[u] == label[v] && graph.precedes(v, u)) {
        into[at + INSIDE] += weight;
        into[at + SQUARES] += weight * weight;
        into[at + ACROSS_BANKS] += banks.owner(graph.globalId(u)) == bank ? 0 : weight;
      }
    }
  }

  /** At rank 0, the {@code most} with the highest scores; elsewhere, none. Collective. */
  List<Group> best(int most, ToDoubleFunction<Group> score) {
    double[] scores = new double[small.length];
    Arrays.setAll(
        scores, place -> isTight(place) ? score.applyAsDouble(group(place, NOTHING)) : -1);
    BitSet chosen = new BitSet();
    IntStream.range(0, small.length)
        .filter(place -> scores[place] >= 0)
        .boxed()
        .sorted(Comparator.comparingDouble(place -> -scores[place]))
        .limit(most)
        .forEach(place -> chosen.set(small[place]));
    int[] pairs =
        Collectives.gather(
            graph.team(),
            Arrays.stream(vertices)
                .filter(v -> chosen.get(label[v]))
                .flatMap(v -> IntStream.of(Arrays.binarySearch(small, label[v]), graph.globalId(v)))
                .toArray());
    Int2ObjectMap<IntArrayList> members = new Int2ObjectAVLTreeMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      members.computeIfAbsent(pairs[i], _ -> new IntArrayList()).add(pairs[i + 1]);
    }
    return members
        .keySet()
        .intStream()
        .mapToObj(p -> group(p, members.get(p).toIntArray()))
        .toList();
  }

  private boolean isTight(int place) {
    int at = FIELDS * place;
    return Group.isTight(
        sums[at + VOLUME], sums[at + INSIDE], sums[at + ACROSS_BANKS], sums[at + SQUARES]);
  }

  private Group group(int place, int[] members) {
    int at = FIELDS * place;
    return new Group(
        members, sums[at + VOLUME], sums[at + INSIDE], sums[at + ACROSS_BANKS], sums[at + SQUARES]);
  }
}
