package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The part of a table that a request asks for. */
public record Paging(int offset, int limit) {
  private static final int DEFAULT_ROWS = 1000;
  private static final int MOST_ROWS = 100_000;

  public static Paging of(Context request) {
    return new Paging(Parameters.optionalNumber(request, "offset").orElse(0), limit(request));
  }

  static int limit(Context request) {
    return Math.min(Parameters.optionalNumber(request, "limit").orElse(DEFAULT_ROWS), MOST_ROWS);
  }

  /** The rows asked for, of a table with places 0 to {@code total - 1}. */
  public <T> List<T> rows(int total, IntFunction<T> row) {
    return IntStream.range(offset, Math.min(total, offset + limit)).mapToObj(row).toList();
  }
}
