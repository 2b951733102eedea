package org.crosscut.protocol.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.protocol.members.Membership;

/**
 * Banks and one or two hubs on a network that loses, delays, repeats and reorders, under random
 * faults.
 */
final class Simulation {
  /** Three messages a bank come before each commit, so a few retries pass a small bound. */
  static final int DATA_BYTES = 20_000;

  static final int GOSSIP_MILLIS = 250;

  final Scheduler time;

  /** Of all banks, by number, with those that have left or are yet to join. */
  final List<String> names;

  final int founders;
  final long vertices;

  /** What each bank knows, which overstates the vertices. */
  final long accounts;

  /** Whether a site that begins again may send other messages than before. */
  final boolean teamsVary;

  final List<SimulatedBank> banks;
  final SimulatedHub hub;

  /** The hub, and the standby if there is one. */
  final List<SimulatedHub> hubs;

  final long takeoverMillis;
  final Invariants invariants = new Invariants(this);
  final Admins admins = new Admins(this);

  /** For each site, since when it has been cut off, or -1. */
  final long[] cutSince;

  /** A site whose signals are all lost, or -1. */
  int muted = -1;

  record Unread(int from, Signal message) {}

  /** A site whose signals are also put {@link #inSocket}, or -1. */
  int paused = -1;

  final List<Unread> inSocket = new ArrayList<>();

  /** A site that gets no signals, or -1. */
  int deaf = -1;

  /** Banks that get no signals from the first hub. */
  final Set<Integer> deafToTheHub = new HashSet<>();

  /** Two sites whose leaders cannot reach each other, or none. */
  Set<Integer> parted = Set.of();

  /** More such pairs. */
  final Set<Set<Integer>> broken = new HashSet<>();

  /** Whether the sessions of broken links stay open. */
  boolean brokenUnnoticed;

  /** Whether it has {@link HubFaults}. */
  boolean losesHubs;

  /** What a faulty program never sends, if anything. */
  String forgottenTopic = "";

  long tenures;
  long signals;
  private final List<SimulatedSite<?, ?, ?>> all = new ArrayList<>();
  private boolean stormy = true;

  Simulation(long seed) {
    this(seed, false, Long.MAX_VALUE);
  }

  Simulation(long seed, boolean standby, long takeoverMillis) {
    this(seed, standby, takeoverMillis, 0, 0);
  }

  Simulation(long seed, boolean standby, long takeoverMillis, int moreFounders, int newcomers) {
    this.takeoverMillis = takeoverMillis;
    losesHubs = standby;
    time = new Scheduler(seed);
    founders = time.between(1, 4) + moreFounders;
    names = IntStream.range(0, founders + newcomers).mapToObj(i -> "bank" + i).toList();
    // On the smaller graph, a few retries use up the byte bound.
    vertices = time.chance(0.3) ? 100 : 1_000_000;
    accounts = vertices + 3000;
    teamsVary = time.chance(0.5);
    cutSince = new long[names.size() + (standby ? 2 : 1)];
    Arrays.fill(cutSince, -1);
    banks = IntStream.range(0, names.size()).mapToObj(i -> new SimulatedBank(this, i)).toList();
    hub = new SimulatedHub(this, HubSite.HUB);
    hubs = standby ? List.of(hub, new SimulatedHub(this, HubSite.STANDBY)) : List.of(hub);
    all.addAll(banks);
    all.addAll(hubs);
  }

  /** The first of those that are as wanted, calm and connected. */
  static Simulation calm(Predicate<Simulation> wanted) {
    Simulation world =
        LongStream.iterate(0, seed -> seed + 1)
            .mapToObj(Simulation::new)
            .filter(wanted)
            .findFirst()
            .orElseThrow();
    world.runCalmly();
    return world;
  }

  int sites() {
    return cutSince.length;
  }

  Charter charter(int site, int keptClusterings) {
    List<String> listed =
        names.subList(
            0,
            site < names.size()
                ? Math.max(founders, site + 1)
                : hubs.get(site - names.size()).listed);
    return new Charter(
        Membership.configured(listed),
        onLinks(site),
        hubs.size() > 1,
        keptClusterings,
        takeoverMillis);
  }

  /** Here the hubs come right after the banks. This is the number by which deciders know a site. */
  int onLinks(int site) {
    return site < names.size() ? site : site - names.size() + HubSite.HUB.site();
  }

