package org.crosscut.spectral.sparsify;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.DisjointSets;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts so light that neither a bank's measurement nor a dense solver sees them. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 7})
class WeakCutsTest {
  @Parameter int districts;

  private static final int SIDE = 24;
  private static final int ACCOUNTS = SIDE * SIDE;

  /** The sets are those of single linkage: each holds together by more than any edge out of it. */
  @ParameterizedTest
  @ValueSource(ints = {18, 27, 60})
  void everySetKeepsItsCutWhenAmountsSpanManyDecades(int decades) {
    for (int seed = 0; seed < 8; seed++) {
      EdgeList edges = grid(decades, new SplittableRandom(seed));
      Banks banks = new Banks(ACCOUNTS, edges, _ -> 0).inDistricts(districts);
      Graph whole = banks.whole();
      Graph thinned = banks.sparsify(0.5, seed, 1 + seed % 3).graph();
      DisjointSets sets = new DisjointSets(ACCOUNTS);
      for (int edge : heaviestFirst(edges)) {
        int from = sets.find(edges.from()[edge]);
        int to = sets.find(edges.to()[edge]);
        for (int set : from == to ? new int[0] : new int[] {from, to}) {
          IntPredicate inside = v -> sets.find(v) == set;
          assertEquals(1, cut(thinned, inside) / cut(whole, inside), 0.5, "seed " + seed);
        }
        sets.union(from, to);
      }
    }
  }

  private static EdgeList grid(int decades, SplittableRandom random) {
    EdgeList edges = new EdgeList();
    for (int v = 0; v < ACCOUNTS; v++) {
      for (int u : new int[] {(v + 1) % ACCOUNTS, (v + SIDE) % ACCOUNTS}) {
        edges.add(v, u, (float) Math.pow(10, decades * (random.nextDouble() - 0.5)));
      }
    }
    return edges;
  }

  private static int[] heaviestFirst(EdgeList edges) {
    return IntStream.range(0, edges.size())
        .boxed()
        .sorted(Comparator.comparingDouble(edge -> -edges.weight()[edge]))
        .mapToInt(edge -> edge)
        .toArray();
  }

  private static double cut(Graph graph, IntPredicate inside) {
    double cut = 0;
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; inside.test(v) && e < graph.start()[v + 1]; e++) {
        cut += inside.test(graph.target()[e]) ? 0 : graph.weight()[e];
      }
    }
    return cut;
  }
}
