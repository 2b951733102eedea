package org.crosscut.site.metrics;

import java.io.File;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.crosscut.base.files.Disk;
import org.crosscut.net.gateway.Pace;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.control.Health;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Bulletin;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** The health of a voter, its links and its disk, and the figures of its newest clustering. */
public final class VoterMetrics {
  private final Metrics metrics;
  private final Voter<?, ?, ?> voter;
  private final NodeConfig config;
  private volatile long freeBytes;
  private volatile long sizeBytes;

  private VoterMetrics(Metrics metrics, Voter<?, ?, ?> voter) {
    this.metrics = metrics;
    this.voter = voter;
    this.config = voter.node().config();
  }

  public static void add(Metrics metrics, Voter<?, ?, ?> voter) {
    VoterMetrics all = new VoterMetrics(metrics, voter);
    all.addHealth();
    all.addLinks();
    all.addDisk();
    all.addCertificates();
    all.addClustering();
  }

  private void addHealth() {
    metrics.flag("ready", "1 if this voter has caught up and hears a leader.", voter::ready);
    metrics.flag("leader", "1 if this voter leads its site.", voter.log()::isLeader);
    metrics.gauge(
        "log_term",
        "The log's term, which rises with elections.",
        () -> Optional.of(voter.log().term()));
    metrics.gauge(
        "hub_epoch",
        "Rises with each takeover. The site hub publishes if it is even, and standby if it is odd.",
        () -> Optional.of(voter.state().epoch()));
    metrics.flag("stale", "1 if reads here are marked stale.", voter::stale);
    metrics.gauges(
        "node_up",
        "1 if a node of this site answers the site's leader.",
        "member",
        () -> voter.bulletin().map(this::nodesUp).orElse(Map.of()));
  }

  private Map<String, Integer> nodesUp(Bulletin told) {
    return voter.node().members().stream()
        .map(Member::name)
        .filter(name -> !voter.node().credentials().isRetired(name))
        .collect(Collectors.toMap(name -> name, name -> told.down().contains(name) ? 0 : 1));
  }

  private void addLinks() {
    metrics.gauges(
        "site_reachable",
        "1 unless this site's leader knows another site to be unreachable.",
        "peer",
        () ->
            voter
                .bulletin()
                .map(told -> byPeer(site -> isReached(site, told.health()) ? 1 : 0))
                .orElse(Map.of()));
    metrics.gauges(
        "site_needed",
        "0 if rounds go on without the link to that site, since a hub at either end stands by.",
        "peer",
        () -> byPeer(site -> site == standingBy() || config.siteNumber() == standingBy() ? 0 : 1));
    metrics.counters(
        "link_sent_bytes_total",
        "Bytes sent to another site, with TLS, retries and heartbeats.",
        "peer",
        () -> byPeer(voter.gateway().meter()::sent));
    metrics.counters(
        "link_received_bytes_total",
        "Bytes received from another site, with TLS, retries and heartbeats.",
        "peer",
        () -> byPeer(voter.gateway().meter()::received));
    metrics.gauges(
        "link_backlog_bits_per_second",
        "At the leader: how fast a backlog left for another site in the newest round, or 0.",
        "peer",
        () -> byPace(Pace::bitsPerSecond));
    metrics.gauges(
        "link_extra_lanes",
        "The connections that were then worth adding. Any show that the link loses packets.",
        "peer",
        () -> byPace(Pace::extraLanes));
  }

  private Map<String, Long> byPace(ToLongFunction<Pace> value) {
    Map<Integer, Pace> paces = voter.gateway().paces();
    return byPeer(site -> value.applyAsLong(paces.getOrDefault(site, new Pace(0, 0))));
  }

  private int standingBy() {
    return HubSite.of(voter.state().epoch()).other().site();
  }

  private boolean isReached(int site, Health health) {
    return !health.unreachable().contains(site) && !(site == standingBy() && health.standbyLost());
  }

  private Map<String, Long> byPeer(IntToLongFunction value) {
    return voter.node().consortium().peers().stream()
        .collect(Collectors.toMap(voter.node().consortium()::nameOf, value::applyAsLong));
  }

  private void addDisk() {
    File data = new File(config.data());
    // A network disk that hangs does not even say how full it is, so no scrape asks it.
    Runnable look =
        () -> {
          freeBytes = data.getUsableSpace();
          sizeBytes = data.getTotalSpace();
        };
    look.run();
    voter.node().repeat("disk-space", Duration.ofSeconds(1), look);
    metrics.gauge(
        "disk_free_bytes", "Usable space on the data disk.", () -> Optional.of(freeBytes));
    metrics.gauge("disk_size_bytes", "The size of the data disk.", () -> Optional.of(sizeBytes));
    metrics.gauge(
        "disk_floor_bytes",
        "The free space below which ingest is refused.",
        () -> Optional.of(Disk.FLOOR_BYTES));
  }

  private void addCertificates() {
    metrics.gauges(
        "certificate_expiry_timestamp_seconds",
        "When the certificate of this voter, of a worker or of the site's authority expires.",
        "holder",
        () ->
            voter.node().keys().expiries().entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, e -> e.getValue().getEpochSecond())));
  }

  private void addClustering() {
    ofLatest("id", "id", Manifest::id);
    ofLatest("vertices", "number of vertices", Manifest::vertices);
    ofLatest(
        "timestamp_seconds", "time of request", latest -> latest.requestedAt().getEpochSecond());
    ofLatest("seconds", "time from request to result", latest -> latest.seconds().total());
    ofLatest("bytes", "traffic between sites", latest -> latest.bytes().total());
    ofLatest("bound_bytes", "bound on that traffic", latest -> latest.bytes().bound());
    ofLatest("level", "level, which is the consortium's", Manifest::level);
    ofLatest("attempts", "number of attempts", Manifest::attempts);
    metrics.gauges(
        "clustering_stage_seconds",
        "The newest clustering's time in each of the hub's stages.",
        "stage",
        () -> latest().map(manifest -> manifest.seconds().stages()).orElse(Map.of()));
  }

  private void ofLatest(String name, String what, Function<Manifest, @Nullable Number> figure) {
    metrics.gauge(
        "clustering_" + name, "The newest clustering's " + what + ".", () -> latest().map(figure));
  }

  private Optional<Manifest> latest() {
    return voter.state().latest().map(Clustering::manifest);
  }
}
