package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Tables;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.components.DisjointSets;

/**
 * The heaviest pairs that join again what a sample has parted, by Kruskal's algorithm on the few
 * pairs between its components. A ghost with no kept pair stays connected through its own bank, so
 * it is taken only where it joins own accounts.
 */
public final class Bridges {
  private static final int GRAIN = 1 << 14;
  private static final int PAIRS_A_JOINED_ONE = 16;

  /**
   * A way from one own account to another.
   *
   * @param via the other end of {@code from}'s pair: {@code to} itself, or a ghost that it pays
   * @param onward the weight of that ghost's pair with {@code to} if it is not kept, and else zero
   */
  private record Way(int from, int via, int to, float weight, float onward) {
    static final int BYTES = 5 * Integer.BYTES;
  }

  /** The components of the sample, as far as they are known. */
  private final DisjointSets sets;

  /**
   * A bit for each own account that is an <em>outlier</em>: outside a component that is probably
   * the largest.
   */
  private final int[] outliers;

  /** A member of that component. */
  private final int usual;

  private Bridges(DisjointSets sets, Tiles tiles) {
    int accounts = tiles.own();
    Int2IntRBTreeMap votes = new Int2IntRBTreeMap();
    IntStream.range(0, 199)
        .forEach(i -> votes.addTo(sets.find((int) (i * (long) accounts / 199)), 1));
    this.sets = sets;
    this.usual =
        Collections.max(votes.keySet(), Comparator.comparingInt(root -> votes.get((int) root)));
    this.outliers = new int[Math.ceilDiv(accounts, Integer.SIZE)];
    Parallel.forRange(accounts, GRAIN, this::markOutliers);
  }

  private void markOutliers(int from, int to) {
    for (int v = from; v < to; v++) {
      if (sets.find(v) != usual) outliers[v >>> 5] |= 1 << v;
    }
  }

  /**
   * Pairs of the share that are not kept, at their own weights. All ranks get the same. Collective.
   *
   * @param kept files on the share's tiles, with any weights
   */
  public static EdgeList find(Pairs share, List<Pairs> kept) {
    if (share.count() == 0) {
      return new EdgeList();
    }
    DisjointSets sets = new DisjointSets(share.own());
    Layers sample = new Layers(kept);
    sample.forEachTile(index -> {
      Flood.join(sample, index, sets);
      // A part of the others makes most of the largest component, as in Afforest (Sutton et al.,
      // 2018).
      sample.read(
          index,
          Tile.LATER,
          tile -> join(tile.size(), PAIRS_A_JOINED_ONE, tile.near, tile.far, sets));
    });
    Bridges rough = among(sets, share.tiles());
    share.tiles().forEachMine(index -> rough.joinOutliers(sample, index));
    Bridges exact = among(sets, share.tiles());
    EdgeList bridges = new EdgeList();
    IntSet ghosts = new IntOpenHashSet();
    for (Way way : exact.heaviestFirst(share, sample)) {
      if (sets.find(way.from) != sets.find(way.to)) {
        sets.union(way.from, way.to);
        bridges.add(way.from, way.via, way.weight);
        if (way.onward > 0 && ghosts.add(way.via)) {
          bridges.add(way.to, way.via, way.onward);
        }
      }
    }
    return bridges;
  }

  private static void join(int size, int stride, int[] near, int[] far, DisjointSets sets) {
    for (int i = 0; i < size; i += stride) {
      sets.union(near[i], far[i]);
    }
  }

  private void joinOutliers(Layers sample, int index) {
    int[] account = new int[Tile.CHUNK];
    readOutliers(
        sample,
        index,
        Tile.LATER,
        homes(sample, index),
        account,
        tile -> join(tile.size(), 1, account, tile.far, sets));
  }

  /**
   * Shows what a tile's chunks have of the outliers' pairs, a boundary pair at its ghost. The array
   * is given the near ends, with its home in place of a ghost.
   */
  private void readOutliers(
      Layers graph, int index, int kinds, long[] home, int[] account, Consumer<Tile> chunk) {
    int[] places = new int[Tile.CHUNK];
    graph.read(
        index,
        home.length > 0 ? Tile.ALL : kinds,
        tile -> {
          moveHome(tile, home, account);
          // Both ends count, since another rank may take another component for the usual one.
          flagOutliers(outliers, tile.size(), account, tile.far, places);
          tile.keepInPlace(Columns.listInPlace(tile.size(), places), places);
          moveHome(tile, home, account);
          chunk.accept(tile);
        });
  }

  /** The heaviest pair of each of a tile's ghosts, if it has those. */
  private static long[] homes(Layers graph, int index) {
    Tiles tiles = graph.tiles();
    if (tiles.from(index) < tiles.own()) {
      return new long[0];
    }
    long[] home = new long[tiles.to(index) - tiles.from(index)];
    graph.read(index, tile -> Heaviest.keep(tile, home));
    return home;
  }

