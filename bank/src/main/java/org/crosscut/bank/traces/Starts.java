package org.crosscut.bank.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.Sha256;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.ledger.trace.Statement;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Judges an analyst's report, at any voter, and logs it. */
record Starts(
    Voter<?, ?, ?> voter,
    Clerk clerk,
    Ledger ledger,
    TraceBook book,
    Notices notices,
    Allowance allowance) {
  private static final int MOST_ID_CHARS = 256;
  private static final int USUAL_DAYS = 3;

  /**
   * The body of a request. With a transaction's id, the others tell apart payments that share it.
   *
   * @param since in seconds since 1970
   */
  record Request(
      String reason,
      @Nullable String transactionId,
      @Nullable String account,
      @Nullable Long since) {
    private static final Set<String> FIELDS =
        Set.of("reason", "transaction_id", "account", "since");

    static Request read(byte[] bytes) {
      JsonNode body;
      try {
        body = Json.MAPPER.readTree(bytes);
      } catch (JacksonException _) {
        throw new ApiError(400, "the body is not JSON");
      }
      for (String name : body.propertyNames()) {
        if (FIELDS.contains(name)) continue;
        throw new ApiError(
            400,
            name
                + " is not a field of this call, which takes reason, transaction_id, account and since");
      }
      String reason = text(body, "reason", Call.MOST_REASON_CHARS);
      String transaction = text(body, "transaction_id", MOST_ID_CHARS);
      String account = text(body, "account", Ids.MAX_BYTES);
      String since = text(body, "since", MOST_ID_CHARS);
      if (reason == null) throw new ApiError(400, "give reason, for the audit log");
      if (transaction == null && account == null) {
        throw new ApiError(
            400, "give the transaction_id of a payment, or one of this bank's accounts as account");
      }
      return new Request(
          reason,
          transaction,
          account == null ? null : Ids.canonical(account),
          since == null ? null : secondOf(since));
    }

    private static @Nullable String text(JsonNode body, String name, int mostChars) {
      JsonNode value = body.path(name);
      if (value.isMissingNode() || value.isNull()) return null;
      if (!value.isString()
          || value.asString().isBlank()
          || value.asString().codePoints().count() > mostChars) {
        throw new ApiError(400, "%s must be text of 1 to %d characters".formatted(name, mostChars));
      }
      return value.asString();
    }

    private static long secondOf(String text) {
      try {
        OffsetDateTime time =
            text.contains("T")
                ? OffsetDateTime.parse(text)
                : LocalDate.parse(text).atStartOfDay().atOffset(ZoneOffset.UTC);
        if (time.getYear() >= 1970 && time.getYear() < 2200) return time.toEpochSecond();
      } catch (DateTimeParseException _) {
        // Refused below.
      }
      throw new ApiError(
          400,
          "since must be a date or a time with a zone, such as 2027-01-31T09:30:00Z, got " + text);
    }
  }

  /** Returns once a majority has the trace, and this voter can show it. */
  void start(String id, Request request, String by) {
    voter.log().awaitCurrent();
    String digest = Sha256.hexOf(Json.write(request)).substring(0, 16);
    Trace.Report known = book.trace(id).map(Trace::report).orElse(null);
    if (known != null) {
      if (known.request().equals(digest)) return;
      throw keyIsUsed();
    }
    requireOn();
    int quota = voter.node().config().policy().traceQuota();
    // Before the search, or a caller could go on asking which ids exist.
    if (book.startsToday() >= quota) throw overQuota(quota);
    if (book.isFull()) throw full();
    if (!allowance.admitsAStart()) {
      throw new ApiError(
          429,
          "this bank's traces have sent nearly all the bytes that they may; that begins again after the next round");
    }
    String transaction = request.transactionId;
    Stop.Step first = transaction == null ? null : first(id, find(transaction, request));
    String account = first == null ? known(request.account) : ownEnd(first.payment());
    Long since =
        first != null ? null : request.since != null ? request.since : (Long) usualSince(account);
    var report =
        new Trace.Report(digest, request.reason, by, Instant.now(), transaction, account, since);
    switch (clerk.log(0, List.of(new Fact.Started(id, report, first, quota)))) {
      case OTHER_REQUEST -> throw keyIsUsed();
      case OVER_QUOTA -> throw overQuota(quota);
      case FULL -> throw full();
      case DONE -> voter.tryToCatchUp();
    }
  }

  private Stop.Step first(String trace, Payment payment) {
    boolean isOwn = payment.payer().bank() == bank();
    List<Payment> out =
        isOwn
            ? ledger.recent().statement(payment.payer().account(), payment.earliest()).out()
            : List.of();
    return notices.step(bank(), trace, 1, payment, out);
  }

  private void requireOn() {
    if (!voter.policies().followsTraces()) {
      throw new ApiError(
          409,
          "this bank takes no part in traces; set traces in its policy, as 'crosscut up --traces' does");
    }
    if (!voter.level().allows(Levels.FOURTH)) {
      throw new ApiError(
          409,
          "traces need level %d, and this bank is at level %d; see 'crosscut level'"
              .formatted(Levels.FOURTH, voter.level().current()));
    }
  }

  /** Each bank has its own ids, so one of this bank's payments comes before another's mirror. */
  private Payment find(String transaction, Request request) {
    List<Payment> all =
        ledger.recent().withId(transaction, request.account).stream()
            .filter(one -> request.account == null || isEnd(request.account, one))
            .filter(one -> request.since == null || one.latest() >= request.since)
            .toList();
    List<Payment> owned = all.stream().filter(one -> one.payer().bank() == bank()).toList();
    List<Payment> meant = owned.isEmpty() ? all : owned;
    if (meant.isEmpty()) {
      throw new ApiError(
          404,
          "this bank has no payment that stands under that id. If ids are by account, or it came from a non-member, add the payer's as account. If it is old or has no id, give only an account here");
    }
    if (meant.size() > 1) {
      throw new ApiError(
          409,
          "%d payments have that id; add account or since, to tell which".formatted(meant.size()));
    }
    return meant.getFirst();
  }

  /** What a non-member paid is found only by its payer. */
  private boolean isEnd(String account, Payment payment) {
    return payment.payer().equals(Party.OUTSIDER)
        || Stream.of(payment.payer(), payment.payee())
            .anyMatch(end -> end.bank() == bank() && end.account().equals(account));
  }

  private String ownEnd(Payment payment) {
    return (payment.payer().bank() == bank() ? payment.payer() : payment.payee()).account();
  }

  private String known(@Nullable String account) {
    if (account != null && ledger.knows(account.getBytes(UTF_8))) return account;
    throw new ApiError(404, "no payment here names such an account of this bank");
  }

  /** It goes by the newest payment, so a feed that is behind or replayed is traced alike. */
  private long usualSince(String account) {
    long now = Instant.now().getEpochSecond();
    Statement statement = ledger.recent().statement(account, now);
    long newest =
        Stream.concat(statement.in().stream(), statement.out().stream())
            .filter(Payment::hasDay)
            .mapToLong(Payment::earliest)
            .max()
            .orElse(now);
    return Math.min(newest, now) - USUAL_DAYS * (long) Payment.DAY_SECONDS;
  }

  private int bank() {
    return voter.node().config().siteNumber();
  }

  private static ApiError keyIsUsed() {
    return new ApiError(409, "this Idempotency-Key has started another trace");
  }

  private static ApiError full() {
    return new ApiError(
        429, "this bank has no room for more traces, until its stalest is a week old");
  }

  private static ApiError overQuota(int quota) {
    return new ApiError(
        429,
        "this bank has started its %d traces of the last 24 hours; traces_per_day in its policy sets that"
            .formatted(quota));
  }
}
