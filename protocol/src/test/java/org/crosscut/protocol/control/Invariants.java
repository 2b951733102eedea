package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.protocol.Manifest;

/**
 * One check for each promise that the protocol carries, against a record kept apart from it.
 * Sparsifier and Quality are carried by the computation, so here they are what {@link #oneSnapshot}
 * and {@link #neverPartial} say: only results that were made from each other are published.
 */
final class Invariants {
  private final Simulation world;
  private final Map<Long, List<Long>> acknowledgedAtRequest = new HashMap<>();
  private final Set<String> computations = new HashSet<>();
  private final Map<Integer, Long> newestServed = new HashMap<>();

  /**
   * A message, and the ends that have no record of it. A sender loses its own only with its log.
   */
  private record Delivery(long round, int from, int to, long atMillis, Set<Integer> forgotten) {}

  private final List<Delivery> deliveries = new ArrayList<>();
  private final OneHub oneHub;
  private long countedRound;
  private long endedRound;
  private long restoredAfter;

  /** All that any hub has committed. */
  private final Set<Clustering> committed = new HashSet<>();

  private record Message(int from, int to, String topic, String data) {}

  private record Run(int site, AttemptId attempt) {}

  private final Map<Run, Set<Message>> sentBy = new HashMap<>();
  private final Map<Run, Set<Message>> takenBy = new HashMap<>();

  /** By site: the failures that have yet to be answered by an attempt, and its newest round. */
  private final Map<Integer, Integer> failures = new HashMap<>();

  private final Map<Integer, Long> roundComputed = new HashMap<>();

  Invariants(Simulation world) {
    this.world = world;
    this.oneHub = new OneHub(world);
  }

  void requested(long round) {
    acknowledgedAtRequest.putIfAbsent(
        round, world.banks.stream().map(bank -> bank.acknowledged).toList());
  }

  void computed(int site, AttemptId attempt) {
    assertTrue(computations.add(site + " " + attempt), "OneComputationAnAttempt");
    Long before = roundComputed.put(site, attempt.round());
    if (before != null && before == attempt.round() && !world.teamsVary) {
      assertTrue(failures.merge(site, -1, Integer::sum) >= 0, "AFailureStaysInItsSite");
    }
  }

  /** The site's own record is no measure of the past any more. */
  void restored(int site) {
    failed(site);
    newestServed.remove(site);
    if (world.losesHubs) computations.removeIf(each -> each.startsWith(site + " "));
    deliveries.forEach(delivery -> delivery.forgotten.add(site));
    restoredAfter = countedRound;
  }

  void failed(int site) {
    failures.merge(site, 1, Integer::sum);
  }

  void sent(int site, AttemptId attempt, int to, String topic, String data) {
    sentBy
        .computeIfAbsent(new Run(site, attempt), _ -> new HashSet<>())
        .add(new Message(site, to, topic, data));
  }

  void took(int site, AttemptId attempt, int from, String topic, String data) {
    takenBy
        .computeIfAbsent(new Run(site, attempt), _ -> new HashSet<>())
        .add(new Message(from, site, topic, data));
  }

  /** The outcome is not part of a bank's result: the commit names it by its content. */
  private void nothingMixes(HubState state) {
    List<Integer> sites = new ArrayList<>(banksOf(state.committed().orElseThrow().manifest()));
    sites.add(world.names.size());
    for (int site : sites) {
      for (Message taken :
          takenBy.getOrDefault(new Run(site, state.publishedAt(sites.indexOf(site))), Set.of())) {
        Run sender = new Run(taken.from, state.publishedAt(sites.indexOf(taken.from)));
        assertTrue(
            taken.topic.equals("outcome") || sentBy.getOrDefault(sender, Set.of()).contains(taken),
            "NothingMixes");
      }
    }
  }

  private List<Integer> banksOf(Manifest manifest) {
    return manifest.banks().stream().map(world.names::indexOf).toList();
  }

  void delivered(long round, int from, int to) {
    deliveries.add(new Delivery(round, from, to, world.time.now(), new HashSet<>()));
  }

  void leaderLost(int site) {
    for (Delivery delivery : deliveries) {
      if (delivery.to == site && world.time.now() - delivery.atMillis <= Simulation.GOSSIP_MILLIS) {
        delivery.forgotten.add(site);
      }
    }
  }

