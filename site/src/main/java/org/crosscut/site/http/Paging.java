package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** The part of a table that a request asks for. */
public record Paging(int offset, int limit) {
  static final int DEFAULT_ROWS = 1000;
  private static final int MOST_ROWS = 100_000;

  public static Paging of(Context request) {
    return new Paging(Parameters.optionalNumber(request, "offset").orElse(0), limit(request));
  }

  public static int limit(Context request) {
    return Math.min(Parameters.optionalNumber(request, "limit").orElse(DEFAULT_ROWS), MOST_ROWS);
  }

  /**
   * The rows asked for, of a table with places 0 to {@code total - 1}. Each is made when it is
   * read.
   */
  public <T> List<T> rows(int total, IntFunction<T> row) {
    return new AbstractList<>() {
      @Override
      public int size() {
        return Math.clamp((long) total - offset, 0, limit);
      }

      @Override
      public T get(int index) {
        return row.apply(offset + Objects.checkIndex(index, size()));
      }
    };
  }
}
