package org.crosscut.spectral.multilevel;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Finds the communities that stand together in the order of the rows, as the banks' blocks make
 * most of them do.
 *
 * <p>Nearly all edges that leave a community also leave its {@link Tile}, so there communities are
 * far clearer than in the whole graph, and one thread finds them from the tile's rows alone. It may
 * therefore do so while other rows are still on their way. What it finds does not depend on when.
 *
 * <p>The order is only a hint: where it says nothing, nothing is found. So are the communities,
 * which the solver sums, clusters and tests on the final graph. A patch may come in between.
 */
public final class HeadStart {
  /** The share of the expected clusters that tiles of close communities must show. */
  private static final double FEWEST_CLOSE = 0.85;

  private final Tiles tiles;
  private final long seed;
  private final List<Stretch> stretches;
  private final boolean waitsForAll;
  private volatile Pool<TileGraph> copies = new Pool<>(TileGraph::new);

  private record Searched(Tiles.Cut cut, Tile.Found found) {}

  /** Rows that become whole in ascending order. Its monitor guards the list. */
  private record Stretch(int from, int to, List<Searched> searched) {
    int next() {
      return searched.isEmpty() ? from : searched.getLast().cut.to();
    }
  }

  /**
   * @param starts cuts a rank's rows, from 0 to their number, into <em>stretches</em>, which no
   *     tile crosses unless they are short
   * @param vertices of all ranks
   */
  public HeadStart(int[] starts, long vertices, int k, long seed) {
    int owned = starts[starts.length - 1];
    this.tiles = new Tiles(owned, vertices, k);
    this.seed = seed;
    // A tile that holds just two close communities may fuse them.
    this.waitsForAll = starts.length > 2 && owned < 2L * tiles.shortest() * (starts.length - 1);
    int[] cut = waitsForAll ? new int[] {0, owned} : starts;
    this.stretches =
        IntStream.range(1, cut.length)
            .mapToObj(i ->
                new Stretch(
                    Math.ceilDiv(cut[i - 1], Long.SIZE) * Long.SIZE,
                    cut[i] == owned ? owned : cut[i] & -Long.SIZE,
                    new ArrayList<>()))
            .toList();
  }

  /** For a graph that is whole already. */
  public static HeadStart of(Graph graph, int k, long seed) {
    return new HeadStart(new int[] {0, graph.owned()}, graph.partition().total(), k, seed);
  }

  /**
   * Searches the tiles of a stretch that lie below an owned row. Any thread may call it, or none.
   *
   * @param readers of the rows that are whole. A neighbour is its slot if it is owned, and else any
   *     other number.
   */
  public void advance(int stretch, int wholeUpTo, Supplier<Rows> readers) {
    if (!waitsForAll) {
      search(stretches.get(stretch), wholeUpTo, readers);
    }
  }

  private List<Searched> search(Stretch stretch, int wholeUpTo, Supplier<Rows> readers) {
    synchronized (stretch.searched) {
      List<Tiles.Cut> cuts = tiles.cut(readers.get(), stretch.next(), stretch.to, wholeUpTo);
      stretch.searched.addAll(Parallel.map(cuts.size(), i -> search(cuts.get(i), readers.get())));
      return List.copyOf(stretch.searched);
    }
  }

  private Searched search(Tiles.Cut cut, Rows reader) {
    long salt = Hashing.mix(seed, cut.from());
    Tuning tuning = Tuning.DEFAULT;
    Tile.Found found =
        Muster.search(reader, cut, tuning, salt)
            .orElseGet(() -> copies.lend(copy -> Tile.search(copy, reader, cut, tuning, salt)));
    return new Searched(cut, found);
  }

  /**
   * Searches the tiles that are left. Gives some of the owned {@link Regions#FREE} vertices regions
   * from {@code first} on, and returns how many all ranks have made. Some may be empty. The halo is
   * left as it was. Collective.
   *
   * @param graph with the weights of money
   * @param sure gets a mark for each vertex that need not vote again
   */
  int labelInPlace(Graph graph, int[] label, long[] sure, int first) {
    List<Searched> passed = passed(graph).orElse(null);
    if (passed == null) {
      return 0;
    }
    int[] base = new int[passed.size() + 1];
    for (int i = 0; i < passed.size(); i++) {
      base[i + 1] = base[i] + passed.get(i).found.count();
    }
    Partition ranks = Partition.ofCounts(graph.team(), base[passed.size()]);
    int own = first + ranks.first(graph.team().rank());
    Parallel.forEach(passed.size(), i -> write(passed.get(i), own + base[i], label, sure));
    return ranks.total();
  }

  /** Searches the tiles that are left, and tells whether they count. Collective. */
  boolean help(Graph graph) {
    return passed(graph).isPresent();
  }

  private Optional<List<Searched>> passed(Graph graph) {
    if (!tiles.mayHelp()) {
      return Optional.empty();
    }
    List<Searched> all =
        Parallel.map(stretches.size(), i -> search(stretches.get(i), graph.owned(), graph::rows))
            .stream()
            .flatMap(List::stream)
            .filter(tile -> tile.found.count() > 0)
            .toList();
    copies = new Pool<>(TileGraph::new);
    List<Searched> passed = withoutFusedFamilies(graph, all);
    // A tile that has fused all its communities passes too. Only most tiles together are evidence.
    long inPassed = passed.stream().mapToLong(tile -> tile.found.inhabited()).sum();
    boolean areMost = 2 * Collectives.sum(graph.team(), inPassed) >= graph.partition().total();
    return areMost ? Optional.of(passed) : Optional.empty();
  }

  /** Tiles of close communities count only if together they have about as many as k expects. */
  private static List<Searched> withoutFusedFamilies(Graph graph, List<Searched> tiles) {
    double lead =
        tiles.stream()
            .filter(tile -> !tile.found.isClear())
            .mapToDouble(tile ->
                tile.found.count() - FEWEST_CLOSE * tile.found.inhabited() / tile.cut.cluster())
            .sum();
    return Collectives.sum(graph.team(), lead) >= 0
        ? tiles
        : tiles.stream().filter(tile -> tile.found.isClear()).toList();
  }

  private static void write(Searched tile, int base, int[] label, long[] sure) {
    short[] community = tile.found.community();
    for (int word = 0, v = 0, from = tile.cut.from(); v < community.length; word++) {
      long labelled = 0;
      for (int end = Math.min(community.length, v + Long.SIZE); v < end; v++) {
        if (community[v] >= 0 && label[from + v] == Regions.FREE) {
          label[from + v] = base + community[v];
          labelled |= 1L << v;
        }
      }
      sure[from / Long.SIZE + word] = Marks.has(tile.found.sure(), word) ? labelled : 0;
    }
  }
}
