package org.crosscut.client.http;

import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/rounds}. The hub fills in what is null. */
public record RoundRequest(
    int k, @Nullable Double epsilon, @Nullable Long seed, @Nullable String method) {
  public static RoundRequest of(int k) {
    return new RoundRequest(k, null, null, null);
  }
}
