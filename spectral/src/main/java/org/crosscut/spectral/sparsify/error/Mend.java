package org.crosscut.spectral.sparsify.error;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;

/**
 * A repair that moves the weights of a few kept edges by whole steps, against the faults that they
 * carry. Among tens of millions of accounts, chance now and then takes one neighbourhood a little
 * past the limit. A new fit would change weights all over the sample, which has left by then. See
 * journal/upload-under-the-sampler.md.
 *
 * <p>Only edges between own accounts move, since all ranks of the hub know where those stand.
 */
public final class Mend {
  // Errors, in limits: the most that is mended, what a move aims at, and what ends the mending.
  private static final double WORST = 1.13;
  private static final double AIM = 0.94;
  private static final double ENOUGH = 0.98;

  /** The next fault in a region shows only once the worst is mended, and one may need two moves. */
  private static final int MOST_MOVES = 8;

  private static final int MOST_EDGES_A_MOVE = 64;

  /** An edge with less of a witness's energy is not worth moving. */
  private static final double LEAST_ENERGY = 1e-3;

  /** A step may change the degree of an end by this much, in limits. */
  private static final double MOST_DEGREE_CHANGE = 0.25;

  /** Where a probe has found an error beyond the limit, and from which start. */
  record Fault(Region region, int side, double error, IntToDoubleFunction start) {}

  /** A kept pair of a region, its next weight, and what that takes from a witness's error. */
  private record Move(int pair, float weight, double gain) {}

  /** By an edge's lower end above its other one. */
  private final SortedMap<Long, Float> weights = new TreeMap<>();

  private final double limit;

  private Mend(double limit) {
    this.limit = limit;
  }

  /** Changes the regions' weights. All ranks get the same. */
  static Optional<Mend> of(List<Fault> faults, double limit) {
    Mend mend = new Mend(limit);
    return faults.stream().allMatch(mend::removes) ? Optional.of(mend) : Optional.empty();
  }

  private boolean removes(Fault fault) {
    for (int moves = 0; ; moves++) {
      Probe probe = Probe.after(fault.region, fault.side, fault.start, Searches.PROBE_STEPS);
      double error = probe.error();
      if (error <= ENOUGH * limit || moves == MOST_MOVES || !(error <= WORST * limit)) {
        return error <= limit;
      }
      double excess = error - AIM * limit;
      for (Move move : bestMoves(fault, probe.vector())) {
        if (excess <= 0) break;
        excess -= move.gain;
        Region.Form kept = fault.region.kept();
        int[] vertices = fault.region.vertices();
        kept.setWeight(move.pair, move.weight);
        weights.put(
            key(vertices[kept.low(move.pair)], vertices[kept.high(move.pair)]), move.weight);
      }
    }
  }

  private List<Move> bestMoves(Fault fault, float[] witness) {
    Region.Form kept = fault.region.kept();
    float[] degree = fault.region.exact().diagonal();
    List<Move> moves = new ArrayList<>();
    for (int pair = 0; pair < kept.count(); pair++) {
      int low = kept.low(pair);
      int high = kept.high(pair);
      double drop = witness[low] - witness[high];
      if (kept.weight(pair) * drop * drop >= LEAST_ENERGY && fault.region.isOwn(high)) {
        int step = WeightCode.step(kept.weight(pair)) - Comparison.sign(fault.side);
        float weight =
            WeightCode.weight(Math.clamp(step, WeightCode.MIN_STEP, WeightCode.MAX_STEP));
        double change = Math.abs(weight - kept.weight(pair));
        if (change <= MOST_DEGREE_CHANGE * limit * Math.min(degree[low], degree[high])) {
          moves.add(new Move(pair, weight, change * drop * drop));
        }
      }
    }
    moves.sort(Comparator.comparingDouble(move -> -move.gain));
    return moves.subList(0, Math.min(moves.size(), MOST_EDGES_A_MOVE));
  }

  private static long key(int u, int v) {
    return (long) Math.min(u, v) << Integer.SIZE | Math.max(u, v);
  }

  /** With their new weights, in the order of their ends. */
  public EdgeList edges() {
    EdgeList edges = new EdgeList();
    weights.forEach(
        (key, weight) -> edges.add((int) (key >>> Integer.SIZE), key.intValue(), weight));
    return edges;
  }

  /** The mended sample, which takes the other's place. Collective. */
  public Pairs applyTo(Pairs kept) {
    EdgeList edges = edges();
    BitSet touched = new BitSet();
    for (int i = 0; i < edges.size(); i++) {
      touched.set(edges.from()[i]);
      touched.set(edges.to()[i]);
    }
    return kept.replace((index, out) -> {
      try (Tile tile = kept.open(index)) {
        while (tile.next()) {
          for (int i = 0; i < tile.size(); i++) {
            if (!touched.get(tile.near[i])) continue;
            tile.weight[i] = weights.getOrDefault(key(tile.near[i], tile.far[i]), tile.weight[i]);
          }
          out.add(tile.kind(), tile.size(), tile.near, tile.far, tile.weight);
        }
      }
    });
  }
}
