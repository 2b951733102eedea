package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Puts together the weak sets that the borders between districts have cut in pieces. A piece's own
 * cut shows little of a fault, since it counts the heavy pairs to the other pieces.
 *
 * <p>A <em>piece</em> is a set of the districts' {@link Forest} that no other holds. A <em>tie</em>
 * is the weight between two pieces that no district has seen, and a piece's <em>leak</em> is all
 * else that leaves it. Pieces join along their heaviest ties, in rounds as in {@link Boruvka}.
 */
final class Reunion {
  /** A tie counts if it has this part of a leak. */
  private static final double LEAST_TIE = 0.25;

  private static final double FAINT_PART = 1 / 16.0;
  private static final int TIE_BYTES = Long.BYTES + Double.BYTES;

  private final Forest forest;
  private final Distinct members;

  /** By district, and then the first ghost. */
  private final int[] firstAccount;

  /** By member. */
  private final int[] piece;

  /** By set. */
  private final DoubleArrayList leaks;

  /** By one piece above the other, in both orders. */
  private Long2DoubleMap ties = new Long2DoubleLinkedOpenHashMap();

  /** By one district and another, the weight between them. */
  private final double[][] crossing;

  /** Adds the joined sets to a forest of all districts. Collective. */
  Reunion(Pairs share, Forest forest) {
    this.forest = forest;
    this.members = Distinct.of(forest.members.toIntArray(), share.own());
    Tiles tiles = share.tiles();
    this.firstAccount =
        IntStream.rangeClosed(0, tiles.districts()).map(tiles::firstAccount).toArray();
    this.crossing = new double[tiles.districts()][tiles.districts()];
    freeFaintSets();
    this.piece = forest.setOf.intStream().map(forest::top).toArray();
    this.leaks = forest.cuts.clone();
    for (byte[] ofTile : share.gather(this::sum)) {
      read(ByteBuffer.wrap(ofTile));
    }
    double[] out = outward();
    while (join(out)) {
      double[] before = out;
      out = outward();
      weighJoined(before, out);
    }
  }

  /** One that hangs on by far less than all that hold it hardly changes their cuts by leaving. */
  private void freeFaintSets() {
    double[] leastAbove = new double[forest.count()];
    for (int set = 1; set < leastAbove.length; set++) {
      int parent = forest.parents.getInt(set);
      double least = parent == 0 ? 0 : Math.min(leastAbove[parent], forest.cuts.getDouble(parent));
      if (forest.cuts.getDouble(set) < FAINT_PART * least) forest.parents.set(set, 0);
      leastAbove[set] = forest.parents.getInt(set) == 0 ? Double.POSITIVE_INFINITY : least;
    }
  }

  double[][] crossing() {
    return crossing;
  }

  private int pieceOf(int account) {
    return members.oneIfHas(account) == 0 ? 0 : piece[members.numberOf(account)];
  }

  private static long key(int one, int other) {
    return (long) one << Integer.SIZE | other;
  }

