package org.crosscut.site.http;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.crosscut.base.Release;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Office;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.Tokens.Grant;
import org.crosscut.site.metrics.VoterMetrics;
import org.crosscut.site.node.Bulletin;
import org.crosscut.site.node.Tenure;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** A node's health, as JSON and as metrics, and what the caller's token allows. */
public final class StatusRoutes {
  /** The reply to {@code GET /v1/token}. */
  private record Token(String name, List<String> roles, @Nullable Instant expiresAt) {}

  private StatusRoutes() {}

  public static void add(Api api, Voter<?, ?, ?> voter) {
    voter.node().troubles().watch("disk", voter.log()::diskTrouble);
    voter.node().troubles().watch("disk", voter.log()::optionalFolderTrouble);
    voter.node().troubles().watch("standby", () -> lostStandby(voter));
    for (String kind : voter.node().troubles().kinds()) {
      voter
          .node()
          .troubles()
          .watch(kind, () -> voter.tenure().flatMap(own -> own.workersTrouble(kind)));
    }
    MembersRoute.add(api, voter);
    // A node that cannot go on exits by itself, and no restart mends a lost quorum.
    api.get("/livez", Api.NO_TOKEN, request -> request.status(200));
    api.get("/readyz", Api.NO_TOKEN, request -> request.status(voter.ready() ? 200 : 503));
    LevelRoutes.add(api, voter);
    VoterRoutes.add(api, voter);
    api.get(
        "/v1/status", Api.ANY_TOKEN, request -> Api.json(request, status(voter, api.traces.get())));
    api.get(
        "/v1/token", Api.ANY_TOKEN, request -> Api.json(request, token(Call.of(request).caller())));
    api.metrics()
        .gauges(
            "trouble",
            "1 while this node has a trouble of that kind; its status says more.",
            "kind",
            voter.node().troubles()::byKind);
    VoterMetrics.add(api.metrics(), voter);
  }

  private static Optional<String> lostStandby(Voter<?, ?, ?> voter) {
    String who = voter.node().config().hub().isPresent() ? "a bank" : "this bank";
    String standingBy = HubSite.of(voter.state().epoch()).other().siteName();
    return voter
        .bulletin()
        .filter(told -> told.health().standbyLost())
        .map(_ -> "%s cannot reach %s, so no hub is ready to take over".formatted(who, standingBy));
  }

  private static Token token(Grant grant) {
    return new Token(grant.name(), Access.names(grant.roles()), grant.expiresAt());
  }

  private static String staleBecause(Voter<?, ?, ?> voter) {
    Health health = voter.bulletin().map(Bulletin::health).orElse(null);
    boolean behind = voter.served().map(voter::isOvertaken).orElse(true);
    if (!behind && (health == null || !voter.ready())) return "out_of_touch";
    if (health != null && !health.unreachable().isEmpty()) return "unreachable";
    return !behind && health != null && health.refused() ? "refused" : "catching_up";
  }

  private static Map<String, Long> slowLinks(Voter<?, ?, ?> voter) {
    Map<String, Long> rates = new TreeMap<>();
    voter
        .gateway()
        .paces()
        .forEach((site, pace) -> {
          if (pace.isSlow())
            rates.put(voter.node().consortium().nameOf(site), pace.bitsPerSecond());
        });
    return rates;
  }

  private static NodeStatus status(Voter<?, ?, ?> voter, NodeStatus.@Nullable Traces traces) {
    NodeConfig config = voter.node().config();

    Optional<Bulletin> told = voter.bulletin();
    boolean stale = voter.stale();
    String because = stale ? staleBecause(voter) : null;
    SiteState state = voter.state();
    return new NodeStatus(
        config.site(),
        config.name(),
        Release.VERSION,
        LevelRoutes.of(voter),
        voter.ready(),
        voter.log().leader().orElse(null),
        stale,
        because,
        "refused".equals(because) ? told.map(b -> b.health().refusal()).orElse(null) : null,
        told.stream()
            .flatMap(b -> b.health().unreachable().stream())
            .map(voter.node().consortium()::nameOf)
            .toList(),
        slowLinks(voter),
        voter.node().members().stream().map(NodeConfig.Member::name).toList(),
        voter.tenure().map(Tenure::down).or(() -> told.map(Bulletin::down)).orElse(List.of()),
        voter.node().troubles().current(),
        voter.log().status(),
        told.map(b -> b.health().stage()).orElse(""),
        voter.tenure().map(Tenure::team).orElse(List.of()),
        voter.node().readiness(),
        traces,
        voter
            .served()
            .flatMap(SiteState::latest)
            .map(clustering -> clustering.manifest().id())
            .orElse(null),
        config.hub().isEmpty(),
        HubSite.of(state.epoch()).siteName(),
        state.epoch(),
        state instanceof HubState hub && hub.office().duty() == Office.Duty.TAKING_OVER);
  }
}
