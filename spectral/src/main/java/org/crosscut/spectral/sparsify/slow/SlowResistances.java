package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The part of a share's effective resistances that many accounts have in common. They are estimates
 * made to err upward, not proven bounds, and are the same at every rank.
 */
public final class SlowResistances {
  private static final int GRAIN = 1 << 14;

  private final Nodes nodes;
  private final Modes modes;
  private final RowSums rows;
  private final WeakCuts cuts;
  private final int components;
  private final long seed;
  private final char[] local;

  /** By own account, a brief. */
  private final char[] toBulk;

  /** By node, the brief of the most that a set with it can add to its modes' resistance. */
  private final char[] ofCuts;

  private SlowResistances(
      Quotient quotient, Search search, RowSums rows, int accounts, char[] local, long seed) {
    Hierarchy hierarchy = search.boruvka.hierarchy();
    this.nodes = quotient.nodes();
    this.modes = search.modes;
    this.rows = rows;
    this.cuts = new WeakCuts(hierarchy, rows, nodes);
    this.components = hierarchy.components();
    this.seed = seed;
    this.local = local;
    this.ofCuts = new char[rows.briefs().length];
    this.toBulk = new char[accounts];
    char[] ofNodes = placeNodes(quotient.local());
    Parallel.forRange(
        accounts,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            toBulk[v] = Magnitudes.brief(Magnitudes.value(ofNodes[nodes.of(v)]) + nodes.hidden(v));
          }
        });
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

  /**
   * Reads the share three times, and a skeleton of its {@link Quotient} some twenty times.
   * Collective.
   *
   * @param local by own account, the brief of its local resistance
   */
  public static SlowResistances estimate(Pairs share, Degrees degrees, char[] local, long seed) {
    try (Quotient quotient = Quotient.of(share, degrees, local, Hashing.mix(seed, 0))) {
      quotient.passOnHidden();
      Search search = searchSkeleton(share, quotient, seed);
      Hierarchy hierarchy = search.boruvka.hierarchy();
      RowSums rows = new RowSums(quotient.tiles().own());
      int summed = hierarchy.levels();
      try (Pairs between = CutSums.begin(quotient.graph(), hierarchy, rows);
          Pairs candidates = new Candidates(share, search.modes).among(between, false)) {
        search.boruvka.finish(candidates);
        CutSums.finish(between, hierarchy, summed);
      }
      quotient.tiles().share(rows.briefs());
      quotient.countInsides(rows);
      return new SlowResistances(quotient, search, rows, share.own(), local, Hashing.mix(seed, 3));
    }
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

  /**
   * What slow modes and weak cuts add between an own account and the share's <em>bulk</em>, the
   * component with most of its pairs. It is infinite outside that.
   */
  public float toBulk(int account) {
    return Magnitudes.value(toBulk[account]);
  }

  /** The briefs of that, for some accounts. */
  public void toBulk(int size, int[] accounts, int[] into) {
    Columns.lookUp(size, toBulk, accounts, into);
  }

  /** About how many other own accounts this one has a pair or a ghost's link with. */
  public int neighbours(int account) {
    return (int) nodes.pairs(account, rows);
  }

  public WeakSets weakSets() {
    return cuts.weakSets();
  }

  /**
   * The rates of a tile of the share, as so many times the resistances. A tile of ghosts is read
   * once, and rewound.
   */
  public SlowRates rates(Tile tile, float factor) {
    return new SlowRates(
        nodes, modes, cuts, toBulk, ofCuts, factor, new StandIns(tile, local, seed));
  }

  /** Those of the share that have an own account. */
  int components() {
    return components;
  }
}
