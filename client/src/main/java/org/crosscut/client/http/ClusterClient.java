package org.crosscut.client.http;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.control.Ended;
import org.crosscut.site.http.MemberList;
import org.crosscut.site.http.NodeStatus;
import tools.jackson.databind.JsonNode;

/** Talks to all sites of a cluster, local or not. Thread-safe. */
public final class ClusterClient implements AutoCloseable {
  /** Outlasts an election at the hub, yet leaves a refusal well inside its promised 15 s. */
  private static final Duration ROUND_REQUEST_PATIENCE = Duration.ofSeconds(4);

  /** A hub that has lost most of its voters says nothing of a running round until they are back. */
  private static final Duration ENDING_PATIENCE = Duration.ofMinutes(1);

  private static final Duration ROUND_POLL = Duration.ofMillis(100);
  private static final Duration FIGURES_PATIENCE = Duration.ofSeconds(10);
  private static final Duration HUB_PATIENCE = Duration.ofSeconds(2);
  private static final int NOT_FOUND = 404;
  private static final int UNAVAILABLE = 503;

  private final Path folder;
  private volatile ClusterFile file;
  private volatile List<String> formerBanks = List.of();
  private final Map<String, SiteClient> sites = new ConcurrentHashMap<>();

  private final Hubs hubs = new Hubs(this);

  private ClusterClient(Path folder, ClusterFile file) {
    this.folder = folder;
    this.file = file;
  }

  /** Reads {@code folder}'s cluster.json. No site is contacted yet. */
  public static ClusterClient open(Path folder) {
    return new ClusterClient(folder, ClusterFile.read(folder));
  }

  /**
   * Forgets the banks that cluster.json lists and that are no members, by what its own banks say:
   * those that have left, or have yet to be admitted.
   */
  public ClusterClient amongMembers() {
    new MemberChanges(this)
        .newest()
        .ifPresent(list -> {
          file = file.withoutBanks(bank -> !list.present().contains(bank));
          formerBanks =
              list.banks().stream()
                  .filter(MemberList.Bank::left)
                  .map(MemberList.Bank::name)
                  .toList();
        });
    return this;
  }

  /** The banks that have left, as {@link #amongMembers} heard of them. */
  public List<String> formerBanks() {
    return formerBanks;
  }

  /** Reads cluster.json again, after a bank or a voter has joined or left. */
  public void reread() {
    file = ClusterFile.read(folder);
    file.sites()
        .forEach((name, entry) ->
            Optional.ofNullable(sites.get(name)).ifPresent(site -> site.relist(entry)));
  }

  private Optional<ClusterFile.Site> entryNow(String site) {
    return Files.exists(folder.resolve(ClusterFile.NAME))
        ? Optional.ofNullable(ClusterFile.read(folder).sites().get(site))
        : Optional.empty();
  }

  public Path folder() {
    return folder;
  }

  public ClusterFile file() {
    return file;
  }

  public List<String> banks() {
    return file.banks();
  }

  /** A bank's own copy of cluster.json leaves the other sites' tokens blank. */
  public boolean hasToken(String site) {
    return !file.site(site).token().isBlank();
  }

  /** The banks for which there is a token. */
  public List<String> ownBanks() {
    return banks().stream().filter(this::hasToken).toList();
  }

  /**
   * Where to read what every site serves of a clustering: the hub, or else a bank. The hub may have
   * no token here, give no reply, or have lost the clustering with its data.
   */
  public SiteClient overview(long id) {
    return readableHub()
        .filter(hub -> ownBanks().isEmpty() || hub.send(clustering(id)).status() != NOT_FOUND)
        .orElseGet(() -> site(ownBanks().getFirst()));
  }

  /** The hub that publishes, if it is ready. With no bank's token, it is any hub that has one. */
  private Optional<SiteClient> readableHub() {
    String hub = hubs.publisher();
    if (ownBanks().isEmpty()) {
      return Optional.of(
          site(
              hasToken(hub)
                  ? hub
                  : file.hubs().stream().filter(this::hasToken).findFirst().orElse(hub)));
    }
    return Optional.of(hub).filter(this::hasToken).map(this::site).filter(SiteClient::isReady);
  }

  private static Request clustering(Object id) {
    return Request.get("/v1/clusterings/" + id);
  }

  public SiteClient site(String name) {
    if (!hasToken(name)) {
      throw new Failure(
          "%s has no token for %s.".formatted(folder.resolve(ClusterFile.NAME), name));
    }
    return sites.computeIfAbsent(
        name, _ -> new SiteClient(folder, name, file.site(name), () -> entryNow(name)));
  }

  /** The hub that publishes now. */
  public SiteClient hub() {
    return site(hubs.publisher());
  }

  public Hubs hubs() {
    return hubs;
  }

  /** The health of each voter that there is a token for; empty for one that does not answer. */
  public Map<String, Optional<NodeStatus>> statuses() {
    return askOwnVoters(SiteClient::status);
  }

