package org.crosscut.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.crosscut.site.Tokens.Grant;
import org.crosscut.site.audit.AuditEntry;
import org.crosscut.site.audit.AuditEntry.Action;
import org.jspecify.annotations.Nullable;

/** What is known about a request so far: who asks, and for what. */
public final class Call {
  /** Longer than any account id, so that only junk is cut short in the audit log. */
  private static final int MOST_ACCOUNT_CHARS = 256;

  /** Of the reason for a trace. */
  public static final int MOST_REASON_CHARS = 500;

  private static final Set<Action> NAMING_AN_ACCOUNT =
      Set.of(Action.LOOK_UP_ACCOUNT, Action.WATCH, Action.UNWATCH);

  /** Only a bank has these, so the hub keeps no caller's query. */
  private static final Set<Action> DOWNLOADS =
      Set.of(
          Action.DOWNLOAD_LABELS,
          Action.DOWNLOAD_MEMBERS,
          Action.DOWNLOAD_FLOWS,
          Action.DOWNLOAD_CASES);

  private static final String ATTRIBUTE = Call.class.getName();

  /** Writes a reply that may be too large to hold. */
  public interface Download {
    void writeTo(OutputStream out) throws IOException;
  }

  final Route route;
  private final Context request;
  @Nullable Grant caller;
  @Nullable Download download;
  Reads.@Nullable Read read;
  @Nullable Long round;
  @Nullable Integer candidate;
  @Nullable String subject;
  private @Nullable String tracedAccount;
  private @Nullable String tracedFor;

  /** A read that shows nothing worth a line. */
  boolean isUnrecorded;

  Call(Route route, Context request) {
    this.route = route;
    this.request = request;
    request.attribute(ATTRIBUTE, this);
  }

  public static Call of(Context request) {
    return Objects.requireNonNull(ifRouted(request));
  }

  static @Nullable Call ifRouted(Context request) {
    return request.attribute(ATTRIBUTE);
  }

  /** The grant that admitted the request. */
  public Grant caller() {
    return Objects.requireNonNull(caller);
  }

  /** For a read's wait for the log, which then keeps no other read waiting. */
  public boolean idle(BooleanSupplier waiting) {
    return Objects.requireNonNull(read).idle(waiting);
  }

  /** Notes the round or clustering that the request turned out to be about. */
  public void aboutRound(long id) {
    round = id;
  }

  public void aboutCandidate(int rank) {
    candidate = rank;
  }

  /** Notes what a trace is to start from, and why. */
  void aboutReport(@Nullable String transaction, @Nullable String account, @Nullable String why) {
    subject = transaction;
    tracedAccount = account;
    tracedFor = cutOff(why, MOST_REASON_CHARS);
  }

  /** Notes the id that it has got. */
  public void aboutTrace(String id) {
    subject = id;
  }

  /** For a poll that has found nothing. */
  public void leaveUnrecorded() {
    isUnrecorded = true;
  }

  /**
   * Takes no text from the request but the {@link Subjects subject} and, at a bank, an account, a
   * filter or the reason for a trace.
   */
  AuditEntry entry(Action action, @Nullable Integer status, @Nullable String reason) {
    String account =
        NAMING_AN_ACCOUNT.contains(action) ? Parameters.account(request) : tracedAccount;
    return new AuditEntry(
        Instant.now(),
        action,
        caller == null ? null : caller.name(),
        request.ip(),
        status,
        round,
        cutOff(account),
        candidate,
        cutOff(subject),
        DOWNLOADS.contains(action) ? cutOff(query()) : null,
        tracedFor == null ? reason : tracedFor);
  }

  /** As the handler reads it, however it was encoded. */
  private @Nullable String query() {
    return request.queryParamMap().entrySet().stream()
        .filter(parameter -> !parameter.getKey().isEmpty())
        .map(parameter -> parameter.getKey() + "=" + String.join(",", parameter.getValue()))
        .reduce((first, next) -> first + "&" + next)
        .orElse(null);
  }

  private static @Nullable String cutOff(@Nullable String text) {
    return cutOff(text, MOST_ACCOUNT_CHARS);
  }

  private static @Nullable String cutOff(@Nullable String text, int mostChars) {
    if (text == null) return null;
    int codePoints = text.codePointCount(0, text.length());
    return text.substring(0, text.offsetByCodePoints(0, Math.min(codePoints, mostChars)));
  }
}
