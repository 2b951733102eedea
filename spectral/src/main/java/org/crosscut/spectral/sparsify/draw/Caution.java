package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The factors that repairs have put on the rates. An edge gets the larger of its ends'.
 *
 * @param raises for each repair, its factor at a vertex
 */
record Caution(List<IntToDoubleFunction> raises) {
  static final Caution NONE = new Caution(List.of());

  Caution and(IntToDoubleFunction raise) {
    return new Caution(Stream.concat(raises.stream(), Stream.of(raise)).toList());
  }

  float of(int u, int v) {
    return Magnitudes.value(Math.max(brief(u), brief(v)));
  }

  private int brief(int v) {
    double factor = 1;
    for (int i = 0; i < raises.size(); i++) {
      factor *= raises.get(i).applyAsDouble(v);
    }
    return Magnitudes.brief((float) factor);
  }

  /** By vertex, the brief of its factor above that of an earlier one. */
  int[] since(Caution before, int vertices) {
    int[] briefs = new int[vertices];
    Parallel.forRange(
        vertices,
        1 << 16,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            briefs[v] = brief(v) << Character.SIZE | before.brief(v);
          }
        });
    return briefs;
  }
}
