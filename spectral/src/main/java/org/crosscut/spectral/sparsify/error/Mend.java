package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.pairs.Pairs;

/**
 * A repair that costs only as much as its faults. Among tens of millions of accounts, chance now
 * and then takes one neighbourhood past the limit. The pairs that carry most of such a fault are
 * moved towards their true weights: a kept one by whole steps, and a dropped one by adding it. No
 * pair passes its true weight, so none errs more than it did. See journal/local-repairs.md.
 */
final class Mend {
  // Errors, in limits: what a move aims at, and what ends the mending.
  private static final double AIM = 0.88;
  private static final double ENOUGH = 0.98;

  /** The next fault in a region shows only once the worst is mended, and one may need two moves. */
  private static final int MOST_MOVES = 64;

  /** The pairs of the rows that one move looks at. */
  private static final int MOST_ENTRIES = 1 << 17;

  /** A vertex with less of a witness's energy is not worth reading. */
  private static final double LEAST_ENERGY = 2e-3;

  /** Where a probe has found an error beyond the limit, and from which start. */
  record Fault(Region region, int side, double error, IntToDoubleFunction start) {}

  /** A pair's next weight, and the square of the witness's drop along it. */
  private record Step(long pair, float exact, float from, float to, double strain) {
    /** What it takes from the witness's error. */
    double gain() {
      return Math.abs(to - from) * strain;
    }
  }

  private final Comparison comparison;
  private final Diagonal diagonal;
  private final double limit;
  private final Patch patch = new Patch();
  private final List<IntArrayList> peaks = List.of(new IntArrayList(), new IntArrayList());

  private Mend(Comparison comparison, Diagonal diagonal, double limit) {
    this.comparison = comparison;
    this.diagonal = diagonal;
    this.limit = limit;
  }

  /** Empty if a fault is spread out. Changes the regions' weights. Collective. */
  static Optional<Mend> of(
      List<Fault> faults, Comparison comparison, Diagonal diagonal, double limit) {
    Mend mend = new Mend(comparison, diagonal, limit);
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      if (i > 0 && fault.region != faults.get(i - 1).region) {
        fault.region.change(mend.patch.amounts());
      }
      if (!mend.removes(fault)) {
        return Optional.empty();
      }
    }
    return mend.patch.size() > 0 ? Optional.of(mend) : Optional.empty();
  }

  Patch patch() {
    return patch;
  }

  /** The vertex with most of each witness that was mended on one side. */
  int[] peaks(int side) {
    return peaks.get(side).toIntArray();
  }

  private boolean removes(Fault fault) {
    for (int moves = 0; ; moves++) {
      Probe.Witness found =
          Probe.after(fault.region, fault.side, fault.start, Searches.PROBE_STEPS);
      boolean goesOn = found.error() > ENOUGH * limit && moves < MOST_MOVES;
      Patch move = goesOn ? move(fault, found) : new Patch();
      if (move.size() == 0) {
        return found.error() <= limit;
      }
      fault.region.change(move.amounts());
      patch.add(move);
    }
  }

  /** Takes the steps that gain most, until the witness errs by no more than the aim. */
  private Patch move(Fault fault, Probe.Witness found) {
    Excerpt rows = Excerpt.of(comparison, carriers(fault, found.vector()));
    Queue<Step> steps = new PriorityQueue<>(Comparator.comparingDouble(step -> -step.gain()));
    for (Long2DoubleMap.Entry entry : rows.exact().long2DoubleEntrySet()) {
      long pair = entry.getLongKey();
      double drop =
          fault.region.valueAt(found.vector(), Patch.low(pair))
              - fault.region.valueAt(found.vector(), Patch.high(pair));
      float weight = patch.weight(pair, rows.kept(pair));
      next(pair, (float) entry.getDoubleValue(), weight, drop * drop, fault.side)
          .ifPresent(steps::add);
    }
    Patch move = new Patch();
    double error = found.error();
    while (error > AIM * limit && !steps.isEmpty()) {
      Step step = steps.remove();
      error -= step.gain();
      move.set(step.pair, step.from, step.to);
      next(step.pair, step.exact, step.to, step.strain, fault.side).ifPresent(steps::add);
    }
    return error <= ENOUGH * limit ? move : new Patch();
  }

  /** Empty unless the pair errs to this side by more than its rounding. */
  private static Optional<Step> next(
      long pair, float exact, float weight, double strain, int side) {
    int sign = Comparison.sign(side);
    int truth = WeightCode.step(exact);
    boolean errs = weight == 0 ? sign < 0 : sign * (WeightCode.step(weight) - truth) > 0;
    if (!errs || !(strain > 0)) {
      return Optional.empty();
    }
    float to = WeightCode.weight(weight == 0 ? truth : WeightCode.step(weight) - sign);
    return Optional.of(new Step(pair, exact, weight, Pairs.round(to), strain));
  }

  /** The vertices that have most of a witness's energy, ascending. None if it is spread out. */
  private int[] carriers(Fault fault, float[] witness) {
    int[] vertices = fault.region.vertices();
    double[] energy = fault.region.exact().energy(witness);
    List<Integer> places =
        IntStream.range(0, vertices.length)
            .filter(place -> energy[place] > LEAST_ENERGY)
            .boxed()
            .sorted(Comparator.comparingDouble(place -> -energy[place]))
            .toList();
    IntArrayList carriers = new IntArrayList();
    double carried = 0;
    int room = MOST_ENTRIES;
    for (int place : places) {
      int pairs = diagonal.pairs(vertices[place]);
      if (pairs <= room) {
        room -= pairs;
        carried += energy[place];
        carriers.add(vertices[place]);
      }
    }
    if (carried < Finding.LOCAL_ENERGY) {
      return Scan.NOTHING;
    }
    peaks.get(fault.side).add(carriers.getInt(0));
    return carriers.intStream().sorted().toArray();
  }
}