  int siteOf(int onLinks) {
    return HubSite.isHub(onLinks) ? onLinks - HubSite.HUB.site() + names.size() : onLinks;
  }

  /** By the log of the hub that publishes. */
  Membership members() {
    return publisher().members();
  }

  /** The hubs and those members. */
  IntStream present() {
    Membership members = members();
    return IntStream.range(0, sites()).filter(site -> site >= names.size() || members.has(site));
  }

  /** The owner of the newest epoch that a hub has logged. */
  SimulatedHub publisher() {
    long epoch = hubs.stream().mapToLong(each -> each.state.epoch()).max().orElseThrow();
    return hubs.get(HubSite.of(epoch).ordinal());
  }

  /** A site's number in a round, which is the same for both hubs. */
  int seat(int site) {
    return Math.min(site, names.size());
  }

  SimulatedSite<?, ?, ?> site(int number) {
    return all.get(number);
  }

  /** A minute of faults, then calm, in which a round must publish everywhere. */
  void run() {
    boolean changing = founders < names.size();
    if (changing) banks.forEach(bank -> bank.history = List.of("saved"));
    start();
    time.every(time.between(500, 6000), this::fault);
    time.every(1300, () -> whileStormy(() -> hubs.forEach(SimulatedHub::request)));
    if (losesHubs) new HubFaults(this).start();
    if (changing) admins.start();
    time.runFor(60_000);
    stormy = false;
    time.runFor(45_000);
    if (changing) {
      boolean remade = admins.remakeStrandedHubs();
      if (remade) time.runFor(25_000);
    }
    long next = publisher().state.nextRound();
    publisher().request();
    time.runFor(10_000);
    invariants.afterCalm(next);
    admins.afterCalm();
  }

  /** Lets the sites find each other, with no faults to come. */
  void runCalmly() {
    stormy = false;
    start();
    time.runFor(3_000);
  }

  private void start() {
    all.forEach(SimulatedSite::elect);
    time.every(200, () -> all.forEach(SimulatedSite::tick));
    time.every(GOSSIP_MILLIS, () -> all.forEach(SimulatedSite::gossip));
    time.every(170, () -> banks.forEach(SimulatedBank::ingest));
    time.every(500, invariants::nowAndThen);
  }

  void whileStormy(Runnable action) {
    if (stormy) {
      action.run();
    }
  }

  private void fault() {
    if (!stormy) {
      return;
    }
    int victim = time.between(0, sites() - 1);
    SimulatedSite<?, ?, ?> site = site(victim);
    switch (time.between(0, 5)) {
      case 0, 1 -> site.loseLeader(0, time.between(300, 3000));
      case 2 -> site.loseLeader(time.between(500, 20_000), time.between(300, 3000));
      case 3, 4 -> site.leaders.forEach(leader -> leader.loseWorker());
      default ->
          cut(victim, time.chance(0.7) ? time.between(500, 5000) : time.between(5000, 25_000));
    }
  }

  void cut(int site, int millis) {
    if (cutSince[site] < 0) {
      cutSince[site] = time.now();
      time.after(millis, () -> cutSince[site] = -1);
    }
  }

  /** How many copies of a message arrive. */
  int copies() {
    return !stormy ? 1 : time.chance(0.08) ? 0 : time.chance(0.08) ? 2 : 1;
  }

  int delayMillis(int usual) {
    return time.between(1, stormy && time.chance(0.03) ? 2500 : usual);
  }

  boolean linked(int from, int to) {
    return cutSince[from] < 0
        && cutSince[to] < 0
        && !(parted.contains(from) && parted.contains(to))
        && (broken.isEmpty() || !broken.contains(Set.of(from, to)));
  }

  void signal(int from, int to, Signal message) {
    invariants.sent(from, to, message);
    signals++;
    if (from == hub.site && deafToTheHub.contains(to)) return;
    if (to == paused) inSocket.add(new Unread(onLinks(from), message));
    for (int copies = linked(from, to) && from != muted && to != deaf ? copies() : 0;
        copies > 0;
        copies--) {
      time.after(
          delayMillis(125),
          () -> {
            for (SimulatedSite<?, ?, ?>.Leader leader : List.copyOf(site(to).leaders)) {
              // Deciders pass over a knock unless one of the two sites has left.
              if (!(message instanceof Signal.Members)) leader.decider().knocked(onLinks(from));
              leader.decider().hear(onLinks(from), message, time.now());
              leader.step();
            }
          });
    }
  }
}
