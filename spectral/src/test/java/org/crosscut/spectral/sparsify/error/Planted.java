package org.crosscut.spectral.sparsify.error;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.slow.Shares;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/** A share, and a sample of it with a fault. The ghosts have one ground. */
record Planted(int districts, int own, int vertices, EdgeList exact, EdgeList kept, double ground) {
  static final double LIMIT = 0.44;

  /** What a pair's weight is multiplied by. */
  interface Factor {
    float of(int low, int high);
  }

  /** With no ghost. */
  static Planted of(int districts, int vertices, EdgeList exact, Factor factor) {
    return new Planted(districts, vertices, vertices, exact, reweighted(exact, factor), 0);
  }

  static EdgeList reweighted(EdgeList exact, Factor factor) {
    EdgeList kept = new EdgeList();
    for (int i = 0; i < exact.size(); i++) {
      int u = exact.from()[i];
      int v = exact.to()[i];
      kept.add(u, v, exact.weight()[i] * factor.of(Math.min(u, v), Math.max(u, v)));
    }
    return kept;
  }

  <T> T compare(Team team, Function<Comparison, T> body) {
    try (Pairs share =
            districts == 1
                ? Shares.of(team, own, vertices, exact)
                : Shares.divided(team, own, vertices, vertices / 12 + 1, districts, exact);
        Pairs sample = Shares.beside(share, kept)) {
      return body.apply(new Comparison(share, sample, v -> v < own ? 0 : ground));
    }
  }

  /** Also checks that the ranks of several districts measure and blame the same. */
  Measurement measure() {
    Measurement alone = measure(Team.SOLO);
    for (Measurement shared :
        districts == 1 ? List.<Measurement>of() : LocalTeams.run(2, this::measure)) {
      assertEquals(alone.error(0), shared.error(0));
      assertEquals(alone.error(1), shared.error(1));
      assertArrayEquals(raised(alone), raised(shared));
    }
    return alone;
  }

  private Measurement measure(Team team) {
    return compare(team, this::measure);
  }

  Measurement measure(Comparison comparison) {
    return new Measurement(comparison, LIMIT, remoteness(comparison), 1);
  }

  Measurement mend(Comparison comparison) {
    return Measurement.mending(comparison, LIMIT, remoteness(comparison), 2, false);
  }

  private Remoteness remoteness(Comparison comparison) {
    char[] local = Shares.local(vertices, exact);
    SlowResistances slow =
        SlowResistances.estimate(comparison.exact(), Shares.begun(comparison.exact()), local);
    return Remoteness.of(comparison.exact(), local, slow, Budget.of(0.5, 1));
  }

  /** The vertices whose rates a first repair raises. */
  int[] raised(Measurement measurement) {
    Raises raises = measurement.raises(0);
    return IntStream.range(0, vertices).filter(v -> raises.of(v) > 1).toArray();
  }

  /** The larger error that a long probe of the whole share finds. */
  double probe(IntToDoubleFunction start, int steps) {
    return compare(Team.SOLO, comparison -> probe(comparison, start, steps));
  }

  static double probe(Comparison comparison, IntToDoubleFunction start, int steps) {
    Region all =
        new Region(comparison, IntStream.range(0, comparison.tiles().vertices()).toArray());
    comparison.pass(all);
    return Math.max(
        Probe.search(all, 0, start, steps).error(), Probe.search(all, 1, start, steps).error());
  }
}
