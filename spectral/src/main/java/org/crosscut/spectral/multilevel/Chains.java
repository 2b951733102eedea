package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Regions.FREE;
import static org.crosscut.spectral.multilevel.Regions.OUT;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Components;

/**
 * Sets long chains aside, so that each follows a vertex at one of its ends.
 *
 * <p>A chain cuts almost nothing anywhere. Left in the graph it would take clusters, and make the
 * one that it joins look large and tight. Only a chain between two parts that nothing else joins
 * stays: the rest would fall apart without it.
 *
 * @param vertices the owned vertices in chains
 * @param anchors for each, the global id of the vertex that it follows
 * @param anywhere whether any rank has one
 */
@SuppressWarnings("ArrayRecordComponent")
record Chains(int[] vertices, int[] anchors, boolean anywhere) {
  static final Chains NONE = new Chains(new int[0], new int[0], false);

  /** A long chain has a link this many steps from anything else. */
  private static final int LEAST_DEPTH = 4;

  /** A group may hold this many stretches of a chain, and has two neighbours for each. */
  private static final int MOST_STRETCHES = 3;

  /** Where chains hold more of the accounts than this, there is nothing better to cluster. */
  private static final double MOST_SHARE = 0.5;

  private static final int NO_ANCHOR = Integer.MIN_VALUE;
  private static final int GRAIN = 1 << 12;

  /**
   * Finds the chains among the {@link Regions#FREE} vertices, and makes them {@link Regions#OUT}.
   * Collective.
   *
   * @param label by slot
   * @param allAccounts those to be clustered
   */
  static Chains removeInPlace(
      Graph graph, DanglingTrees trees, int[] accounts, long allAccounts, int[] label) {
    int[] start = graph.start();
    int[] links =
        Indices.where(
            graph.owned(),
            v ->
                start[v + 1] - start[v] <= 2 * Math.min(accounts[v], MOST_STRETCHES)
                    && label[v] == FREE);
    int[] depth = new int[graph.slots()];
    int[] deep = links;
    for (int level = 1; level < LEAST_DEPTH; level++) {
      deep = deepen(graph, label, depth, deep, level);
      if (Collectives.sum(graph.team(), deep.length) == 0) {
        return NONE;
      }
    }
    Arrays.stream(deep).forEach(v -> depth[v] = LEAST_DEPTH);
    Chains chains = anchored(graph, label, depth, links);
    int[] marked = new int[graph.slots()];
    Arrays.stream(chains.vertices).forEach(v -> marked[v] = 1);
    int[] withTrees = trees.inherit(marked);
    long inChains = Indices.sum(Vertices.map(graph.owned(), v -> withTrees[v] * accounts[v]));
    if (Collectives.sum(graph.team(), inChains) > MOST_SHARE * allAccounts) {
      return NONE;
    }
    Arrays.stream(chains.vertices).forEach(v -> label[v] = OUT);
    graph.refreshChanged(label, Arrays.stream(chains.vertices)::forEach);
    return chains;
  }

  /** Gives the vertices this depth, and returns those whose neighbours all have it too. */
  private static int[] deepen(Graph graph, int[] label, int[] depth, int[] vertices, int level) {
    Arrays.stream(vertices).forEach(v -> depth[v] = level);
    graph.refreshChanged(depth, Arrays.stream(vertices)::forEach);
    int[] kept =
        Indices.where(
            vertices.length,
            i ->
                neighbours(graph, vertices[i]).allMatch(u -> depth[u] == level || label[u] == OUT));
    return Vertices.map(kept.length, i -> vertices[kept[i]]);
  }

  /**
   * The runs of links that are deep enough and whose ends lie in one part. An end at a heavy group
   * is the last choice of anchor, so its id is complemented.
   */
  private static Chains anchored(Graph graph, int[] label, int[] depth, int[] links) {
    int[] root = components(graph, slot -> depth[slot] > 0);
    Remote roots =
        new Remote(
            graph.team(), graph.partition(), Vertices.map(links.length, i -> root[links[i]]));
    int[] deepest = highestOfRun(graph, roots, Vertices.map(links.length, i -> depth[links[i]]));
    int[] inLongRun = new int[graph.slots()];
    IntStream.range(0, links.length).forEach(i -> inLongRun[links[i]] = deepest[i] / LEAST_DEPTH);
    graph.refreshChanged(inLongRun, Arrays.stream(links)::forEach);
    int[] part = components(graph, slot -> inLongRun[slot] == 0);
    Function<IntUnaryOperator, int[]> highestAtEnds =
        value ->
            highestOfRun(
                graph,
                roots,
                Vertices.map(
                    links.length,
                    i ->
                        neighbours(graph, links[i])
                            .filter(u -> depth[u] == 0 && label[u] != OUT)
                            .map(value)
                            .max()
                            .orElse(NO_ANCHOR)));
    int[] anchor =
        highestAtEnds.apply(u -> label[u] == FREE ? graph.globalId(u) : ~graph.globalId(u));
    int[] lastPart = highestAtEnds.apply(u -> part[u]);
    int[] firstPartNegated = highestAtEnds.apply(u -> -part[u]);
    int[] kept =
        Indices.where(
            links.length,
            i ->
                inLongRun[links[i]] > 0
                    && anchor[i] != NO_ANCHOR
                    && lastPart[i] == -firstPartNegated[i]);
    return new Chains(
        Vertices.map(kept.length, i -> links[kept[i]]),
        Vertices.map(kept.length, i -> Math.max(anchor[kept[i]], ~anchor[kept[i]])),
        true);
  }

  /** By slot, the root of its component in the graph of only the given slots. */
  private static int[] components(Graph graph, IntPredicate within) {
    float[] weight = new float[graph.entries()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = graph.start()[v]; within.test(v) && e < graph.start()[v + 1]; e++) {
              weight[e] = within.test(graph.target()[e]) ? 1 : 0;
            }
          }
        });
    return Components.of(graph.withWeights(weight));
  }

  private static int[] highestOfRun(Graph graph, Remote roots, int[] values) {
    int[] atRoot = Vertices.map(graph.owned(), _ -> Integer.MIN_VALUE);
    roots.combineInto(atRoot, values, Math::max);
    return roots.fetch(atRoot);
  }

  private static IntStream neighbours(Graph graph, int v) {
    return Arrays.stream(graph.target(), graph.start()[v], graph.start()[v + 1]);
  }

  /** Gives each chain its anchor's label, in labels by slot. Collective. */
  void followInPlace(Graph graph, int[] label) {
    if (anywhere) {
      int[] theirs = new Remote(graph.team(), graph.partition(), anchors).fetch(label);
      IntStream.range(0, vertices.length).forEach(i -> label[vertices[i]] = theirs[i]);
      graph.refreshChanged(label, Arrays.stream(vertices)::forEach);
    }
  }
}