  void elected(int site, long epoch, boolean admitsBanks) {
    HubState hub = world.hubs.get(HubSite.of(epoch).ordinal()).state;
    boolean publishing =
        hub.epoch() == epoch
            && hub.current() != null
            && hub.open().isEmpty()
            && hub.attempt().round() > restoredAfter;
    assertFalse(
        publishing
            && hub.current() != null
            && hub.current().spec().placeOf(world.onLinks(site)) >= 0
            && !world.site(site).state.membersOr(world.charter(site, 1).configured()).hasLeft(site)
            && admitsBanks,
        "NoHandshakesWithBanksAfterTheCommit");
  }

  private void countedAtCommit(Manifest manifest) {
    long decidedMillis =
        manifest.requestedAt().toEpochMilli() + Math.round(1000 * manifest.seconds().total());
    List<Delivery> all = deliveries.stream().filter(each -> each.round == manifest.id()).toList();
    long sent =
        all.stream()
            .filter(each -> each.atMillis < decidedMillis)
            .filter(each -> !each.forgotten.containsAll(List.of(each.from, each.to)))
            .count();
    assertTrue(manifest.bytes().total() >= sent * Simulation.DATA_BYTES, "NoByteIsMissed");
    assertTrue(
        (long) all.size() * Simulation.DATA_BYTES <= manifest.bytes().bound(),
        "TrueBytesWithinBound");
  }

  void sent(int from, int to, Signal message) {
    assertTrue(Math.min(from, to) < world.names.size(), "HubsDoNotTalk");
    if (message instanceof Signal.Copy copy) {
      copy.commit()
          .manifest()
          .cuts()
          .values()
          .forEach(cut -> assertNotEquals(SimulatedBank.AMOUNT, cut.amount(), "RawEdgesStayHome"));
    }
    if (message instanceof Report report && report.cut() != null) {
      assertNotEquals(SimulatedBank.AMOUNT, report.cut().amount(), "RawEdgesStayHome");
    }
  }

  void committed(SimulatedHub hub, HubState before) {
    if (world.losesHubs) oneHub.committed(hub);
    if (before.open().isPresent() && hub.state.current() != null && hub.state.open().isEmpty()) {
      Clustering made = hub.state.committed().orElseThrow();
      countedRound = made.manifest().id();
      countedAtCommit(made.manifest());
      nothingMixes(hub.state);
    }
  }

  void afterCommit() {
    world.hubs.forEach(hub -> hub.state.committed().ifPresent(this::published));
    world.banks.forEach(this::neverPartial);
    if (world.losesHubs) {
      world.banks.forEach(bank -> bank.state.latest().ifPresent(oneHub::serves));
      oneHub.noBankIsLeftOut();
    }
    List<Ended> ended = world.publisher().state.ended();
    assertTrue(
        ended.isEmpty() || !SimulatedHub.MIXED.equals(ended.getLast().refusal()),
        "RefusalsAreTrue");
    if (!ended.isEmpty() && ended.getLast().round() > endedRound) {
      endedRound = ended.getLast().round();
      withinBound(endedRound);
    }
  }

  /** Published or refused. */
  private void withinBound(long round) {
    long sent = deliveries.stream().filter(each -> each.round == round).count();
    long bound = SimulatedHub.spec(round, world.names).boundBytes(world.vertices);
    assertTrue(sent * Simulation.DATA_BYTES <= bound, "EveryRoundWithinBound");
  }

  private void published(Clustering clustering) {
    committed.add(clustering);
    saved(clustering.manifest());
    oneSnapshot(clustering);

    Manifest.Bytes bytes = clustering.manifest().bytes();
    long oneAttempt = 3L * clustering.manifest().cuts().size() * Simulation.DATA_BYTES;
    assertTrue(bytes.total() <= bytes.bound(), "BytesWithinBound");
    assertTrue(bytes.total() >= oneAttempt, "BytesAreCounted");
  }

  private void saved(Manifest manifest) {
    List<Long> acknowledged = Objects.requireNonNull(acknowledgedAtRequest.get(manifest.id()));
    for (int bank : banksOf(manifest)) {
      long cut = manifest.cutOf(world.names.get(bank)).position();
      assertTrue(cut >= acknowledged.get(bank), "CutsCoverAllAcknowledged");
    }
  }

