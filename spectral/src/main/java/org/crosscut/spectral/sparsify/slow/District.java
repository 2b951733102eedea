package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The slow modes and weak cuts of the pairs {@linkplain Pairs#within within one district}, which
 * one process searches for. Accounts are numbered as there, unless a method says otherwise.
 *
 * <p>Leaving pairs out only raises resistances. But local resistances count all pairs, and so say
 * too little of a <em>torn</em> account, whose pairs mostly cross the border. It may belong to a
 * weak set that is too small on this side to be found, and is therefore rated as one.
 */
final class District {
  /**
   * An account is torn if it has less than this part of its conductance here. A weak set of others
   * has about that conductance or more, at which a measurement finds its faults.
   */
  private static final float TORN_PART = 0.125f;

  private static final int GRAIN = 1 << 14;

  /** Its accounts in the share, and the one that is zero here. */
  final int from;

  final int to;
  final int offset;

  final Nodes nodes;
  final Modes modes;
  final WeakCuts cuts;

  /** By node, the brief of the most that a set with it can add to its modes' resistance. */
  final char[] ofCuts;

  /** By node, the brief of its resistance to the district's bulk. */
  private final char[] toBulk;

  private final RowSums rows;
  private final boolean hasBorder;

  /** The share's. */
  private final char[] local;

  /** Reads the district three times, and a skeleton of its {@link Quotient} some twenty times. */
  District(Pairs share, int number, Forework begun, char[] local) {
    long seed = begun.seed() + number;
    Pairs within = share.within(number);
    this.from = share.tiles().firstAccount(number);
    this.to = share.tiles().firstAccount(number + 1);
    this.offset = to - within.own();
    this.hasBorder = share.tiles().districts() > 1;
    this.local = local;
    char[] here = offset == 0 ? local : Arrays.copyOfRange(local, offset, to);
    try (Pairs strays = Strays.of(share, number, offset);
        Quotient quotient =
            Quotient.of(
                within, strays, () -> begun.cores(number, offset), here, Hashing.mix(seed, 0))) {
      quotient.passOnHidden();
      Search search = searchSkeleton(share, quotient, seed);
      Hierarchy hierarchy = search.boruvka.hierarchy();
      this.rows = new RowSums(quotient.tiles().own());
      int summed = hierarchy.levels();
      try (Pairs between = CutSums.begin(quotient.graph(), hierarchy, rows);
          Pairs candidates = new Candidates(share, search.modes).among(between, false)) {
        search.boruvka.finish(candidates);
        CutSums.finish(between, hierarchy, summed);
      }
      quotient.countInsides(rows);
      this.nodes = quotient.nodes();
      this.modes = search.modes;
      this.cuts = new WeakCuts(hierarchy, rows);
      this.ofCuts = new char[rows.briefs().length];
      this.toBulk = placeNodes(quotient.local());
    }
    Parallel.forRange(hasBorder ? to - offset : 0, GRAIN, this::rateTorn);
  }

  private record Search(Modes modes, Boruvka boruvka) {}

  private static Search searchSkeleton(Pairs share, Quotient quotient, long seed) {
    Layers graph = quotient.graph();
    char[] local = quotient.local();
    try (Skeleton skeleton = Skeleton.of(graph, local, Hashing.mix(seed, 1))) {
      var terms = quotient.cores().isEmpty() ? Filter.AMONG_ACCOUNTS : Filter.BESIDE_CORES;
      Modes modes = Filter.run(skeleton, terms, local, Hashing.mix(seed, 2));
      Boruvka boruvka =
          new Boruvka(
              graph.tiles().own(), quotient.cores().stream().mapToInt(Cores.Core::node).toArray());
      try (Pairs candidates = new Candidates(share, modes).among(skeleton.pairs(), true)) {
        boruvka.begin(candidates, skeleton);
      }
      return new Search(modes, boruvka);
    }
  }

  /** Returns the briefs of the nodes' resistances to the bulk. */
  private char[] placeNodes(char[] localOfNodes) {
    Parallel.forRange(
        ofCuts.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            ofCuts[v] = Magnitudes.brief(cuts.toBulk(v));
          }
        });
    int[] centre =
        modes.centre(v ->
            1.0
                / (Magnitudes.value(localOfNodes[v])
                    + Magnitudes.value(ofCuts[v])
                    + Float.MIN_VALUE));
    char[] ofNodes = new char[ofCuts.length];
    Parallel.forRange(
        ofNodes.length,
        Tile.CHUNK,
        (from, to) -> {
          cuts.touchWorst(from, to);
          for (int v = from; v < to; v++) {
            float slowness = cuts.slowness(v);
            char ofModes = Magnitudes.brief(slowness * modes.variance(v, centre));
            ofNodes[v] = (char) Math.max(ofCuts[v], ofModes);
            ofCuts[v] = slowness > WeakCuts.LEAST_SLOWNESS ? (char) Magnitudes.INFINITE : ofCuts[v];
          }
        });
    return ofNodes;
  }

  private void rateTorn(int first, int end) {
    char[] hidden = nodes.within();
    for (int v = Math.max(first, from - offset); v < end; v++) {
      if (isTorn(v)) {
        float ofSet =
            WeakCuts.resistance(rows.degree(nodes.of(v)), 1 / Magnitudes.value(local[offset + v]));
        hidden[v] = Magnitudes.brief(Magnitudes.value(hidden[v]) + ofSet);
      }
    }
  }

  private boolean isTorn(int v) {
    return nodes.isLoose(v)
        && rows.degree(nodes.of(v)) * Magnitudes.value(local[offset + v]) < TORN_PART;
  }

  /** Writes the briefs of two numbers of some accounts, by their numbers in the share. */
  void describe(int first, int end, Degrees degrees, char[] ways, char[] neighbours) {
    for (int account = first; account < end; account++) {
      int v = account - offset;
      int node = nodes.of(v);
      ways[account] =
          Magnitudes.brief(Magnitudes.value(toBulk[node]) + Magnitudes.value(nodes.within()[v]));
      // A loose account's node has its links too.
      float ofNode = nodes.isLoose(v) ? rows.pairs(node) : 0;
      neighbours[account] = Magnitudes.brief(Magnitudes.max(ofNode, degrees.innerPairs(account)));
    }
  }

  /** Adds its weak sets, and what else may be part of one, with accounts as in the share. */
  void addWeakSets(Forest forest) {
    int before = forest.count() - 1;
    forest.addAll(cuts.weakSets());
    IntPredicate isMember =
        v -> v >= from - offset && (cuts.weakSetOf(nodes.of(v)) > 0 || (hasBorder && isTorn(v)));
    for (int v : Indices.where(to - offset, isMember)) {
      int set = cuts.weakSetOf(nodes.of(v));
      if (set > 0) {
        forest.addMember(offset + v, before + set);
      } else {
        forest.addMember(offset + v, forest.add(0, rows.degree(nodes.of(v)), false));
      }
    }
  }
}
