package org.crosscut.protocol;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a published clustering says about itself, as HTTP and {@code clustering.json} give it.
 *
 * @param cuts by bank
 * @param errors by bank: the sparsifier's error, and which part of it was measured
 * @param attempts how often the round was begun; more than once if a node failed
 * @param finishedAt when the result was readable at every bank; absent until then
 */
public record Manifest(
    long id,
    int k,
    double epsilon,
    long seed,
    String method,
    int groupSize,
    long vertices,
    boolean stale,
    Map<String, Cut> cuts,
    Map<String, Map<String, Double>> errors,
    int attempts,
    Bytes bytes,
    Seconds seconds,
    Instant requestedAt,
    @Nullable Instant finishedAt) {

  /**
   * One bank's snapshot.
   *
   * @param transfers the rows that the bank owns, from the window's start up to the position
   * @param amount their sum: exact at that bank, rounded elsewhere
   * @param windowStart the first position still in the graph, if the bank keeps a window
   */
  public record Cut(long position, long transfers, BigDecimal amount, @Nullable Long windowStart) {}

  /**
   * Traffic between sites during the round.
   *
   * @param observed the link process's own count, which only {@code export} can add
   */
  public record Bytes(long total, @Nullable Long observed, long bound, Map<String, Long> sentBy) {}

  /**
   * Wall time.
   *
   * @param total from the request until every bank served the result
   * @param stages the hub's stages in the last attempt, in order
   */
  public record Seconds(double total, Map<String, Double> stages) {}
}
