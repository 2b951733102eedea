package org.crosscut.protocol;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosscut.protocol.wire.LogScale;
import org.jspecify.annotations.Nullable;

/**
 * What a published clustering says about itself, as HTTP and {@code clustering.json} give it.
 *
 * @param groupSize above 1 only in a clustering that a release before 0.5 made with groups
 * @param cuts by bank
 * @param errors by bank: the sparsifier's error, and which part of it was measured
 * @param solver absent for the textbook method, and from the clusterings of earlier releases
 * @param level the consortium's in its round; absent before release 0.5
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
    String weights,
    long vertices,
    boolean stale,
    Map<String, Cut> cuts,
    Map<String, Map<String, Double>> errors,
    @Nullable Solver solver,
    @Nullable Integer level,
    int attempts,
    Bytes bytes,
    Seconds seconds,
    Instant requestedAt,
    @Nullable Instant finishedAt) {

  /**
   * One bank's snapshot.
   *
   * @param transfers the rows that the bank owns, within the window and up to the position
   * @param amount their sum: exact at that bank, rounded elsewhere
   * @param windowStart the first position whose undated rows are still in the graph, if the bank
   *     keeps a window or an earlier one has erased transfers
   * @param windowFirstDay the first booking day in the graph, as 2026-01-31, if a window sets one
   * @param newestDay the newest booking day with more than stray rows, from level 4 on. It never
   *     leaves its bank.
   */
  public record Cut(
      long position,
      long transfers,
      BigDecimal amount,
      @Nullable Long windowStart,
      @Nullable String windowFirstDay,
      @Nullable String newestDay) {
    public Cut(
        long position,
        long transfers,
        BigDecimal amount,
        @Nullable Long windowStart,
        @Nullable String windowFirstDay) {
      this(position, transfers, amount, windowStart, windowFirstDay, null);
    }

    /** The cut as it may leave its bank. */
    public Cut rounded() {
      double size = LogScale.SUMS.round(amount.abs().doubleValue());
      BigDecimal coarse = new BigDecimal(size * amount.signum(), new MathContext(6));
      return new Cut(
          position,
          transfers,
          coarse.setScale(Math.max(coarse.scale(), 0)),
          windowStart,
          windowFirstDay);
    }
  }

  /**
   * The default method's test of its own result.
   *
   * @param weakClusters those that keep no more inside than a cut through a random graph would
   * @param sketched whether so many were weak at first that it began again from a spectral sketch
   * @param warning if weak clusters hold most accounts: that, in words, with what to try
   */
  public record Solver(int weakClusters, boolean sketched, @Nullable String warning) {}

  /**
   * Traffic between sites during the round.
   *
   * @param observed the link process's own count, which only {@code export} can add
   * @param traces the part of the total that traces sent before the round, and so is not observed
   */
  public record Bytes(
      long total,
      @Nullable Long observed,
      long bound,
      Map<String, Long> sentBy,
      @Nullable Long traces) {
    public long duringRound() {
      return traces == null ? total : total - traces;
    }
  }

  /**
   * Wall time.
   *
   * @param total from the request until every bank served the result
   * @param stages the hub's stages in the last attempt, in order
   */
  public record Seconds(double total, Map<String, Double> stages) {}

  /** The banks, in the order of their places in the round and of an outcome's counts. */
  public List<String> banks() {
    return List.copyOf(cuts.keySet());
  }

  public Cut cutOf(String bank) {
    return Objects.requireNonNull(cuts.get(bank), bank);
  }

  public Manifest withCut(String bank, Cut cut) {
    Map<String, Cut> changed = new LinkedHashMap<>(cuts);
    changed.put(bank, cut);
    return with(stale, changed, bytes, seconds, finishedAt);
  }

  public Manifest withStale(boolean mark) {
    return with(mark, cuts, bytes, seconds, finishedAt);
  }

  /** With the times and bytes that are known only after the commit. */
  public Manifest finished(Bytes allBytes, Seconds allSeconds, Instant at) {
    return with(stale, cuts, allBytes, allSeconds, at);
  }

  private Manifest with(
      boolean mark, Map<String, Cut> newCuts, Bytes newBytes, Seconds time, @Nullable Instant at) {
    return new Manifest(
        id,
        k,
        epsilon,
        seed,
        method,
        groupSize,
        weights,
        vertices,
        mark,
        newCuts,
        errors,
        solver,
        level,
        attempts,
        newBytes,
        time,
        requestedAt,
        at);
  }
}
