package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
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

  /**
   * What one stretch has, with its accounts and nodes numbered from zero.
   *
   * @param figures of its loose accounts and of each core, and then its quantum and its nodes
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Found(int from, double[] figures, int[] codes, char[] within) {}

  private final List<Core> all = new ArrayList<>();

  // By stretch, and then their number.
  private final int[] firstAccount;
  private final int[] firstNode;

  /** By account, its node above a one for a member. */
  private final int[] codes;

  /** By account, the brief of its slow resistance to its own core. */
  private final char[] within;

  private double allEntries;

  /** Accounts are numbered from {@code offset}. Those before the first stretch share node zero. */
  Cores(List<Found> stretches, int offset) {
    int end = stretches.getLast().from + stretches.getLast().codes.length;
    this.firstAccount =
        IntStream.concat(stretches.stream().mapToInt(Found::from), IntStream.of(end))
            .map(v -> v - offset)
            .toArray();
    this.firstNode = new int[firstAccount.length];
    this.codes = new int[end - offset];
    this.within = new char[codes.length];
    firstNode[0] = Math.min(1, firstAccount[0]);
    for (int i = 0; i < stretches.size(); i++) {
      list(i, stretches.get(i).figures);
    }
    Parallel.forEach(
        stretches.size(),
        i -> {
          Found its = stretches.get(i);
          System.arraycopy(its.within, 0, within, firstAccount[i], its.within.length);
          for (int v = 0, first = firstAccount[i], shift = firstNode[i] << 1;
              v < its.codes.length;
              v++) {
            codes[first + v] = its.codes[v] + shift;
          }
        });
  }

  /**
   * A search among fewer accounts takes milliseconds as it is, which is less than compiling the one
   * for cores. Tests lower the limit by the system property.
   */
  static boolean areSoughtAmong(int accounts) {
    return accounts >= Integer.getInteger("crosscut.leastAccountsForCores", 1 << 12);
  }

  static Found find(Stretch stretch, Degrees degrees, CoreSearch search, long seed) {
    int cores = search.search(stretch, degrees, seed);
    int from = stretch.from();
    int to = stretch.to();
    int[] codes = new int[to - from];
    char[] within = new char[to - from];
    double[] figures = new double[FIGURES * (cores + 2)];
    float factor = cores == 0 ? 0 : 1 / search.quantum();
    int nodes = 2 * cores;
    for (int v = from; v < to; v++) {
      int core = search.core[v - from];
      int isMember = Math.min(1, core);
      codes[v - from] = nodes + (2 * (core - 1) - nodes & -isMember) << 1 | isMember;
      nodes += 1 - isMember;
      within[v - from] = (char) (Magnitudes.brief(factor * search.variance[v - from]) & -isMember);
      figures[FIGURES * core + VOLUME] += degrees.of(v);
      figures[FIGURES * core + ENTRIES] += degrees.innerPairs(v);
    }
    figures[figures.length - 2] = cores == 0 ? 0 : search.quantum();
    figures[figures.length - 1] = nodes;
    return new Found(from, figures, codes, within);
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
    return firstNode[firstNode.length - 1];
  }

  /** For the tile that begins at this own account. */
  Contraction contraction(int account, PairsBuilder.Writer out) {
    int place = Math.max(0, Indices.countBelow(firstAccount, account + 1) - 1);
    return new Contraction(firstNode[place], firstNode[place + 1], out);
  }

  Nodes nodes() {
    return new Nodes(codes, within);
  }
}
