package org.crosscut.site.audit;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.Locale;
import org.crosscut.base.Levels;
import org.jspecify.annotations.Nullable;

/**
 * One thing that was done or refused.
 *
 * @param by the token's name, or {@code schedule}; absent if the caller had no valid token
 * @param address the caller's
 * @param status of the HTTP reply; absent in the line that comes before a change
 * @param round which is also the id of its clustering
 * @param account as asked for; only a bank has calls that name one
 * @param candidate a rank
 * @param subject the lasting name of the lead, case, bank, voter or source, or the value set
 * @param filter the query of a download that asked for a part, as in {@code cluster=3}
 * @param reason why a round was refused, or a trace started
 */
public record AuditEntry(
    Instant at,
    @JsonAlias(AuditLine.NEWER_ACTION) Action action,
    @Nullable String by,
    @Nullable String address,
    @Nullable Integer status,
    @Nullable Long round,
    @Nullable String account,
    @Nullable Integer candidate,
    @Nullable String subject,
    @Nullable String filter,
    @Nullable String reason) {

  /** The calls that are recorded, and then the steps of a round. */
  public enum Action {
    LOOK_UP_ACCOUNT,
    DOWNLOAD_LABELS,
    READ_MEMBERS,
    DOWNLOAD_MEMBERS,
    READ_FLOW,
    DOWNLOAD_FLOWS,
    READ_WATCHLIST,
    WATCH,
    UNWATCH,
    DISMISS,
    RESTORE,
    PIN,
    UNPIN,
    READ_CASE,
    DOWNLOAD_CASES,
    DOWNLOAD_PSEUDONYMS,
    DOWNLOAD_SPARSIFIER,
    READ_AUDIT_LOG,
    REQUEST_ROUND,
    CANCEL_ROUND,
    PROMOTE,
    ACCEPT_LOSS,
    ADMIT,
    LEAVE,
    HOLD_LEVEL,
    RELEASE_LEVEL,
    ADD_VOTER,
    REMOVE_VOTER,
    DECLARE_SOURCE,
    LIMIT_NAMES,
    KEEP_TIMES,
    START_TRACE,
    READ_TRACE,
    READ_ALERTS,
    /** One that is recorded only because its token was refused. */
    OTHER_CALL,
    ROUND_BEGAN,
    ROUND_PUBLISHED,
    ROUND_REFUSED;

    /** The level whose releases can all read it. */
    int level() {
      return switch (this) {
        case DECLARE_SOURCE, LIMIT_NAMES, OTHER_CALL -> Levels.GUARDS;
        case KEEP_TIMES, START_TRACE, READ_TRACE, READ_ALERTS -> Levels.FOURTH;
        default -> 0;
      };
    }

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Release 0.6 cannot start on an action that it does not know, so that becomes the subject. */
  AuditEntry readableAt(int level) {
    if (action.level() <= Math.max(level, Levels.GUARDS)) return this;
    return new AuditEntry(
        at,
        Action.OTHER_CALL,
        by,
        address,
        status,
        round,
        account,
        candidate,
        action.label(),
        filter,
        reason);
  }

  /** A step of a round, which no call stands behind. */
  public static AuditEntry ofRound(
      Instant at, Action step, String requestedBy, long round, @Nullable String reason) {
    return new AuditEntry(at, step, requestedBy, null, null, round, null, null, null, null, reason);
  }
}