  /** As {@link #statuses}, with the reason where a voter gives none. */
  public Map<String, Probe> probes() {
    return askOwnVoters(SiteClient::probe);
  }

  private <T> Map<String, T> askOwnVoters(BiFunction<SiteClient, String, T> question) {
    List<String> voters =
        file.sites().keySet().stream()
            .filter(this::hasToken)
            .flatMap(site -> file.site(site).nodes().stream().map(ClusterFile.Node::name))
            .toList();
    List<T> answers = Tasks.map(voters, node -> question.apply(site(file.siteOf(node)), node));
    Map<String, T> byNode = new LinkedHashMap<>();
    voters.forEach(node -> byNode.put(node, answers.get(byNode.size())));
    return byNode;
  }

  /**
   * Runs a round to its end.
   *
   * @return the manifest, as the hub has it
   * @throws Failure with the reason, if the round is refused
   */
  public Manifest round(RoundRequest request, Reporter reporter) {
    return awaitRound(startRound(request), reporter);
  }

  /** Asks for a round and returns its id. */
  public long startRound(RoundRequest request) {
    // With the key, a request whose reply was lost opens no second round when it is sent again.
    Request keyed =
        Request.postJson("/v1/rounds", request)
            .withHeader("Idempotency-Key", UUID.randomUUID().toString());
    Reply reply = hub().send(keyed, ROUND_REQUEST_PATIENCE);
    while (reply.status() == UNAVAILABLE && reply.detail().equals(Ended.UNHEARD)) {
      reply = hub().send(keyed, ROUND_REQUEST_PATIENCE);
    }
    if (!reply.succeeded()) {
      throw new Failure("the round was refused: " + reply.detail());
    }
    return reply.json().path("id").asLong();
  }

  /** Waits for a round that has been started, and returns or throws as {@link #round} does. */
  public Manifest awaitRound(long id, Reporter reporter) {
    while (true) {
      Reply reply = standing(id).orFail();
      JsonNode round = reply.json();
      switch (round.path("state").asString()) {
        case "published" -> {
          return finishedManifest(file.siteOf(reply.node()), id);
        }
        case "refused" ->
            throw new Failure("round " + id + " was refused: " + round.path("reason").asString());
        default -> reporter.progress(RoundProgress.describe(round));
      }
      Tasks.sleep(ROUND_POLL);
    }
  }

  /** Asks whichever hub publishes, until one can tell. That may change meanwhile. */
  private Reply standing(long id) {
    Request request = Request.get("/v1/rounds/" + id);
    long deadline = System.nanoTime() + ENDING_PATIENCE.toNanos();
    while (true) {
      SiteClient hub = hub();
      boolean last = System.nanoTime() - deadline > 0;
      try {
        Reply reply = hub.send(request, HUB_PATIENCE);
        boolean replaced = reply.status() == NOT_FOUND && !hub.site().equals(hubs.publisher());
        if (last || !(replaced || reply.status() == UNAVAILABLE)) return reply;
      } catch (Failure silent) {
        if (last || Thread.currentThread().isInterrupted()) throw silent;
      }
    }
  }

  /** The id of the newest clustering that is committed. */
  public long latestId() {
    Optional<SiteClient> hub = readableHub();
    Optional<Manifest> first = latestAt(hub.orElseGet(() -> site(ownBanks().getFirst())));
    // A hub that has lost data has none, or an older one, which it marks stale.
    Stream<SiteClient> others =
        hub.isPresent() && first.map(Manifest::stale).orElse(true)
            ? ownBanks().stream().map(this::site).filter(SiteClient::isReady).limit(1)
            : Stream.empty();
    return Stream.concat(first.stream(), others.flatMap(bank -> latestAt(bank).stream()))
        .mapToLong(Manifest::id)
        .max()
        .orElseThrow(
            () -> new Failure("no clustering has been published yet. Run 'crosscut round' first."));
  }

  private static Optional<Manifest> latestAt(SiteClient site) {
    Reply reply = site.send(clustering("latest"));
    return reply.status() == NOT_FOUND
        ? Optional.empty()
        : Optional.of(reply.orFail().as(Manifest.class));
  }

  /** The manifest, after a short wait for the figures that are added after the commit. */
  public Manifest finishedManifest(String site, long id) {
    Tasks.await(FIGURES_PATIENCE, () -> manifest(site, id).finishedAt() != null);
    return manifest(site, id);
  }

  /** A site's manifest of a committed clustering, waiting for the site to hear of the commit. */
  public Manifest manifest(String site, long id) {
    Request request = clustering(id);
    Reply reply = site(site).send(request);
    if (reply.status() == NOT_FOUND) {
      Tasks.await(FIGURES_PATIENCE, () -> site(site).send(request).status() != NOT_FOUND);
      reply = site(site).send(request);
    }
    return reply.orFail().as(Manifest.class);
  }

  @Override
  public void close() {
    sites.values().forEach(SiteClient::close);
  }
}
