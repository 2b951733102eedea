package org.crosscut.site.node;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.rpc.RpcException;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Orders.Answer;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Distrust;
import org.crosscut.site.team.Legacy;
import org.crosscut.site.team.Lineup.Candidate;
import org.crosscut.site.team.Pulse;
import org.crosscut.site.team.Standing;
import org.jspecify.annotations.Nullable;

/**
 * The leader's touch with every {@link Worker} of its site, its own included: it repeats their
 * {@link Orders} and keeps their answers. Its monitor also guards the pulses, and is notified of
 * each answer.
 */
final class Roll {
  /** Calls are spread out, or a few hundred workers would take the leader's core. */
  private static final long MILLIS_A_NODE = 10;

  private static final long SHORTEST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 1000;

  /** A connection that has been silent for this long is given up for a new one. */
  private static final Duration CALL_LIMIT = Duration.ofSeconds(4);

  /** The most of a gap between the leader's own steps that counts against other nodes. */
  private static final long LONGEST_TICK_MILLIS = 300;

  /** A worker that joined, and has been silent for this long, is taken to have left. */
  private static final long LEFT_MILLIS = 10 * 60_000;

  /** The process's, because a leader that stalls can have several tenures in one term. */
  private static final AtomicLong SERIAL = new AtomicLong();

  private static final class Mate {
    final Pulse pulse = new Pulse();
    Member member;
    @Nullable Answer answer;
    boolean standingsAreNew;
    boolean waiting;
    int failures;
    long calledMillis;
    boolean prepared;

    // What its process is known to have heard.
    @Nullable Told told;

    Mate(Member member) {
      this.member = member;
    }
  }

  private record Told(long over, boolean chosen, List<Member> members, @Nullable Plan plan) {}

  private final long tenure = new SecureRandom().nextLong();
  private final Node node;
  private final Runnable wake;
  private final Map<String, Mate> mates = new LinkedHashMap<>();
  private List<Member> members = List.of();
  private @Nullable Plan plan;

  /** Until this leader has a plan, the nodes carry on with their last leader's. */
  private boolean planned;

  private List<String> lastTeam = List.of();
  private Distrust distrust = new Distrust();
  private long distrustRound;
  private long tickedMillis = Node.monotonicMillis();
  private long awakeMillis;

  /** {@code wake} asks for a {@link #poll} soon. */
  Roll(Node node, Runnable wake) {
    this.node = node;
    this.wake = wake;
    enrol();
  }

  /** How long this leader has led, leaving out its own pauses. All pulses go by this clock. */
  synchronized long nowMillis() {
    long now = Node.monotonicMillis();
    awakeMillis += Math.min(now - tickedMillis, LONGEST_TICK_MILLIS);
    tickedMillis = now;
    return awakeMillis;
  }

