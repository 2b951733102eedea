package org.crosscut.spectral.sparsify.error;

import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Union;

/**
 * New weights for a few pairs of a sample, some of which it had dropped. It is the same at every
 * rank. Its lists are in the order of the pairs' ends, and each pair has its lower end first.
 */
public final class Patch {
  /** {@code before} is zero for a dropped pair. */
  private record Change(float before, float after) {}

  private interface Weight {
    float of(Change change);
  }

  private final SortedMap<Long, Change> changes = new TreeMap<>();

  static long key(int u, int v) {
    return (long) Math.min(u, v) << Integer.SIZE | Math.max(u, v);
  }

  static int low(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  static int high(long pair) {
    return (int) pair;
  }

  public int size() {
    return changes.size();
  }

  /** A pair that is set again keeps its first weight {@code before}. */
  void set(long pair, float before, float after) {
    changes.merge(pair, new Change(before, after), (first, _) -> new Change(first.before, after));
  }

  /** Takes in one that was made for the sample with this one applied. */
  void add(Patch later) {
    later.changes.forEach((pair, change) -> set(pair, change.before, change.after));
  }

  /** The weight of a pair that had this one without the patch. */
  float weight(long pair, float before) {
    Change change = changes.get(pair);
    return change == null ? before : change.after;
  }

  /** All pairs, with their new weights. */
  public EdgeList edges() {
    return list(_ -> true, Change::after);
  }

  /** Those that the sample had dropped. */
  public EdgeList added() {
    return list(change -> change.before == 0, Change::after);
  }

  /** All pairs, with what is added to their weights. */
  EdgeList amounts() {
    return list(_ -> true, change -> change.after - change.before);
  }

  private EdgeList list(Predicate<Change> isWanted, Weight weight) {
    EdgeList edges = new EdgeList();
    changes.forEach((pair, change) -> {
      if (isWanted.test(change)) {
        edges.add(low(pair), high(pair), weight.of(change));
      }
    });
    return edges;
  }

  private BitSet ends() {
    BitSet ends = new BitSet();
    for (long pair : changes.keySet()) {
      ends.set(low(pair));
      ends.set(high(pair));
    }
    return ends;
  }

  /** The tiles that have one of the pairs. */
  BitSet touched(Tiles tiles) {
    BitSet touched = new BitSet();
    ends().stream().map(tiles::tileOf).forEach(touched::set);
    return touched;
  }

  /** The patched sample, which takes the other's place. Collective. */
  Pairs applyTo(Pairs kept) {
    BitSet ends = ends();
    List<EdgeList> given = kept.team().rank() == 0 ? List.of(added()) : List.of();
    try (Pairs added = Graphs.pairsOf(kept.tiles(), given)) {
      return kept.replace(
          touched(kept.tiles())::get,
          (tile, out) -> {
            try (Union all = new Union(List.of(kept, added), tile)) {
              while (all.next()) {
                for (int i = 0; i < all.size(); i++) {
                  if (ends.get(all.near[i])) {
                    all.weight[i] = weight(key(all.near[i], all.far[i]), all.weight[i]);
                  }
                }
                out.add(all.kind(), all.size(), all.near, all.far, all.weight);
              }
            }
          });
    }
  }
}
