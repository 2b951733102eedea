package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.components.DisjointSets;

/**
 * Puts together the weak sets that the border between two districts has cut in pieces. A piece's
 * own cut shows little of a fault, since it counts the heavy pairs to the other pieces.
 *
 * <p>A <em>piece</em> is a set of the districts' {@link Forest} that no other holds. A <em>tie</em>
 * is the weight between two pieces that no district has seen, and a piece's <em>leak</em> is all
 * else that leaves it. Pieces join along their heaviest ties, in rounds as in {@link Boruvka}.
 */
final class Reunion {
  /** A tie counts if it has this part of a leak. */
  private static final double LEAST_TIE = 0.25;

  private static final int TIE_BYTES = Long.BYTES + Double.BYTES;

  private final Forest forest;
  private final Distinct members;
  private final int border;

  /** By member. */
  private final int[] piece;

  /** By set. */
  private final DoubleArrayList leaks;

  /** By one piece above the other, in both orders. */
  private Long2DoubleMap ties = new Long2DoubleLinkedOpenHashMap();

  /** All that the districts have not seen. */
  private double crossing;

  /** Adds the joined sets to a forest of both districts. Collective. */
  Reunion(Pairs share, Forest forest) {
    this.forest = forest;
    this.members = Distinct.of(forest.members.toIntArray(), share.own());
    this.border = share.tiles().firstAccount(1);
    this.piece = forest.setOf.intStream().map(this::top).toArray();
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

  private int top(int set) {
    int parent = forest.parents.getInt(set);
    return parent == 0 ? set : top(parent);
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

  /** The weight that crosses, and then the tile's ties. One with no piece is a leak. */
  private byte[] sum(Tile tile) {
    var found = new Long2DoubleLinkedOpenHashMap();
    double weight = tile.isOfGhosts() ? sumGhosts(tile, found) : sumOwn(tile, found);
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
    ByteBuffer out = ByteBuffer.allocate(Double.BYTES + kept.size() * TIE_BYTES).putDouble(weight);
    kept.forEach((key, tie) -> out.putLong(key).putDouble(tie));
    return out.array();
  }

  private double sumOwn(Tile tile, Long2DoubleLinkedOpenHashMap into) {
    boolean isFirst = tile.from() < border;
    double weight = 0;
    while (isFirst
        ? tile.next(Tile.LATER, border, Integer.MAX_VALUE)
        : tile.next(Tile.EARLIER, 0, border)) {
      for (int i = 0; i < tile.size(); i++) {
        weight += tile.weight[i];
        if (members.oneIfHas(tile.near[i]) > 0) {
          into.addTo(key(pieceOf(tile.near[i]), pieceOf(tile.far[i])), tile.weight[i]);
        }
      }
    }
    return weight / 2;
  }

  /** A ghost goes with its heaviest payer, as in a measurement. */
  private double sumGhosts(Tile tile, Long2DoubleLinkedOpenHashMap into) {
    long[] heaviest = new long[tile.to() - tile.from()];
    while (tile.next()) {
      Heaviest.keep(tile, heaviest);
    }
    double weight = 0;
    for (tile.rewind(); tile.next(); ) {
      for (int i = 0, from = tile.from(); i < tile.size(); i++) {
        int home = (int) heaviest[tile.near[i] - from];
        int payer = tile.far[i];
        int inSecond = (border - 1 - home >>> 31) + (border - 1 - payer >>> 31);
        weight += tile.weight[i] * (inSecond & 1);
        if (members.oneIfHas(home) > 0
            && members.oneIfHas(payer) > 0
            && inSecond != 2 * tile.district()
            && pieceOf(home) != pieceOf(payer)) {
          into.addTo(key(pieceOf(home), pieceOf(payer)), tile.weight[i]);
          into.addTo(key(pieceOf(payer), pieceOf(home)), tile.weight[i]);
        }
      }
    }
    return weight;
  }

  private void read(ByteBuffer in) {
    crossing += in.getDouble();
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
      leaks.elements()[top(set)] += leaks.getDouble(set);
    }
    var left = new Long2DoubleLinkedOpenHashMap();
    ties.forEach((key, tie) -> {
      int one = top(first(key));
      int other = top((int) key);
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

  /**
   * Makes one district a set too, with all that reaches into it, if little joins it to the other.
   */
  void addIfWeak(int from, int to, double volume, double entries) {
    if (!WeakSets.isWeak(crossing, volume, entries)) return;
    int whole = forest.add(0, crossing, true);
    int[] accounts = forest.members.toIntArray();
    int[] sets = forest.setOf.toIntArray();
    for (int i = 0; i < accounts.length; i++) {
      if (accounts[i] >= from && accounts[i] < to && top(sets[i]) != whole) {
        forest.parents.set(top(sets[i]), whole);
      }
    }
    forest.members.clear();
    forest.setOf.clear();
    IntStream.concat(Arrays.stream(accounts), IntStream.range(from, to))
        .sorted()
        .distinct()
        .forEach(
            v -> forest.addMember(v, members.oneIfHas(v) == 0 ? whole : sets[members.numberOf(v)]));
  }
}
