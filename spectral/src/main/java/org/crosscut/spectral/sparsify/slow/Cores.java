package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The sets of own accounts that are plainly well joined within their {@link Stretch}, so that no
 * weak cut need be looked for in them. The other accounts are <em>loose</em>.
 *
 * <p>The search goes on among <em>nodes</em>. A stretch has two for each core, and then one for
 * each loose account. A core's first node has its members' pairs with others. The second stands for
 * its inside, and is joined to the first by half of the members' weight. So a core is a set like
 * any other, with its cut and its volume.
 */
final class Cores {
  /** With less of the entries in cores, copying the rest costs more than it spares. */
  private static final double LEAST_PART = 0.6;

  // A core's figures.
  private static final int VOLUME = 0;
  private static final int ENTRIES = 1;
  private static final int FIGURES = 2;

  /** {@code quantum} is that of its stretch's {@link Net}. */
  record Core(int node, float volume, float entries, float quantum) {
    /** The most that any member has to the core as a whole. */
    float resistance() {
      return CoreSearch.MOST_VARIANCE / quantum;
    }
  }

  private final List<Core> all = new ArrayList<>();
  private final List<Stretch> stretches;

  /** By stretch, and then the number of nodes. */
  private final int[] firstNode;

  /** By account, its node above a one for a member. */
  private final int[] codes;

  /** By account, the brief of its slow resistance to its own core. */
  private final char[] within;

  private double allEntries;

  Cores(Pairs share, Degrees degrees, long seed) {
    this.stretches = Stretch.of(share);
    this.firstNode = new int[stretches.size() + 1];
    this.codes = new int[share.own()];
    this.within = new char[share.own()];
    int largestTile = new Layers(share).largestTile();
    Pool<CoreSearch> searches = new Pool<>(() -> new CoreSearch(largestTile));
    double[][] found = new double[stretches.size()][];
    int[] longFirst = IntStream.range(0, found.length).toArray();
    IntArrays.stableSort(
        longFirst,
        IntComparator.comparingInt(i -> -Math.max(largestTile, stretches.get(i).accounts())));
    Parallel.forEach(
        found.length,
        i -> {
          Stretch stretch = stretches.get(longFirst[i]);
          Function<CoreSearch, double[]> body = search -> search(stretch, degrees, search, seed);
          found[longFirst[i]] =
              stretch.accounts() > largestTile
                  ? body.apply(new CoreSearch(stretch.accounts()))
                  : searches.lend(body);
        });
    for (int i = 0; i < found.length; i++) {
      list(i, found[i]);
    }
    Parallel.forEach(
        found.length,
        i -> {
          int offset = firstNode[i] << 1;
          for (int v = stretches.get(i).from(), to = stretches.get(i).to(); v < to; v++) {
            codes[v] += offset;
          }
        });
  }

  private double[] search(Stretch stretch, Degrees degrees, CoreSearch search, long seed) {
    int cores = search.search(stretch, degrees, Hashing.mix(seed, stretch.firstTile()));
    double[] figures = describe(stretch.from(), stretch.to(), degrees, search, cores);
    // The accounts before a district have no pair in it, whatever their degrees say.
    figures[ENTRIES] *= Math.min(1, stretch.ends());
    return figures;
  }

  /**
   * Numbers a stretch's nodes from zero. Returns the figures of its loose accounts and of each
   * core, and then its quantum and the number of its nodes.
   */
  private double[] describe(int from, int to, Degrees degrees, CoreSearch search, int cores) {
    double[] figures = new double[FIGURES * (cores + 2)];
    float factor = cores == 0 ? 0 : 1 / search.quantum();
    int nodes = 2 * cores;
    for (int v = from; v < to; v++) {
      int core = search.core[v - from];
      int isMember = Math.min(1, core);
      codes[v] = nodes + (2 * (core - 1) - nodes & -isMember) << 1 | isMember;
      nodes += 1 - isMember;
      within[v] = (char) (Magnitudes.brief(factor * search.variance[v - from]) & -isMember);
      figures[FIGURES * core + VOLUME] += degrees.of(v);
      figures[FIGURES * core + ENTRIES] += degrees.innerPairs(v);
    }
    figures[figures.length - 2] = cores == 0 ? 0 : search.quantum();
    figures[figures.length - 1] = nodes;
    return figures;
  }

  private void list(int stretch, double[] figures) {
    allEntries += figures[ENTRIES];
    for (int at = FIGURES, node = firstNode[stretch];
        at < figures.length - 2;
        at += FIGURES, node += 2) {
      float volume = (float) Math.min(figures[at + VOLUME], Float.MAX_VALUE / 4);
      all.add(
          new Core(
              node, volume, (float) figures[at + ENTRIES], (float) figures[figures.length - 2]));
      allEntries += figures[at + ENTRIES];
    }
    firstNode[stretch + 1] = firstNode[stretch] + (int) figures[figures.length - 1];
  }

  boolean areWorthContracting() {
    return all.stream().mapToDouble(Core::entries).sum() > LEAST_PART * allEntries;
  }

  List<Core> all() {
    return all;
  }

  /** Of nodes. */
  int count() {
    return firstNode[stretches.size()];
  }

  /** For one tile of own accounts. */
  Contraction contraction(int tile, PairsBuilder.Writer out) {
    int place = 0;
    while (stretches.get(place).endTile() <= tile) {
      place++;
    }
    return new Contraction(firstNode[place], firstNode[place + 1], out);
  }

  Nodes nodes() {
    return new Nodes(codes, within);
  }
}
