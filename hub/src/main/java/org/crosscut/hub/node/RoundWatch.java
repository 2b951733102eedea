package org.crosscut.hub.node;

import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosscut.protocol.control.Ended;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.audit.AuditEntry;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.Auditor;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Copies the steps of rounds from the hub's replicated state to this voter's audit log and metrics.
 * It goes on from the last step in the audit log, so each is there once, whoever led at the time.
 */
final class RoundWatch {
  private static final Duration LOOK = Duration.ofMillis(250);
  private static final Set<Action> STEPS =
      Set.of(Action.ROUND_BEGAN, Action.ROUND_PUBLISHED, Action.ROUND_REFUSED);

  private final Voter<HubState, ?, ?> voter;
  private final Auditor auditor;
  private final Counter ended;
  private long writtenPlace;
  private long seenVersion = -1;

  private RoundWatch(Voter<HubState, ?, ?> voter, Api api) throws IOException {
    this.voter = voter;
    this.auditor = api.auditor();
    Optional<AuditEntry> last = auditor.mainTrail().newest(entry -> STEPS.contains(entry.action()));
    writtenPlace = last.map(RoundWatch::place).orElse(0L);
    Metrics metrics = api.metrics();
    ended = metrics.counter("rounds_total", "Rounds that this voter has seen end.", "outcome");
    ended.initLabelValues("published");
    ended.initLabelValues("refused");
    metrics.flag(
        "round_refused",
        "1 if a round has been refused since the last publication.",
        () -> voter.state().office().publishes() && voter.state().refusedSincePublication());
    metrics.gauge(
        "round_running_seconds",
        "The age of the running round, or 0.",
        () -> Optional.of(runningMillis(voter.state().current()) / 1000.0));
  }

  static void start(Voter<HubState, ?, ?> voter, Api api) throws IOException {
    voter.node().repeat("round-watch", LOOK, new RoundWatch(voter, api)::look);
    voter
        .node()
        .troubles()
        .watch(
            "round",
            () ->
                voter
                    .tenure()
                    .filter(_ -> voter.state().office().publishes())
                    .flatMap(Tenure::objections));
    voter
        .node()
        .troubles()
        .watch(
            "round",
            () ->
                voter
                    .state()
                    .exhausted()
                    .filter(_ -> voter.state().office().publishes())
                    .map(RoundWatch::trouble));
  }

  private static String trouble(Ended round) {
    return "round %d was refused: %s. Mend that, and run a round"
        .formatted(round.round(), round.refusal());
  }

  private static long runningMillis(HubState.@Nullable Current round) {
    return round == null ? 0 : Duration.between(round.requestedAt(), Instant.now()).toMillis();
  }

  private void look() {
    HubState state = voter.state();
    if (state.version() == seenVersion) {
      return;
    }
    for (AuditEntry step : steps(state)) {
      if (place(step) > writtenPlace) {
        if (!auditor.write(step)) {
          return;
        }
        writtenPlace = place(step);
        if (step.action() != Action.ROUND_BEGAN) {
          ended
              .labelValues(step.action() == Action.ROUND_PUBLISHED ? "published" : "refused")
              .inc();
        }
      }
    }
    seenVersion = state.version();
  }

  private static List<AuditEntry> steps(HubState state) {
    List<AuditEntry> steps = new ArrayList<>();
    for (Ended round : state.ended()) {
      String by = round.requestedBy();
      if (round.forgotten() || by == null) continue;
      Action end = round.refusal() == null ? Action.ROUND_PUBLISHED : Action.ROUND_REFUSED;
      Instant endedAt = Objects.requireNonNull(round.endedAt());
      steps.add(began(Objects.requireNonNull(round.requestedAt()), by, round.round()));
      steps.add(AuditEntry.ofRound(endedAt, end, by, round.round(), round.refusal()));
    }
    HubState.Current running = state.current();
    if (running != null) {
      steps.add(began(running.requestedAt(), running.requestedBy(), running.spec().round()));
    }
    return steps;
  }

  private static AuditEntry began(Instant at, String by, long round) {
    return AuditEntry.ofRound(at, Action.ROUND_BEGAN, by, round, null);
  }

  /** Orders all steps: each round begins, then ends, before the next begins. */
  private static long place(AuditEntry step) {
    return 2 * Objects.requireNonNull(step.round()) + (step.action() == Action.ROUND_BEGAN ? 0 : 1);
  }
}
