package org.crosscut.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;
import org.jspecify.annotations.Nullable;

/** Finds which of a cluster's hubs publishes, and promotes the other. Thread-safe. */
public final class Hubs {
  /** Twice what a hub waits for the other to mark its reads stale, and time to copy an outcome. */
  private static final Duration TAKEOVER_PATIENCE = Duration.ofSeconds(90);

  /**
   * Outlasts an election, and the time that a hub which has just started needs to hear the banks.
   */
  private static final Duration CLAIM_PATIENCE = Duration.ofSeconds(10);

  private static final Comparator<NodeStatus> BY_EPOCH =
      Comparator.comparingLong(NodeStatus::hubEpoch);

  private final ClusterClient cluster;
  private volatile String last = NodeConfig.HUB;

  Hubs(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /**
   * The site that publishes or is taking over, by the newest epoch that a site in reach has logged.
   */
  public String publisher() {
    if (cluster.file().hubs().size() == 1) return NodeConfig.HUB;
    // A hub that all banks obey has not been replaced.
    if (ask(last).filter(hub -> hub.publishes() && hub.unreachable().isEmpty()).isEmpty()) {
      List<String> sites = List.copyOf(cluster.file().sites().keySet());
      Tasks.map(sites, this::ask).stream()
          .flatMap(Optional::stream)
          .max(BY_EPOCH)
          .ifPresent(newest -> last = Objects.requireNonNullElse(newest.hub(), NodeConfig.HUB));
    }
    return last;
  }

  /** The hub that has the clustering's merged graph, which only the one that made it keeps. */
  public Optional<SiteClient> withSparsifier(long id) {
    String publisher = publisher();
    return cluster.file().hubs().stream()
        .filter(cluster::hasToken)
        .sorted(Comparator.comparing(site -> !site.equals(publisher)))
        .map(cluster::site)
        .filter(hub -> madeRound(hub, id))
        .findFirst();
  }

  private static boolean madeRound(SiteClient hub, long id) {
    Reply round = hub.send(Request.get("/v1/rounds/" + id));
    return round.succeeded() && !round.json().path("requested_by").asString().equals("unknown");
  }

  /**
   * Makes a hub the publisher, and waits until it has taken over.
   *
   * @param named that hub. By default it is the standby, or the hub if that is back and stands by.
   * @return the site that now publishes
   */
  public String promote(@Nullable String named, Reporter reporter) {
    return promote(named, List.of(), reporter);
  }

  /** The same, and vouches to that hub, which may publish already, that these banks are lost. */
  public String promote(@Nullable String named, List<String> without, Reporter reporter) {
    List<String> hubs = cluster.file().hubs();
    if (hubs.size() == 1 && without.isEmpty()) {
      throw new Failure(
          "this cluster has no standby. Add one with 'up --standby', or with 'hosts'.");
    }
    if (named != null && !hubs.contains(named)) {
      throw new Failure(named + " is no hub. The hubs are " + String.join(" and ", hubs) + ".");
    }
    if (named == null && !without.isEmpty()) {
      throw new Failure(
          "name the hub that is to go on without them: " + String.join(" or ", hubs) + ".");
    }
    String site = named != null ? named : successor();
    String query =
        without.isEmpty() ? "" : "?without=" + URLEncoder.encode(String.join(",", without), UTF_8);
    Request claim = Request.postJson("/v1/promote" + query, Map.of());
    long epoch =
        cluster.site(site).send(claim, CLAIM_PATIENCE).orFail().json().path("hub_epoch").asLong();
    if (!Tasks.await(TAKEOVER_PATIENCE, () -> hasTakenOver(site, epoch, reporter))) {
      throw new Failure(
          "%s has yet to take over, and will by itself once it can: %s."
              .formatted(site, obstacle(ask(site))));
    }
    last = site;
    return site;
  }

  /** So a {@code promote} after the standby has replaced a lost hub finds nothing left to do. */
  private String successor() {
    String publisher = publisher();
    if (ask(publisher).filter(NodeStatus::takingOver).isPresent()) return publisher;
    boolean hubIsBack =
        publisher.equals(NodeConfig.STANDBY)
            && ask(NodeConfig.HUB)
                .filter(hub -> !hub.publishes() && !hub.unreachable().containsAll(cluster.banks()))
                .isPresent();
    return hubIsBack ? NodeConfig.HUB : NodeConfig.STANDBY;
  }

  private boolean hasTakenOver(String site, long epoch, Reporter reporter) {
    Optional<NodeStatus> status = ask(site).filter(hub -> hub.hubEpoch() >= epoch);
    if (status.filter(hub -> !site.equals(hub.hub())).isPresent()) {
      throw new Failure("%s was promoted, but the other hub has taken over since.".formatted(site));
    }
    if (status.filter(NodeStatus::publishes).isEmpty()) {
      reporter.progress("%s is taking over: %s".formatted(site, obstacle(status)));
    }
    return status.filter(hub -> hub.publishes() && hub.unreachable().isEmpty()).isPresent();
  }

  private static String obstacle(Optional<NodeStatus> status) {
    return status
        .map(hub ->
            hub.unreachable().isEmpty()
                ? "it waits for the banks"
                : "it cannot reach " + String.join(", ", hub.unreachable()))
        .orElse("none of its voters is ready");
  }

  private Optional<NodeStatus> ask(String site) {
    return cluster.hasToken(site) ? cluster.site(site).readyStatus() : Optional.empty();
  }
}
