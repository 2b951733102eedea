package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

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
    double atU = 1;
    double atV = 1;
    for (int i = 0; i < raises.size(); i++) {
      atU *= raises.get(i).applyAsDouble(u);
      atV *= raises.get(i).applyAsDouble(v);
    }
    return (float) Math.max(atU, atV);
  }
}
