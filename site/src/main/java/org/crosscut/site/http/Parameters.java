package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a request's path and query. A value that is not allowed gives a 400 that names it. */
public final class Parameters {
  private Parameters() {}

  /** The account id in the path or, where the route has none, in the query. */
  public static @Nullable String account(Context request) {
    return request.pathParamMap().getOrDefault("account", request.queryParam("account"));
  }

  /** A whole number in the path. */
  static int number(Context request, String name) {
    return (int) parse(name, request.pathParam(name), 9);
  }

  /** A whole number in the query, which fits an int. */
  public static Optional<Integer> optionalNumber(Context request, String name) {
    return Optional.ofNullable(request.queryParam(name)).map(text -> (int) parse(name, text, 9));
  }

  public static Optional<Long> optionalLong(Context request, String name) {
    return Optional.ofNullable(request.queryParam(name)).map(text -> parse(name, text, 18));
  }

  /** In the query, and false if it is absent. */
  public static boolean flag(Context request, String name) {
    return choice(request, name, List.of("true", "false")).map(Boolean::valueOf).orElse(false);
  }

  /** One of some words, in the query. */
  static Optional<String> choice(Context request, String name, Collection<String> allowed) {
    String text = request.queryParam(name);
    if (text != null && !allowed.contains(text)) {
      String words = allowed.stream().sorted().collect(Collectors.joining(", "));
      throw new ApiError(400, name + " must be one of " + words + ", got " + text);
    }
    return Optional.ofNullable(text);
  }

  private static long parse(String name, String text, int mostDigits) {
    if (!text.matches("\\d{1," + mostDigits + "}")) {
      throw new ApiError(
          400, name + " must be a whole number of at most " + mostDigits + " digits, got " + text);
    }
    return Long.parseLong(text);
  }
}