  private static int first(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  /** The weights that cross, and then the tile's ties. One with no piece is a leak. */
  private byte[] sum(Tile tile) {
    var found = new Long2DoubleLinkedOpenHashMap();
    double[] across = new double[crossing.length * crossing.length];
    if (tile.isOfGhosts()) sumGhosts(tile, across, found);
    else sumOwn(tile, across, found);
    var kept = new Long2DoubleLinkedOpenHashMap();
    for (Long2DoubleMap.Entry tie : found.long2DoubleEntrySet()) {
      int one = first(tie.getLongKey());
      int other = (int) tie.getLongKey();
      double least = Math.min(forest.cuts.getDouble(one), forest.cuts.getDouble(other));
      boolean counts = other > 0 && tie.getDoubleValue() >= LEAST_TIE * least;
      if (counts || !tile.isOfGhosts()) {
        kept.addTo(key(one, counts ? other : 0), tie.getDoubleValue());
      }
    }
    ByteBuffer out = ByteBuffer.allocate(across.length * Double.BYTES + kept.size() * TIE_BYTES);
    for (double weight : across) out.putDouble(weight);
    kept.forEach((key, tie) -> out.putLong(key).putDouble(tie));
    return out.array();
  }

  /** Each pair is seen at both ends, and so counts half. */
  private void sumOwn(Tile tile, double[] across, Long2DoubleLinkedOpenHashMap into) {
    int here = tile.district();
    for (int kind : new int[] {Tile.EARLIER, Tile.LATER}) {
      int least = kind == Tile.EARLIER ? 0 : firstAccount[here + 1];
      int end = kind == Tile.EARLIER ? firstAccount[here] : Integer.MAX_VALUE;
      for (tile.rewind(); tile.next(kind, least, end); ) {
        for (int i = 0; i < tile.size(); ) {
          int there = districtOf(tile.far[i]);
          int beyond = firstAccount[there + 1];
          double weight = 0;
          for (; i < tile.size() && tile.far[i] < beyond; i++) weight += tile.weight[i];
          across[here * crossing.length + there] += weight / 2;
        }
        for (int i = 0; i < tile.size(); i++) {
          if (members.oneIfHas(tile.near[i]) > 0) {
            into.addTo(key(pieceOf(tile.near[i]), pieceOf(tile.far[i])), tile.weight[i]);
          }
        }
      }
    }
  }

  private int districtOf(int account) {
    int district = 0;
    for (int next = 1; next < crossing.length; next++)
      district += firstAccount[next] - 1 - account >>> 31;
    return district;
  }

  /** A ghost goes with its heaviest payer, as in a measurement. */
  private void sumGhosts(Tile tile, double[] across, Long2DoubleLinkedOpenHashMap into) {
    long[] heaviest = new long[tile.to() - tile.from()];
    while (tile.next()) {
      Heaviest.keep(tile, heaviest);
    }
    byte[] ofHome = new byte[heaviest.length];
    for (int i = 0; i < ofHome.length; i++) ofHome[i] = (byte) districtOf((int) heaviest[i]);
    int[] places = new int[Tile.CHUNK];
    for (int district = 0; district < crossing.length; district++) {
      for (tile.rewind();
          tile.next(Tile.ALL, firstAccount[district], firstAccount[district + 1]); ) {
        flagAway(tile.size(), tile.near, tile.from(), ofHome, district, places);
        tile.keepInPlace(Columns.listInPlace(tile.size(), places), places);
        for (int i = 0, from = tile.from(); i < tile.size(); i++) {
          across[ofHome[tile.near[i] - from] * crossing.length + district] += tile.weight[i];
          int payers = pieceOf(tile.far[i]);
          int homes = payers == 0 ? 0 : pieceOf((int) heaviest[tile.near[i] - from]);
          if (homes > 0 && homes != payers) {
            into.addTo(key(homes, payers), tile.weight[i]);
            into.addTo(key(payers, homes), tile.weight[i]);
          }
        }
      }
    }
  }

  private static void flagAway(
      int size, int[] ghost, int from, byte[] ofHome, int district, int[] flags) {
    Hoist.arrays(ghost, ofHome, flags);
    for (int i = 0; i < size; i++) flags[i] = -(ofHome[ghost[i] - from] ^ district) >>> 31;
  }

  private void read(ByteBuffer in) {
    for (int i = 0, count = crossing.length; i < count * count; i++) {
      double weight = in.getDouble();
      crossing[i / count][i % count] += weight;
      crossing[i % count][i / count] += weight;
    }
    while (in.hasRemaining()) {
      long key = in.getLong();
      if ((int) key == 0) {
        leaks.elements()[first(key)] += in.getDouble();
      } else {
        ties.mergeDouble(key, in.getDouble(), Double::sum);
      }
    }
  }

  /** By piece, all that leaves it. */
  private double[] outward() {
    double[] out = leaks.toDoubleArray();
    ties.forEach((key, tie) -> out[first(key)] += tie);
    return out;
  }

  /** One round. Returns whether any pieces have joined. */
  private boolean join(double[] out) {
    int[] best = new int[out.length];
    double[] heaviest = new double[out.length];
    ties.forEach((key, tie) -> {
      if (tie > heaviest[first(key)] && tie >= LEAST_TIE * leaks.getDouble(first(key))) {
        heaviest[first(key)] = tie;
        best[first(key)] = (int) key;
      }
    });
    DisjointSets joined = new DisjointSets(out.length);
    IntStream.range(0, out.length).filter(s -> best[s] > 0).forEach(s -> joined.union(s, best[s]));
    for (int set = 1; set < out.length; set++) {
      int root = joined.find(set);
      if (root == set) continue;
      if (forest.parents.getInt(root) == 0) {
        forest.parents.set(root, forest.add(0, 0, false));
        leaks.add(leaks.getDouble(root));
      }
      forest.parents.set(set, forest.parents.getInt(root));
      leaks.elements()[forest.top(set)] += leaks.getDouble(set);
    }
    var left = new Long2DoubleLinkedOpenHashMap();
    ties.forEach((key, tie) -> {
      int one = forest.top(first(key));
      int other = forest.top((int) key);
      if (one != other) left.addTo(key(one, other), tie);
    });
    ties = left;
    return forest.count() > out.length;
  }

  /** A joined set is measured if less leaves it than one of its pieces. */
  private void weighJoined(double[] before, double[] out) {
    for (int set = 1; set < before.length; set++) {
      int parent = forest.parents.getInt(set);
      if (parent >= before.length && out[parent] > 0 && out[parent] < before[set]) {
        forest.cuts.set(parent, out[parent]);
        forest.isWeak.set(parent, 1);
      }
    }
  }
}