  /** The chunk's near ends, with a payer in place of each ghost. */
  private static void moveHome(Tile tile, long[] home, int[] into) {
    System.arraycopy(tile.near, 0, into, 0, tile.size());
    for (int i = 0, from = tile.from(); home.length > 0 && i < tile.size(); i++) {
      into[i] = (int) home[into[i] - from];
    }
  }

  /** The components that all ranks' unions make. Collective. */
  private static Bridges among(DisjointSets sets, Tiles tiles) {
    Bridges here = new Bridges(sets, tiles);
    Team team = tiles.team();
    if (team.size() == 1) return here;
    List<int[]> strays = Parallel.mapRanges(tiles.own(), GRAIN, here::strays);
    byte[][] theirOutliers = Collectives.allGather(team, Packed.of(here.outliers));
    int[] usual = Collectives.allGather(team, new int[] {here.usual});
    int[] links = Collectives.allGather(team, Tables.join(strays));
    for (int rank = 0; rank < team.size(); rank++) {
      if (rank == team.rank()) continue;
      int[] theirs = Packed.ints(theirOutliers[rank]);
      int root = usual[rank];
      Parallel.forRange(tiles.own(), GRAIN, (from, to) -> here.joinUsual(from, to, theirs, root));
    }
    Parallel.forRange(
        links.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i += 2) {
            sets.union(links[i], links[i + 1]);
          }
        });
    return new Bridges(sets, tiles);
  }

  /** Each outlier that is no root, and then its root. */
  private int[] strays(int from, int to) {
    IntArrayList found = new IntArrayList();
    for (int v = from; v < to; v++) {
      if ((outliers[v >>> 5] >>> v & 1) != 0 && sets.find(v) != v) {
        found.add(v);
        found.add(sets.find(v));
      }
    }
    return found.toIntArray();
  }

  /**
   * Joins the members of another rank's usual component. One will do for all that are usual here.
   */
  private void joinUsual(int from, int to, int[] theirOutliers, int theirRoot) {
    for (int first = from; first < to; first += Integer.SIZE) {
      int theirs = ~theirOutliers[first >>> 5] & -1 >>> Math.max(0, first + Integer.SIZE - to);
      int here = outliers[first >>> 5];
      for (int left = theirs & here | Integer.lowestOneBit(theirs & ~here);
          left != 0;
          left &= left - 1) {
        sets.union(theirRoot, first + Integer.numberOfTrailingZeros(left));
      }
    }
  }

  private List<Way> heaviestFirst(Pairs share, Layers kept) {
    List<Way> ways = new ArrayList<>();
    for (byte[] message :
        share.tiles().gather(index -> write(ways(new Layers(share), index, homes(kept, index))))) {
      for (ByteBuffer in = ByteBuffer.wrap(message); in.hasRemaining(); ) {
        ways.add(new Way(in.getInt(), in.getInt(), in.getInt(), in.getFloat(), in.getFloat()));
      }
    }
    ways.sort(Comparator.comparingDouble(way -> -way.weight));
    return ways;
  }

  private static byte[] write(Collection<Way> ways) {
    ByteBuffer out = ByteBuffer.allocate(ways.size() * Way.BYTES);
    for (Way way : ways) {
      out.putInt(way.from).putInt(way.via).putInt(way.to).putFloat(way.weight).putFloat(way.onward);
    }
    return out.array();
  }

  /** The tile's heaviest way between each two components. */
  private Collection<Way> ways(Layers share, int index, long[] keptHome) {
    long[] home = homes(share, index);
    Arrays.setAll(home, i -> keptHome[i] == 0 ? home[i] : Heaviest.of(0, (int) keptHome[i]));
    Long2ObjectMap<Way> heaviest = new Long2ObjectLinkedOpenHashMap<>();
    int[] to = new int[Tile.CHUNK];
    readOutliers(
        share,
        index,
        Tile.INSIDE | Tile.LATER,
        home,
        to,
        tile -> {
          for (int at = 0; at < tile.size(); at++) {
            int here = sets.find(to[at]);
            int there = sets.find(tile.far[at]);
            if (here != there) {
              float onward =
                  tile.isOfGhosts() ? Heaviest.weight(home[tile.near[at] - tile.from()]) : 0;
              heaviest.merge(
                  (long) here << Integer.SIZE | there,
                  new Way(tile.far[at], tile.near[at], to[at], tile.weight[at], onward),
                  (earlier, later) -> later.weight > earlier.weight ? later : earlier);
            }
          }
        });
    return heaviest.values();
  }

  private static void flagOutliers(int[] outliers, int size, int[] near, int[] far, int[] flags) {
    Hoist.arrays(near, far, flags, outliers);
    for (int i = 0; i < size; i++) {
      flags[i] = (outliers[near[i] >>> 5] >>> near[i] | outliers[far[i] >>> 5] >>> far[i]) & 1;
    }
  }
}
