package org.crosscut.protocol.timeline;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/rounds/{id}/timeline}, whose fields the OpenAPI description explains.
 * Times are seconds from the request. Shares are by {@link Use#label}.
 */
public record Timeline(
    long id,
    String state,
    @Nullable String reason,
    double seconds,
    List<Phase> phases,
    Map<String, Site> sites,
    Map<String, Double> banksShares,
    @Nullable Limit limit) {

  /** One stage, at the hub or at all banks together. */
  public record Phase(
      String where,
      String stage,
      double began,
      int machines,
      @Nullable Double half,
      @Nullable Double ninety,
      @Nullable Double last,
      @Nullable String lastAt,
      @Nullable String why,
      List<String> unfinished,
      @Nullable Double cpuSeconds,
      Map<String, Double> shares) {}

  /** A site that is not {@code measured} is known only from its heartbeats. */
  public record Site(
      boolean measured,
      @Nullable Integer machines,
      @Nullable Integer cores,
      @Nullable Double cpuSeconds,
      Map<String, Double> shares,
      double awaitedAloneSeconds,
      double silentSeconds,
      @Nullable Double roundTripSeconds,
      @Nullable Long uploadedBytes,
      @Nullable Long bitsPerSecond,
      @Nullable Boolean slowLink,
      List<Stage> stages) {}

  /** One stage at one site. Each spell is a start and an end. */
  public record Stage(
      String stage,
      List<List<Double>> spells,
      boolean finished,
      int runs,
      @Nullable Double cpuSeconds,
      Map<String, Double> shares) {}

  /** The least time that the round could have needed: the sum of its terms. */
  public record Limit(double seconds, List<Term> terms) {}

  /** One of them, with how it is counted. */
  public record Term(String name, double seconds, String counted) {}
}
