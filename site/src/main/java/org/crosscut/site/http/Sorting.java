package org.crosscut.site.http;

import io.javalin.http.Context;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The order that a request asks for. Ties keep the table's own order, so pages never overlap. */
record Sorting(String column, boolean descending) {
  static Sorting of(Context request, Set<String> columns, String otherwise) {
    return new Sorting(
        Parameters.choice(request, "sort", columns).orElse(otherwise),
        Parameters.choice(request, "order", Set.of("asc", "desc")).orElse("asc").equals("desc"));
  }

  /** The rows, given by ascending place, in order of their values in the column. */
  int[] apply(int[] rows, IntToDoubleFunction value) {
    double[] keys = new double[rows.length];
    Arrays.setAll(keys, i -> (descending ? -1 : 1) * value.applyAsDouble(rows[i]));
    int[] order = IntStream.range(0, rows.length).toArray();
    DoubleArrays.radixSortIndirect(order, keys, true);
    return Arrays.stream(order).map(i -> rows[i]).toArray();
  }
}
