package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosscut.net.raft.FolderUse;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.audit.AuditEntry;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.audit.AuditFloor;
import org.crosscut.site.audit.AuditTrail;
import org.crosscut.site.audit.Quotas;
import org.crosscut.site.level.SiteLevel;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter's audit log and serves it. Callers without a valid token have a trail of their own,
 * so that they cannot push anybody else's lines out.
 *
 * <p>A change has two lines. One is on the disk before it begins, and the other has its status.
 */
public final class Auditor {
  /** A token that has had its share of the log must still be able to run the site. */
  private static final Set<Action> BEYOND_QUOTA =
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
  private final Map<String, AuditFloor> floors = new HashMap<>();
  private final AuditTrail main;
  private final AuditTrail anonymous;
  private final SiteLevel level;
  private final Counter failures;
  private final Quotas quotas = new Quotas(HOLDERS_BYTES, LEAST_AGE, System::nanoTime);

  Auditor(Voter<?, ?, ?> voter, Metrics metrics) throws IOException {
    Node node = voter.node();
    level = voter.level();
    nodeName = node.config().name();
    main = open(voter, MAIN, MAIN_FILES, LEAST_AGE);
    anonymous = open(voter, ANONYMOUS, ANONYMOUS_FILES, Duration.ZERO);
    for (String trail : AuditTrail.FOLDERS) {
      voter.log().watch(node.path(trail), FolderUse.SYNCED, FolderUse.REMADE, FolderUse.OPTIONAL);
    }
    node.troubles().watch("disk", () -> main.trouble().or(anonymous::trouble));
    failures = metrics.counter("audit_failures_total", "Audit lines that could not be written.");
  }

  private AuditTrail open(Voter<?, ?, ?> voter, String name, int files, Duration leastAge)
      throws IOException {
    Path folder = voter.node().path("audit/" + name);
    AuditFloor floor =
        new AuditFloor(
            folder,
            voter.log()::lastOverrule,
            () -> voter.served().map(SiteState::lossId).orElse(0L));
    floors.put(name, floor);
    return voter.node().own(new AuditTrail(folder, floor, FILE_BYTES, files, leastAge));
  }

  /** The trail of rounds, and of callers with a valid token. */
  public AuditTrail mainTrail() {
    return main;
  }

  /** Whether the entry was written. */
  public boolean write(AuditEntry entry) {
    try {
      String holder = entry.by();
      if (holder == null
          || entry.action() == Action.OTHER_CALL
          || (entry.status() != null && entry.status() == OVER_QUOTA)) {
        anonymous.append(entry, level.current());
      } else {
        quotas.spend(holder, main.append(entry, level.current()));
      }
      return true;
    } catch (IOException e) {
      note(e);
      return false;
    }
  }

  private void note(IOException failure) {
    failures.inc();
    LOG.error("cannot write the audit log: {}", failure.toString());
  }

  /** Turns away a call that would be recorded, if its caller has had its share of the log. */
  void admit(Call call) {
    Action action = call.route.audited();
    boolean mayMakeIt = !Collections.disjoint(call.caller().roles(), call.route.roles());
    if (action != null
        && !(mayMakeIt && BEYOND_QUOTA.contains(action))
        && quotas.isSpent(call.caller().name())) {
      throw new ApiError(
          OVER_QUOTA,
          "this token has had its share of the audit log; slow down, or download the labels");
    }
  }

  /** Records a change that is about to be made, or refuses it. */
  void announce(Call call) {
    if (!write(call.entry(Objects.requireNonNull(call.route.audited()), null, null))) {
      throw unrecorded();
    }
    try {
      main.awaitSynced();
    } catch (IOException e) {
      note(e);
      throw unrecorded();
    }
  }

  /** Records a call that is about to be answered. Accounts are not shown unrecorded. */
  void granted(Call call, int status) {
    Action action = call.route.audited();
    if (action == null || call.isUnrecorded || write(call.entry(action, status, null))) {
      return;
    }
    // A change has its first line, and a full disk is just when the log needs reading.
    if (!call.route.changes() && action != Action.READ_AUDIT_LOG) {
      throw unrecorded();
    }
  }

  void refused(Call call, Problem problem) {
    Action action = call.route.audited();
    if (action == null && (problem.status() == 401 || problem.status() == 403)) {
      action = Action.OTHER_CALL;
    }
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
    String name = Parameters.choice(request, "trail", Set.of(MAIN, ANONYMOUS)).orElse(MAIN);
    AuditTrail trail = name.equals(MAIN) ? main : anonymous;
    long after = Parameters.optionalLong(request, "after").orElse(0L);
    AuditTrail.Excerpt excerpt;
    try {
      excerpt = trail.read(after, Paging.limit(request));
    } catch (IOException e) {
      throw new ApiError(503, "this node cannot read its audit log: " + e.getMessage());
    }
    AuditFloor floor = Objects.requireNonNull(floors.get(name));
    if (after > trail.highestNumber() || !floor.mayHaveTold(after)) {
      throw new ApiError(
          409,
          "this trail has given no reader line %d. If you have had it, the disk was replaced or rolled back: read the trail again from 0"
              .formatted(after));
    }
    floor.noteTold(excerpt.last(), level.current());
    List<Row> rows =
        excerpt.lines().stream().map(line -> new Row(line.number(), line.entry())).toList();
    // Otherwise each page would make another, and paging would never end.
    Call.of(request).isUnrecorded =
        rows.stream().map(Row::entry).allMatch(line -> line.action() == Action.READ_AUDIT_LOG);
    Api.page(request, rows.size(), new Page(nodeName, excerpt.last(), excerpt.damaged(), rows));
  }
}
