package org.crosscut.site.node;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.base.Parallel;
import org.crosscut.base.Unavailable;
import org.crosscut.net.mesh.Seat;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.level.Raiser;
import org.crosscut.site.node.Allegiance.Verdict;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Slowness;
import org.jspecify.annotations.Nullable;

/**
 * A node's share of its site's computation: it runs the seats that its leader's {@link Orders} give
 * it, and no others. It holds only what can be computed again.
 */
public final class Worker {
  private static final Duration UPKEEP = Duration.ofMillis(500);

  /** What comes first at a node that also votes. */
  interface Duties {

    boolean behind();

    boolean hasBadDisk();

    /** Runs on a rank's thread, before its program. */
    void prepare(Plan plan);
  }

  private final Node node;

  private final Allegiance allegiance = new Allegiance();
  private final Slowness slowness = new Slowness();
  private final Map<Seat, RankRun> runs = new HashMap<>();

  private final List<RankRun> stopping = new ArrayList<>();
  private volatile @Nullable Duties duties;
  private @Nullable Orders orders;
  private long process = new SecureRandom().nextLong();
  private List<Member> members = List.of();
  private String team = "";
  private long round;
  private long endedRound;

  private int ranks;
  private int since;

  public Worker(Node node) {
    this.node = node;

    node.rpc()
        .handle(
            Orders.METHOD,
            (leader, body) -> Json.write(obey(leader, Json.read(body, Orders.class))));
    Raiser.answer(node);
    node.repeat("connections", UPKEEP, this::connect);
    if (!node.config().self().voter()) {
      node.repeat("greeting", UPKEEP, this::greetIfForgotten);
    }
    node.<AutoCloseable>own(() -> leaveTeam("the node is shutting down"));
  }

  /** Until this is called, a voter takes no rank. */
  void serveBeside(Duties voters) {
    duties = voters;
    node.routes().unfitWhile(voters::hasBadDisk);
  }

  private synchronized Orders.Answer obey(String leader, Orders heard) {
    Verdict verdict =
        allegiance.hear(heard.tenure(), heard.term(), heard.serial(), Node.monotonicMillis());
    // An answer would tell the caller that its orders were carried out.
    if (verdict == Verdict.IGNORE) throw new Unavailable("this node has had later orders");
    if (verdict == Verdict.START_ANEW) startAnew();
    orders = heard;
    follow(leader, heard);
    boolean voter = node.config().self().voter();
    Optional<Duties> own = Optional.ofNullable(duties);
    return new Orders.Answer(
        process,
        node.engine().build(),
        node.engine().roomBytes(),
        Parallel.threads(),
        node.computes(),
        own.map(Duties::behind).orElse(voter) || node.routes().isBroken(leader),
        slowness.millis(),
        round,
        ranks,
        team,
        since,
        runs.values().stream().map(RankRun::standing).toList(),
        runs.entrySet().stream()
            .filter(run -> run.getValue().canBeInherited())
            .map(Map.Entry::getKey)
            .toList(),
        voter ? null : node.troubles().current(),
        own.filter(Duties::hasBadDisk).isPresent(),
        node.engine().diskBytes());
  }

  /** To any leader this looks like a restart, so that none counts on what it has said before. */
  private void startAnew() {
    leaveTeam("another leader has taken over");
    node.engine().forget();
    if (node.inRound()) node.leaveRound();
    process = new SecureRandom().nextLong();
    team = "";
    round = 0;
    endedRound = 0;
    ranks = 0;
    since = 0;
  }

  private void follow(String leader, Orders heard) {
    if (heard.members() != null) {
      members = heard.members();
      if (!leader.equals(node.config().name())) node.directory().adopt(members);
    }
    node.routes().failCallsTo(heard.down());
    if (heard.chosen()) node.expectToCompute();

    Plan plan = heard.plan();
    node.logbook().follow(plan == null ? 0 : plan.spec().round(), heard.over());
    node.logbook().noteSending(heard.sending());
    if (plan != null) {
      takeSeats(leader, plan);
    } else if (!heard.samePlan()) {
      leaveTeam("the attempt has ended");
    }
    if (node.inRound() && heard.over() >= round) {
      leaveTeam("the round is over");
      node.engine().forget();
      node.leaveRound();
    }
    if (round > endedRound && heard.over() >= round) {
      endedRound = round;
      slowness.endRound();
    }
    stopping.removeIf(RankRun::over);
  }

  private void takeSeats(String leader, Plan plan) {
    if (!plan.team().equals(team)) leaveTeam("a newer attempt has begun");
    if (plan.spec().round() != round) node.engine().forget();
    team = plan.team();
    round = plan.spec().round();
    ranks = plan.ranks();
    since = plan.since();
    List<Seat> own =
        plan.seats().stream()
            .filter(seat -> seat.node().equals(node.config().name()))
            .filter(_ -> plan.build().equals(node.engine().build()))
            .toList();
    for (Seat seat : List.copyOf(runs.keySet())) {
      if (!own.contains(seat)) stop(seat, "rank " + seat.rank() + " runs elsewhere");
    }

    own.forEach(seat -> runs.computeIfAbsent(seat, _ -> start(leader, plan, seat)));
    runs.values().forEach(run -> run.follow(leader, plan));
  }

  private RankRun start(String leader, Plan plan, Seat seat) {
    node.enterRound();
    Duties own = duties;
    Runnable preparation =
        () -> {
          if (own != null) own.prepare(plan);
        };
    return new RankRun(node, leader, plan, seat)
        .start(stopping, preparation, cpuMillis -> slowness.finished(seat.rank(), cpuMillis));
  }

  private synchronized void leaveTeam(String reason) {
    List.copyOf(runs.keySet()).forEach(seat -> stop(seat, reason));
  }

  private void stop(Seat seat, String reason) {
    RankRun run = runs.remove(seat);
    if (run != null) {
      run.stop(reason);
      stopping.add(run);
    }
  }

  /** One at a time, so that a large site's handshakes do not starve this node's answers. */
  private void connect() {
    for (String other : othersUp()) {
      if (node.inRound()) return;
      node.rpc().warm(other);
    }
  }

  private synchronized List<String> othersUp() {
    List<String> down = orders == null ? List.of() : orders.down();
    return members.stream()
        .map(Member::name)
        .filter(name -> !down.contains(name) && !name.equals(node.config().name()))
        .toList();
  }

  private void greetIfForgotten() {
    synchronized (this) {
      if (!allegiance.forgotten(Node.monotonicMillis())) return;
    }
    node.directory().greet();
  }
}