  /** Calls the nodes that have news to hear, or have not been called lately. */
  synchronized void poll(long term, long over, boolean sending) {
    long now = nowMillis();
    enrol();
    if (plan != null && plan.spec().round() <= over) plan = null;
    long pause =
        Math.clamp(MILLIS_A_NODE * mates.size(), SHORTEST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
    List<String> down = names(mate -> mate.pulse.down(now) && !mate.pulse.undecided(now));
    List<Member> chosen = chosen(now);
    for (Mate mate : List.copyOf(mates.values())) {
      Told wanted = new Told(over, chosen.contains(mate.member), members, plan);
      Told told = mate.told;
      boolean samePlan = !planned || (told != null && told.plan == plan);
      boolean news = !samePlan || told == null || told.over != over || told.chosen != wanted.chosen;
      if (mate.pulse.silentMillis(now) > LEFT_MILLIS) node.directory().forget(mate.member.name());
      if (!mate.waiting
          && ((news && mate.failures == 0)
              || mate.failures == 1
              || now - mate.calledMillis >= (rests(mate) ? LONGEST_PAUSE_MILLIS : pause))) {
        List<Member> list = told != null && told.members == members ? null : members;
        Plan changed = samePlan ? null : plan;
        call(
            mate,
            wanted,
            new Orders(
                tenure,
                term,
                SERIAL.incrementAndGet(),
                over,
                down,
                wanted.chosen,
                list,
                samePlan,
                changed,
                sending));
      }
    }
  }

  /** Between rounds the leader's own worker has nothing to tell it. */
  private boolean rests(Mate mate) {
    return plan == null
        && mate.answer != null
        && !mate.answer.behind()
        && mate.answer.seats().isEmpty()
        && mate.member.name().equals(node.config().name());
  }

  private void call(Mate mate, Told wanted, Orders orders) {
    mate.waiting = true;
    mate.calledMillis = awakeMillis;
    mate.pulse.asked(awakeMillis);
    // Before it answers, or another that comes first in the list could be chosen as well.
    mate.prepared |= wanted.chosen;
    String name = mate.member.name();
    var _ =
        CompletableFuture.supplyAsync(() -> Json.write(orders), Threads.POOL)
            .thenCompose(body -> node.rpc().call(name, Orders.METHOD, body, CALL_LIMIT))
            .thenApply(reply -> Json.read(reply, Answer.class))
            .whenComplete((answer, failure) -> {
              if (answer != null) answered(mate, wanted, answer);
              else failed(mate, Objects.requireNonNull(failure).getCause());
            });
  }

  private synchronized void answered(Mate mate, Told told, Answer answer) {
    if (mates.get(mate.member.name()) != mate) return;
    boolean restarted = mate.answer != null && mate.answer.process() != answer.process();
    mate.pulse.answered(answer.process());
    mate.told = restarted ? null : told;
    mate.answer = answer;
    mate.standingsAreNew = true;
    mate.prepared = answer.prepared();
    mate.waiting = false;
    mate.failures = 0;
    if (restarted || told.plan != plan) wake.run();
    notifyAll();
  }

  private synchronized void failed(Mate mate, @Nullable Throwable cause) {
    if (cause instanceof RpcException thrown && thrown.refused()) mate.pulse.refused();
    // The call may have been heard all the same.
    mate.told = null;
    mate.waiting = false;
    if (++mate.failures <= 2) wake.run();
    notifyAll();
  }

  private void enrol() {
    if (members == node.members()) return;
    members = node.members();
    Map<String, Mate> known = new LinkedHashMap<>(mates);
    mates.clear();
    for (Member member : members) {
      Mate mate = known.containsKey(member.name()) ? known.get(member.name()) : new Mate(member);
      Objects.requireNonNull(mate).member = member;
      mates.put(member.name(), mate);
    }
    // Those that left are called no more, so their seats would never notice a silence.
    known.keySet().removeAll(mates.keySet());
    known.values().forEach(left -> left.pulse.refused());
  }

  /** Followers that should prepare to compute. That costs memory, so a slow one keeps its place. */
  private List<Member> chosen(long now) {
    List<Mate> voters = mates.values().stream().filter(mate -> mate.member.voter()).toList();
    // One that has yet to answer may be prepared already.
    return voters.stream().anyMatch(mate -> mate.answer == null && !mate.pulse.lost(now))
        ? List.of()
        : node.lineup().choose(candidates(mate -> mate.member.voter() && !mate.pulse.down(now)));
  }

  /** Makes this the team that is to run. */
  synchronized void follow(Plan next) {
    plan = next;
    planned = true;
    lastTeam = next.seats().stream().map(Seat::node).distinct().toList();
    wake.run();
  }

  /** The nodes of the newest team, by rank. */
  synchronized List<String> lastTeam() {
    return lastTeam;
  }

  /** Lets the team go, unless another has taken its place. */
  synchronized void disband(String team) {
    if (plan != null && plan.team().equals(team)) plan = null;
    wake.run();
  }

  /** Passes on what the team's seats have said since the last call. */
  synchronized void takeStandings(String team, Consumer<Standing> sink) {
    for (Mate mate : mates.values()) {
      if (mate.standingsAreNew && mate.answer != null && mate.answer.team().equals(team)) {
        mate.answer.seats().forEach(sink);
      }
      mate.standingsAreNew = false;
    }
  }

  /** The size of the round's last team, under any leader, or 0. */
  synchronized int earlierRanks(long round) {
    return mates.values().stream()
        .map(mate -> mate.answer)
        .filter(answer -> answer != null && answer.round() == round)
        .mapToInt(answer -> Objects.requireNonNull(answer).ranks())
        .findFirst()
        .orElse(0);
  }

  /** What the nodes hold of earlier leaders' teams, unless this one has had its own. */
  synchronized List<Legacy.Piece> legacy(long round, int since) {
    return mates.values().stream()
        .flatMap(mate -> Stream.ofNullable(mate.answer))
        .filter(answer -> !planned && answer.round() == round && answer.since() == since)
        .flatMap(answer -> answer.pieces().stream())
        .toList();
  }

  /** Whether a worker that has yet to answer this leader may well do so. */
  synchronized boolean awaitsWorkers() {
    long now = nowMillis();
    return mates.values().stream()
        .anyMatch(mate -> !mate.member.voter() && mate.answer == null && !mate.pulse.lost(now));
  }

  /** A worker that has just joined is among them until it has answered. */
  synchronized List<String> down() {
    enrol();
    long now = nowMillis();
    return names(mate -> mate.pulse.down(now) && !mate.member.name().equals(node.config().name()));
  }

  /** Why a node that is not {@link #prompt} can take no rank. Other sites see these words. */
  synchronized String obstacleOf(String name) {
    Mate mate = mates.get(name);
    if (mate == null || mate.answer == null || !mate.pulse.prompt(nowMillis())) {
      return "does not answer";
    }
    return Boolean.TRUE.equals(mate.answer.badDisk())
        ? "has a full or failing disk"
        : "is behind, or cannot call its leader";
  }

  /** Of that kind, at the workers that answer. */
  synchronized Optional<String> troubles(String kind) {
    Map<String, List<String>> nodes = new TreeMap<>();
    mates.forEach((name, mate) -> {
      if (mate.answer == null || mate.answer.troubles() == null || mate.pulse.down(awakeMillis))
        return;
      mate.answer.troubles().stream()
          .filter(trouble -> trouble.kind().equals(kind))
          .forEach(
              trouble -> nodes.computeIfAbsent(trouble.detail(), _ -> new ArrayList<>()).add(name));
    });
    return nodes.entrySet().stream()
        .map(each -> String.join(", ", each.getValue()) + ": " + each.getKey())
        .reduce((first, second) -> first + "; " + second);
  }

  /** A node that has left never answers. */
  synchronized Pulse pulse(String name) {
    Mate mate = mates.get(name);
    if (mate != null) return mate.pulse;
    Pulse left = new Pulse();
    left.refused();
    return left;
  }

  /** That of the node's last answer, or empty. */
  synchronized String buildOf(String name) {
    Mate mate = mates.get(name);
    return mate == null || mate.answer == null ? "" : mate.answer.build();
  }

  /** The nodes that answer promptly and have caught up. */
  synchronized List<Candidate> prompt() {
    long now = nowMillis();
    return candidates(
        mate -> mate.pulse.prompt(now) && mate.answer != null && !mate.answer.behind());
  }

  /**
   * Those too that are slow or behind, but not lost. One that is yet to answer may have any heap.
   */
  synchronized List<Candidate> hopedFor() {
    long now = nowMillis();
    return candidates(mate -> !mate.pulse.lost(now));
  }

  /** The nodes that could compute, if not at this very moment, each with its process. */
  synchronized Map<String, Long> able() {
    long now = nowMillis();
    Map<String, Long> able = new LinkedHashMap<>();
    mates.forEach((name, mate) -> {
      if (!mate.pulse.lost(now) && mate.answer != null && !mate.answer.behind()) {
        able.put(name, mate.answer.process());
      }
    });
    return able;
  }

  /** Whether any node's first answer is worth waiting for. */
  synchronized boolean undecided() {
    long now = nowMillis();
    return mates.values().stream().anyMatch(mate -> mate.pulse.undecided(now));
  }

  /** The same for all attempts at a round. */
  synchronized Distrust distrust(long round) {
    if (round != distrustRound) distrust = new Distrust();
    distrustRound = round;
    return distrust;
  }

  private List<Candidate> candidates(Predicate<Mate> wanted) {
    List<Candidate> found = new ArrayList<>();
    for (Mate mate : mates.values()) {
      long roomBytes = mate.answer == null ? Long.MAX_VALUE : mate.answer.roomBytes();
      long slowness = mate.answer == null ? 0 : mate.answer.slowness();
      int cores = mate.answer == null ? 0 : mate.answer.cores();
      Long told = mate.answer == null ? null : mate.answer.diskBytes();
      long disk = told == null ? Long.MAX_VALUE : told;
      if (wanted.test(mate))
        found.add(new Candidate(mate.member, roomBytes, mate.prepared, slowness, cores, disk));
    }
    return found;
  }

  private List<String> names(Predicate<Mate> wanted) {
    return mates.values().stream().filter(wanted).map(mate -> mate.member.name()).toList();
  }
}
