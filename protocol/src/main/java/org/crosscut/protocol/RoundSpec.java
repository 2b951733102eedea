package org.crosscut.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosscut.base.Levels;
import org.crosscut.base.Method;
import org.crosscut.base.Refusal;
import org.crosscut.base.Release;
import org.crosscut.base.Weighting;
import org.crosscut.protocol.members.Membership;

/**
 * What a round was asked to do. The same for all its attempts, at every site.
 *
 * @param groupSize 1, except in a round with groups that a release before 0.5 has logged. Such a
 *     round is read, and {@linkplain #checkRunnable never run}.
 * @param banks the members; a bank's site number is its place here, and the hub's is their count
 * @param numbers the members' permanent numbers, ascending, by which a ledger knows them. Older
 *     logs lack them: they were the places.
 * @param audit whether sites keep what is needed to name the merged graph again
 * @param weights what a pair's transfers add up to
 * @param level the consortium's: the lowest of its sites' {@link Levels}, at which all that crosses
 *     a link is written
 */
public record RoundSpec(
    long round,
    int k,
    double epsilon,
    long seed,
    Method method,
    int groupSize,
    List<String> banks,
    List<Integer> numbers,
    boolean audit,
    Weighting weights,
    int level) {
  public static final double DEFAULT_EPSILON = 0.5;
  public static final int MOST_CLUSTERS = 1 << 16;

  private static final String NO_GROUPS =
      "groups were removed in release 0.5, and without them the hub sees a sample of real pairs,"
          + " under pseudonyms. Once the banks accept that, ask again without --group-size or"
          + " group_size";

  /** The Traffic promise's allowance for each bank, whatever the size of the graph. */
  public static final long OVERHEAD_BYTES_A_BANK = 128 << 10;

  /** About what is gone of that before any message: signals, TLS and what the hub keeps back. */
  public static final long KEPT_BYTES_A_BANK = 48 << 10;

  public RoundSpec {
    if (k < 1 || k > MOST_CLUSTERS) {
      throw new IllegalArgumentException("k must be from 1 to " + MOST_CLUSTERS + ", got " + k);
    }
    if (!(epsilon >= 0.1 && epsilon < 1)) {
      throw new IllegalArgumentException("epsilon must be from 0.1 to below 1, got " + epsilon);
    }
    level = Math.max(level, Levels.FIRST);
    banks = List.copyOf(banks);
    numbers = List.copyOf(Objects.requireNonNullElse(numbers, places(banks)));
    if (numbers.size() != banks.size()
        || !numbers.equals(numbers.stream().filter(n -> n >= 0).distinct().sorted().toList())) {
      throw new IllegalArgumentException(banks + " need ascending numbers, got " + numbers);
    }
  }

  /** For a cluster that no bank has left. */
  public RoundSpec(
      long round,
      int k,
      double epsilon,
      long seed,
      Method method,
      List<String> banks,
      boolean audit,
      Weighting weights) {
    this(
        round,
        k,
        epsilon,
        seed,
        method,
        1,
        banks,
        places(banks),
        audit,
        weights,
        Levels.OFFERED.newest());
  }

  /** The same round, of these members. */
  public RoundSpec among(Membership members) {
    return new RoundSpec(
        round,
        k,
        epsilon,
        seed,
        method,
        groupSize,
        members.names(),
        members.numbers(),
        audit,
        weights,
        level);
  }

  public RoundSpec atLevel(int common) {
    return new RoundSpec(
        round, k, epsilon, seed, method, groupSize, banks, numbers, audit, weights, common);
  }

  private static List<Integer> places(List<String> banks) {
    return IntStream.range(0, banks.size()).boxed().toList();
  }

  /** Throws {@link IllegalArgumentException}, with the upgrade step, if a user asks for groups. */
  public static void checkNoGroups(int groupSize) {
    if (groupSize != 1) throw new IllegalArgumentException(NO_GROUPS);
  }

  /**
   * Refuses a round at a level that is not on offer, or with groups: run without them, it would
   * show the hub more than was asked.
   */
  public void checkRunnable() {
    objection()
        .ifPresent(reason -> {
          throw new Refusal(reason);
        });
  }

  /** Why {@link #checkRunnable} would refuse. */
  public Optional<String> objection() {
    if (groupSize > 1) return Optional.of(NO_GROUPS);
    if (!Levels.OFFERED.has(level)) {
      return Optional.of(
          "the round is at level %s, and Crosscut %s takes only %s"
              .formatted(level, Release.VERSION, Levels.OFFERED));
    }
    return Optional.empty();
  }

  /** The hub's site number. */
  public int hub() {
    return banks.size();
  }

  /**
   * The place in {@link #banks} of the bank with this permanent number, or -1 if it is not in the
   * round. This is a search, so a hot loop keeps a table.
   */
  public int placeOf(int number) {
    return Math.max(-1, Collections.binarySearch(numbers, number));
  }

  /** The permanent number of the bank at this place. */
  public int numberOf(int place) {
    return numbers.get(place);
  }

  /** The Traffic promise: n log2(n) / epsilon^2 bytes, and the fixed allowance. */
  public long boundBytes(long vertices) {
    return growingBytes(vertices, epsilon) + OVERHEAD_BYTES_A_BANK * banks.size();
  }

  /** The part of the bound that follows the vertices. */
  public static long growingBytes(long vertices, double epsilon) {
    return (long) (vertices * Math.log(Math.max(vertices, 1)) / Math.log(2) / (epsilon * epsilon));
  }

  /** The round as a site runs it: another site's wish for an audit binds no site that has none. */
  public RoundSpec auditedOnlyIf(boolean allowed) {
    return new RoundSpec(
        round,
        k,
        epsilon,
        seed,
        method,
        groupSize,
        banks,
        numbers,
        audit && allowed,
        weights,
        level);
  }
}
