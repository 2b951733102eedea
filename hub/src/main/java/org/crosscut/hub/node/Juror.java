package org.crosscut.hub.node;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.TreeMap;
import org.crosscut.protocol.control.HubEvent.Refused;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Silence;
import org.jspecify.annotations.Nullable;

/**
 * One voter's word on how rounds end. It never supports both endings of one, so a majority for
 * either rules out a majority for the other. Its {@link Diary} makes that hold across restarts.
 * Thread-safe.
 */
final class Juror {
  private static final int ROUNDS_KEPT = 16;

  /** A round that has yet to end. */
  record Open(long id, Instant requestedAt) {
    static Open of(HubState.Current round) {
      return new Open(round.spec().round(), round.requestedAt());
    }
  }

  private static final class Case {
    boolean consented;
    boolean reassured;
    @Nullable Refused refusal;
  }

  private final TreeMap<Long, Case> byRound = new TreeMap<>();
  private long newestForgotten = Long.MAX_VALUE;
  private long followedAfter;

  private final Diary diary;
  private final InstantSource clock;

  Juror(Diary diary, InstantSource clock) {
    this.diary = diary;
    this.clock = clock;
    followedAfter = diary.followedAfter();
    diary.refusal().ifPresent(refusal -> caseOf(refusal.round()).refusal = refusal);
  }

  /** Says which round was the newest when this process began. The first call counts. */
  synchronized void beganAfter(long round) {
    newestForgotten = Math.min(newestForgotten, round);
    takeOver(round + 1);
  }

  /** Whether this voter has run since before the round, or has heard so of a peer. */
  synchronized boolean followed(long round) {
    return round > followedAfter;
  }

  /** Says that a peer has {@link #followed} the round. */
  synchronized void takeOver(long round) {
    followedAfter = Math.min(followedAfter, round - 1);
  }

  /** Whether it knows that it has supported no refusal of the round, nor has an earlier process. */
  synchronized boolean isClear(Open round) {
    return caseOf(round.id).refusal == null && !isUnsure(round);
  }

  /** Whether an earlier process may have supported a refusal that it could not write down. */
  synchronized boolean isUnsure(Open round) {
    return round.id <= newestForgotten
        && round.requestedAt.isBefore(diary.unsureBefore())
        && !caseOf(round.id).reassured;
  }

  /** Says that a majority are clear, so that no refusal can have been carried. */
  synchronized void reassure(Open round) {
    caseOf(round.id).reassured = true;
  }

  /** Whether it supports the round's publication. */
  synchronized boolean consent(Open round) {
    boolean clear = isClear(round);
    caseOf(round.id).consented |= clear;
    return clear;
  }

  /**
   * Whether it supports the refusal. It cannot if it has consented, or an earlier process may have,
   * or a later one might.
   */
  synchronized boolean refuse(Refused refusal) {
    Case known = caseOf(refusal.round());
    if (known.refusal == null) known.refusal = refusal;
    return !known.consented
        && refusal.round() > newestForgotten
        && diary.covers(refusal, clock.instant());
  }

  /** The first that it was asked to support. */
  synchronized Optional<Refused> refusal(long round) {
    return Optional.ofNullable(byRound.get(round)).map(known -> known.refusal);
  }

  /** Writes a page of the diary, however long the disk takes. One thread calls it. */
  void write(Silence silence) {
    synchronized (this) {
      Optional<Refused> newest =
          byRound.descendingKeySet().stream().flatMap(round -> refusal(round).stream()).findFirst();
      diary.draft(clock.instant(), silence, newest, followedAfter);
    }
    diary.write();
  }

  private Case caseOf(long round) {
    Case known = byRound.computeIfAbsent(round, _ -> new Case());
    if (byRound.size() > ROUNDS_KEPT) byRound.pollFirstEntry();
    return known;
  }
}
