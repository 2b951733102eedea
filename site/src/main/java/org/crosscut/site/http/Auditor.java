package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.crosscut.net.raft.FolderUse;
import org.crosscut.site.audit.AuditEntry;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.audit.AuditTrail;
import org.crosscut.site.audit.Quotas;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter's audit log and serves it. Callers without a valid token have a trail of their own,
 * so that they cannot push anybody else's lines out.
 */
public final class Auditor {
  /** These have taken effect by then, and a full disk is just when the log needs reading. */
  private static final Set<Action> ANSWERED_UNRECORDED =
      Set.of(
          Action.REQUEST_ROUND,
          Action.CANCEL_ROUND,
          Action.ACCEPT_LOSS,
          Action.ADMIT,
          Action.LEAVE,
          Action.READ_AUDIT_LOG);

  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final int OVER_QUOTA = 429;
  private static final String MAIN = "main";
  private static final String ANONYMOUS = "anonymous";
  private static final long FILE_BYTES = 4 << 20;
  private static final int MAIN_FILES = 64;
  private static final int ANONYMOUS_FILES = 4;
  private static final Duration LEAST_AGE = Duration.ofDays(30);
  private static final long HOLDERS_BYTES = 1L << 30;

  private record Row(long number, @JsonUnwrapped AuditEntry entry) {}

  private record Page(String node, long last, int damaged, List<Row> entries) {}

  private final String nodeName;
  private final AuditTrail main;
  private final AuditTrail anonymous;
  private final Counter failures;
  private final Quotas quotas = new Quotas(HOLDERS_BYTES, LEAST_AGE, System::nanoTime);

  Auditor(Voter<?, ?, ?> voter, Metrics metrics) throws IOException {
    Node node = voter.node();
    nodeName = node.config().name();
    main = node.own(new AuditTrail(node.path("audit/" + MAIN), FILE_BYTES, MAIN_FILES, LEAST_AGE));
    anonymous =
        node.own(
            new AuditTrail(
                node.path("audit/" + ANONYMOUS), FILE_BYTES, ANONYMOUS_FILES, Duration.ZERO));
    for (String trail : List.of(MAIN, ANONYMOUS)) {
      voter
          .log()
          .watch(
              node.path("audit/" + trail), FolderUse.SYNCED, FolderUse.REMADE, FolderUse.OPTIONAL);
    }
    node.troubles().watch("disk", () -> main.trouble().or(anonymous::trouble));
    failures = metrics.counter("audit_failures_total", "Audit lines that could not be written.");
  }

  /** The trail of rounds, and of callers with a valid token. */
  public AuditTrail mainTrail() {
    return main;
  }

  /** Whether the entry was written. */
  public boolean write(AuditEntry entry) {
    try {
      String holder = entry.by();
      if (holder == null || (entry.status() != null && entry.status() == OVER_QUOTA)) {
        anonymous.append(entry);
      } else {
        quotas.spend(holder, main.append(entry));
      }
      return true;
    } catch (IOException e) {
      failures.inc();
      LOG.error("cannot write the audit log: {}", e.toString());
      return false;
    }
  }

  /** Turns away a call that would be recorded, if its caller has had its share of the log. */
  void admit(Call call) {
    Action action = call.route.audited();
    boolean mayMakeIt = !Collections.disjoint(call.caller().roles(), call.route.roles());
    if (action != null
        && !(mayMakeIt && ANSWERED_UNRECORDED.contains(action))
        && quotas.isSpent(call.caller().name())) {
      throw new ApiError(
          OVER_QUOTA,
          "this token has had its share of the audit log; slow down, or download the labels");
    }
  }

  /** Records a call that is about to be answered. Accounts are not shown unrecorded. */
  void granted(Call call, int status) {
    Action action = call.route.audited();
    if (action == null || write(call.entry(action, status, null))) {
      return;
    }
    if (!ANSWERED_UNRECORDED.contains(action)) {
      throw unrecorded();
    }
  }

  void refused(Call call, Problem problem) {
    Action action = call.route.audited();
    if (action == null || write(call.entry(action, problem.status(), reason(action, problem)))) {
      return;
    }
    // That an account is not there is an answer too.
    if (problem.status() == 404) {
      throw unrecorded();
    }
  }

  private static ApiError unrecorded() {
    return new ApiError(503, "this node cannot write its audit log; ask another");
  }

  /** Other details may quote the request, and at the hub no text of a caller's may be kept. */
  private static @Nullable String reason(Action action, Problem problem) {
    boolean hubRefused = problem.status() == 409 || problem.status() == 503;
    return action == Action.REQUEST_ROUND && hubRefused ? problem.detail() : null;
  }

  void serve(Context request) throws IOException {
    String trail = Parameters.choice(request, "trail", Set.of(MAIN, ANONYMOUS)).orElse(MAIN);
    AuditTrail.Excerpt excerpt =
        (trail.equals(MAIN) ? main : anonymous)
            .read(Parameters.optionalLong(request, "after").orElse(0L), Paging.limit(request));
    List<Row> rows =
        excerpt.lines().stream().map(line -> new Row(line.number(), line.entry())).toList();
    Api.page(request, rows.size(), new Page(nodeName, excerpt.last(), excerpt.damaged(), rows));
  }
}
