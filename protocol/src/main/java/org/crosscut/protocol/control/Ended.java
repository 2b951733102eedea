package org.crosscut.protocol.control;

import java.time.Instant;
import java.util.Objects;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A round that is over: published, unless it has a reason for its refusal. A hub that has only
 * heard of it from the banks does not know who asked for it, and has its times only from its
 * manifest.
 *
 * @param unconfirmed whether that refusal holds only if the banks say that it was not published
 */
public record Ended(
    long round,
    @Nullable Instant requestedAt,
    @Nullable String requestedBy,
    @Nullable Instant endedAt,
    @Nullable String refusal,
    @Nullable String key,
    boolean unconfirmed) {
  /** Stands for the reason of a round whose end the banks cannot tell either. */
  public static final String FORGOTTEN =
      "the hub's data was lost or restored, and it has no record of how this round ended";

  /** Why a request has no number yet. The same request, with its key, goes on waiting. */
  public static final String UNHEARD = "no bank has heard of the round; it may yet begin";

  static final String BROKEN_OFF =
      "the hub's data was lost or restored, and no bank serves this round";

  static final String TAKEN_OVER = "the hub was replaced before any bank served this round";

  static final String SKIPPED =
      "the hub was replaced, and may have given this number to a round that no bank heard of";

  /** Up to release 0.4, a round that was only heard of bore that moment as both of its times. */
  public Ended {
    if ("unknown".equals(requestedBy) && Objects.equals(requestedAt, endedAt)) {
      requestedAt = null;
      requestedBy = null;
      endedAt = null;
    }
  }

  public Ended(
      long round,
      Instant requestedAt,
      String requestedBy,
      Instant endedAt,
      @Nullable String refusal) {
    this(round, requestedAt, requestedBy, endedAt, refusal, null, false);
  }

  static Ended heardOf(long round, @Nullable String refusal) {
    return new Ended(round, null, null, null, refusal, null, false);
  }

  /** Of a round that this hub has from a bank. What it knew of the request stays. */
  Ended publishing(Manifest manifest) {
    Instant end = requestedBy == null ? manifest.finishedAt() : endedAt;
    return new Ended(round, manifest.requestedAt(), requestedBy, end, null, key, false);
  }

  Ended withKey(String known) {
    return new Ended(round, requestedAt, requestedBy, endedAt, refusal, known, unconfirmed);
  }

  /** The refusal as clients are told it. A hub that did not run the round knows no cause. */
  public @Nullable String reason() {
    return requestedBy == null && TAKEN_OVER.equals(refusal)
        ? "no bank serves this round. Since it began the hub was replaced, and only the one that ran it can tell why it ended"
        : refusal;
  }

  /** Whether nobody knows how it ended. It may have been published. */
  public boolean forgotten() {
    return unconfirmed || FORGOTTEN.equals(refusal);
  }

  /**
   * With what the banks know of it. A publication displaces any ending, since a bank whose own data
   * was old may have confirmed a refusal.
   */
  Ended as(@Nullable Boolean published) {
    if (published == null || !(published || forgotten())) return this;
    String reason = published ? null : unconfirmed ? refusal : BROKEN_OFF;
    return new Ended(round, requestedAt, requestedBy, endedAt, reason, key, false);
  }
}
