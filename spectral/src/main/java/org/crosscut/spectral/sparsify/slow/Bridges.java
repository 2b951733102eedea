package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.components.DisjointSets;

/**
 * The heaviest pairs that join again what a sample has parted, by Kruskal's algorithm on the few
 * pairs between its components. A ghost with no kept pair stays connected through its own bank, so
 * it is taken only where it joins own accounts.
 */
public final class Bridges {
  private static final int GRAIN = 1 << 14;

  /**
   * A way from one own account to another.
   *
   * @param via the other end of {@code from}'s pair: {@code to} itself, or a ghost that it pays
   * @param onward the weight of that ghost's pair with {@code to} if it is not kept, and else zero
   */
  private record Way(int from, int via, int to, float weight, float onward) {
    static final int BYTES = 5 * Integer.BYTES;
  }

  /** By own account, the lowest of its component in the sample. */
  private final int[] component;

  /** The accounts outside the component of one that is probably in the largest. */
  private final Distinct outliers;

  private Bridges(int[] component) {
    int[] some =
        IntStream.range(0, 99)
            .map(i -> component[(int) (i * (long) component.length / 99)])
            .sorted()
            .toArray();
    int usual = some[some.length / 2];
    this.component = component;
    this.outliers =
        Distinct.of(Indices.where(component.length, v -> component[v] != usual), component.length);
  }

  /**
   * Pairs of the share that are not kept, at their own weights. All ranks get the same. Collective.
   *
   * @param kept on the share's tiles, with any weights
   */
  public static EdgeList find(Pairs share, Pairs kept, SlowResistances slow) {
    if (share.count() == 0) {
      return new EdgeList();
    }
    DisjointSets sets = new DisjointSets(share.own());
    kept.pass(tile -> joinSome(tile, sets));
    Bridges rough = new Bridges(roots(0, share.own(), sets));
    kept.pass(tile -> rough.joinOutliers(tile, sets));
    joinRanks(share.team(), share.own(), sets);
    int[] component = roots(0, share.own(), sets);
    EdgeList bridges = new EdgeList();
    if (Indices.where(share.own(), v -> component[v] == v).length == slow.components()) {
      return bridges;
    }
    IntSet ghosts = new IntOpenHashSet();
    for (Way way : new Bridges(component).heaviestFirst(share, kept)) {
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

  /**
   * A part of the pairs makes most of the largest component, as in Afforest (Sutton et al., 2018).
   */
  private static void joinSome(Tile tile, DisjointSets sets) {
    while (tile.next(Tile.INSIDE | Tile.LATER)) {
      join(tile.size(), tile.isInside() ? 2 : 16, tile.near, tile.far, sets);
    }
  }

  private static void join(int size, int stride, int[] near, int[] far, DisjointSets sets) {
    for (int i = 0; i < size; i += stride) {
      sets.union(near[i], far[i]);
    }
  }

  private void joinOutliers(Tile tile, DisjointSets sets) {
    long[] home = homes(tile);
    int[] places = new int[Tile.CHUNK];
    while (tile.next(kinds(tile))) {
      moveHome(tile, home, tile.near);
      flagOutliers(tile.size(), tile.near, tile.far, places);
      int count = Flags.listInPlace(tile.size(), places);
      Hierarchy.lookUp(count, tile.near, places, tile.near);
      Hierarchy.lookUp(count, tile.far, places, tile.far);
      join(count, 1, tile.near, tile.far, sets);
    }
  }

  /** Those that show each pair once, and a boundary pair at its ghost. */
  private static int kinds(Tile tile) {
    return tile.isOfGhosts() ? Tile.ALL : Tile.INSIDE | Tile.LATER;
  }

  /** The heaviest pair of each of the tile's ghosts, if it has those. */
  private static long[] homes(Tile tile) {
    long[] home = new long[tile.isOfGhosts() ? tile.to() - tile.from() : 0];
    while (tile.isOfGhosts() && tile.next()) {
      Heaviest.keep(tile, home);
    }
    tile.rewind();
    return home;
  }

  /** The chunk's near ends, with a payer in place of each ghost. */
  private static void moveHome(Tile tile, long[] home, int[] into) {
    System.arraycopy(tile.near, 0, into, 0, tile.size());
    for (int i = 0, from = tile.from(); home.length > 0 && i < tile.size(); i++) {
      into[i] = (int) home[into[i] - from];
    }
  }

  private static void joinRanks(Team team, int accounts, DisjointSets sets) {
    int slice = Math.max(GRAIN, (1 << 23) / team.size());
    for (int first = 0; team.size() > 1 && first < accounts; first += slice) {
      int offset = first;
      int[] here = roots(first, Math.min(accounts, first + slice), sets);
      int[] all = Collectives.allGather(team, here);
      Parallel.forRange(
          all.length,
          GRAIN,
          (from, to) -> {
            for (int i = from; i < to; i++) {
              sets.union(offset + i % here.length, all[i]);
            }
          });
    }
  }

  private static int[] roots(int first, int end, DisjointSets sets) {
    int[] root = new int[end - first];
    Parallel.forRange(
        root.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            root[i] = sets.find(first + i);
          }
        });
    return root;
  }

  private List<Way> heaviestFirst(Pairs share, Pairs kept) {
    List<Way> ways = new ArrayList<>();
    for (byte[] message :
        share.gather(tile -> write(ways(tile, kept.read(tile.index(), Bridges::homes))))) {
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
  private Collection<Way> ways(Tile tile, long[] keptHome) {
    long[] home = homes(tile);
    Arrays.setAll(home, i -> keptHome[i] == 0 ? home[i] : Heaviest.of(0, (int) keptHome[i]));
    Long2ObjectMap<Way> heaviest = new Long2ObjectLinkedOpenHashMap<>();
    int[] to = new int[Tile.CHUNK];
    int[] places = new int[Tile.CHUNK];
    while (tile.next(kinds(tile))) {
      moveHome(tile, home, to);
      flagOutliers(tile.size(), to, tile.far, places);
      for (int i = 0, count = Flags.listInPlace(tile.size(), places); i < count; i++) {
        int at = places[i];
        if (component[to[at]] != component[tile.far[at]]) {
          float onward = tile.isOfGhosts() ? Heaviest.weight(home[tile.near[at] - tile.from()]) : 0;
          heaviest.merge(
              (long) component[to[at]] << Integer.SIZE | component[tile.far[at]],
              new Way(tile.far[at], tile.near[at], to[at], tile.weight[at], onward),
              (earlier, later) -> later.weight > earlier.weight ? later : earlier);
        }
      }
    }
    return heaviest.values();
  }

  private void flagOutliers(int size, int[] near, int[] far, int[] flags) {
    Hoist.arrays(near, far, flags);
    for (int i = 0; i < size; i++) {
      flags[i] = outliers.oneIfHas(near[i]) | outliers.oneIfHas(far[i]);
    }
  }
}