  private void oneSnapshot(Clustering clustering) {
    List<String> uploads = List.of(clustering.outcome().split(" "));
    List<Integer> banks = banksOf(clustering.manifest());
    for (SimulatedBank bank : banks.stream().map(world.banks::get).toList()) {
      long cut = clustering.manifest().cutOf(world.names.get(bank.site)).position();
      assertEquals(bank.cuts.get(clustering.manifest().id()), cut, "OneCutARound");
      assertTrue(uploads.get(banks.indexOf(bank.site)).startsWith(cut + "@"), "OneSnapshot");
    }
  }

  /** A bank serves only what the hub committed, and holds whatever the hub has committed. */
  private void neverPartial(SimulatedBank bank) {
    for (Clustering served : bank.state.clusterings()) {
      assertTrue(
          committed.stream()
              .anyMatch(c ->
                  c.attempt().equals(served.attempt())
                      && c.outcome().equals(served.outcome())
                      && SimulatedBank.labelsFor(c.outcome()).equals(served.files().labels())),
          "NeverPartial");
      assertTrue(
          served
              .files()
              .names()
              .allMatch(name -> bank.stored.contains(name) || world.hub.lost.contains(name)),
          "ServedFilesAreStored");
    }
    HubState hub = world.publisher().state;
    if (hub.office().publishes()
        && hub.latestAttempt().round() > restoredAfter
        && world.admins.stays(bank, hub.clusterings().getLast())) {
      String labels = SimulatedBank.labelsFor(hub.clusterings().getLast().outcome());
      assertTrue(bank.state.files().contains(labels), "CommittedLabelsAreHeld");
    }
    long newest = bank.state.latestAttempt().round();
    assertTrue(newest >= newestServed.getOrDefault(bank.site, 0L), "NeverGoesBack");
    newestServed.put(bank.site, newest);
  }

  void nowAndThen() {
    long now = world.time.now();
    long longestCut =
        IntStream.range(0, world.names.size())
            .filter(site -> site < world.founders && !world.admins.hasLeft(site))
            .mapToLong(site -> world.cutSince[site] < 0 ? 0 : now - world.cutSince[site])
            .max()
            .orElse(0);
    for (int site = 0; site < world.sites(); site++) {
      boolean cutOff = world.cutSince[site] >= 0 && now - world.cutSince[site] > 10_000;
      boolean knows = cutOff || (site >= world.names.size() && longestCut > 10_000);
      assertTrue(!knows || world.site(site).stale(), "StaleWithinTenSeconds");
    }
    SimulatedHub hub = world.publisher();
    hub.state.latest().filter(Clustering::finished).ifPresent(this::servedOrStale);
    List<Ended> ended = hub.state.ended();
    if (!ended.isEmpty() && ended.getLast().refusal() != null && hub.state.current() == null) {
      assertTrue(hub.stale(), "StaleAfterRefusal");
    }
  }

  /** Once the hub calls a round published, no site passes an older clustering off as current. */
  private void servedOrStale(Clustering published) {
    for (int number = 0; number < world.sites(); number++) {
      if (number < world.names.size() && !banksOf(published.manifest()).contains(number)) continue;
      SimulatedSite<?, ?, ?> site = world.site(number);
      assertTrue(
          site.stale() || !published.attempt().isAfter(site.state.latestAttempt()),
          "ServedOrStale");
    }
  }

  void afterCalm(long round) {
    assertEquals(round, world.publisher().state.ended().getLast().round(), "EveryRoundEnds");
    assertNull(world.publisher().state.ended().getLast().refusal(), "PublishesOnceHealed");
    assertEquals(
        world.members().names(),
        world.publisher().state.clusterings().getLast().manifest().banks(),
        "ACutForEachMember");
    for (int site : world.present().toArray()) {
      assertEquals(round, world.site(site).state.latestAttempt().round(), "AllCatchUp");
      assertTrue(world.site(site).state.clusterings().getLast().finished(), "AllCatchUp");
      assertFalse(world.site(site).stale(), "FreshOnceHealed");
    }
  }
}
