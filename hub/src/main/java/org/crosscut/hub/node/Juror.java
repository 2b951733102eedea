package org.crosscut.hub.node;

import java.util.Optional;
import java.util.TreeMap;
import org.crosscut.protocol.control.HubEvent.Refused;
import org.jspecify.annotations.Nullable;

/**
 * One voter's word on how rounds end. It never supports both endings of one, so a majority for
 * either rules out a majority for the other. Thread-safe.
 */
final class Juror {
  private static final int ROUNDS_KEPT = 16;

  private static final class Case {
    boolean consented;
    @Nullable Refused refusal;
  }

  private final TreeMap<Long, Case> byRound = new TreeMap<>();
  private long newestForgotten = Long.MAX_VALUE;

  /** Says which round was the newest when this process began. The first call counts. */
  synchronized void beganAfter(long round) {
    newestForgotten = Math.min(newestForgotten, round);
  }

  /** Whether it supports the round's publication. */
  synchronized boolean consent(long round) {
    Case known = caseOf(round);
    known.consented |= known.refusal == null;
    return known.refusal == null;
  }

  /**
   * Whether it supports the refusal. It cannot if it has consented, or an earlier process may have.
   */
  synchronized boolean refuse(Refused refusal) {
    Case known = caseOf(refusal.round());
    if (known.refusal == null) known.refusal = refusal;
    return !known.consented && refusal.round() > newestForgotten;
  }

  /** The first that it was asked to support. */
  synchronized Optional<Refused> refusal(long round) {
    return Optional.ofNullable(byRound.get(round)).map(known -> known.refusal);
  }

  private Case caseOf(long round) {
    Case known = byRound.computeIfAbsent(round, _ -> new Case());
    if (byRound.size() > ROUNDS_KEPT) byRound.pollFirstEntry();
    return known;
  }
}
