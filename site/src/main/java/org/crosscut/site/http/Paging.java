package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The part of a table that a request asks for. */
record Paging(int offset, int limit) {
  private static final int DEFAULT_ROWS = 1000;
  private static final int MOST_ROWS = 100_000;

  static Paging of(Context request) {
    return new Paging(
        number(request, "offset", 0), Math.min(number(request, "limit", DEFAULT_ROWS), MOST_ROWS));
  }

  /** The rows asked for, of a table with places 0 to {@code total - 1}. */
  <T> List<T> rows(int total, IntFunction<T> row) {
    return IntStream.range(offset, Math.min(total, offset + limit)).mapToObj(row).toList();
  }

  private static int number(Context request, String name, int otherwise) {
    String text = request.queryParam(name);
    if (text != null && !text.matches("\\d{1,9}")) {
      throw new ApiError(400, name + " must be a whole number from 0 to 999999999, got " + text);
    }
    return text == null ? otherwise : Integer.parseInt(text);
  }
}
