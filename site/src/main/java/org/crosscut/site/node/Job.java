package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.site.node.TeamCalls.NOTHING;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Errors;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Basis;
import org.crosscut.protocol.control.Work;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Distrust;
import org.crosscut.site.team.Ending;
import org.crosscut.site.team.Legacy;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Shortfall;
import org.crosscut.site.team.Stillness;
import org.crosscut.site.team.Supervisor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's computation as the leader sees it: it forms or inherits a team, serves its ranks,
 * has a {@link Supervisor} keep them running, and concludes from their results.
 */
final class Job<R> {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);

  private final Voter<?, ?, R> voter;
  private final AttemptId attempt;
  private final int since;
  private final AttemptCourier courier;
  private final CompletableFuture<Ending> teamEnded = new CompletableFuture<>();
  private Work<R> work = new Work.Running<>("forming a team");
  private volatile @Nullable Running running;
  private volatile @Nullable Conclusion conclusion;
  private volatile long turnMillis = Node.monotonicMillis();

  /** Whether a rank's program has refused, which it does for the request's or the graph's sake. */
  private volatile boolean programRefused;

  Job(Voter<?, ?, R> voter, AttemptId attempt, int since, AttemptCourier courier) {
    this.since = since;
    this.voter = voter;
    this.attempt = attempt;
    this.courier = courier;
  }

  AttemptId attempt() {
    return attempt;
  }

  AttemptCourier courier() {
    return courier;
  }

  /** A rank may wait for another site while it, or another rank, has work to do. */
  Basis basis() {
    Basis taken = courier.basis();
    return new Basis(taken.attempts(), taken.contradicted(), taken.starved() && isIdle());
  }

  boolean isIdle() {
    Running team = running;
    return team != null && team.idle();
  }

  synchronized Work<R> work() {
    return work;
  }

  /** {@code tenure} is a name that no other has had. */
  void start(String tenure, RoundSpec spec, Crew crew, long accounts) {
    try {
      Background.start("attempt-" + attempt, () -> settle(compute(tenure, spec, crew, accounts)));
    } catch (OutOfMemoryError e) {
      LOG.error("attempt {} could not start", attempt, e);
      settle(new Work.Lost<>("the leader could not start a thread"));
    }
  }

  private Work<R> compute(String tenure, RoundSpec spec, Crew crew, long accounts) {
    try {
      List<byte[]> results = runTeam(tenure + "/" + attempt, spec, crew, accounts);
      return new Work.Done<>(voter.conclude(spec, results));
    } catch (Refusal e) {
      return refused(String.valueOf(e.getMessage()), crew.roll());
    } catch (Aborted | Unavailable | InterruptedException e) {
      return new Work.Lost<>(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      LOG.error("attempt {} failed", attempt, e);
      Errors.outlive(e);
      return new Work.Lost<>("the leader " + Errors.describe(e));
    }
  }

  private Work<R> refused(String reason, Roll roll) {
    if (!programRefused) voter.node().lastRefusal().note(attempt.round(), reason, roll.able());
    return new Work.Refused<>(reason);
  }

  private List<byte[]> runTeam(String desk, RoundSpec spec, Crew crew, long accounts)
      throws InterruptedException {
    if (!voter.level().allows(spec.level())) {
      throw new Refusal(
          "the round is at level " + spec.level() + ", which this site has yet to reach");
    }
    Threads.POOL.execute(() -> vouchFromData(spec));
    Roll roll = crew.roll();
    Needs needs = voter.role().needs(spec, accounts);
    Staffing staffing =
        new Staffing(
            voter.node(),
            roll,
            spec.round(),
            needs,
            stage -> voter.role().phaseOf(stage, accounts));
    Optional<Legacy> legacy = staffing.inherit(since, teamEnded::isDone);
    if (legacy.isEmpty() && attempt.number() > 1) courier.wantAll();
    List<String> nodes =
        legacy.isPresent()
            ? legacy.get().seats().stream().map(Seat::node).toList()
            : staffing.pick(teamEnded::isDone);
    long heapBytes = needs.heapBytes(nodes.size());
    String verb = legacy.isPresent() ? "goes on with" : "runs on";
    LOG.info(
        "attempt {} {} {}, and expects {} MB a rank", attempt, verb, nodes, heapBytes / 1_000_000);
    long version = voter.state().version();
    Running begun;
    synchronized (roll) {
      if (teamEnded.isDone()) throw new Aborted(teamEnded.join().reason());
      Distrust distrust = roll.distrust(spec.round());
      Supervisor supervisor =
          legacy.isPresent()
              ? new Supervisor(legacy.get(), attempt.number(), staffing, distrust, roll.nowMillis())
              : new Supervisor(nodes, staffing, distrust, roll.nowMillis());
      String team = legacy.map(Legacy::team).orElse(desk);
      Plan plan =
          new Plan(
              team,
              desk,
              since,
              spec,
              version,
              staffing.build(),
              nodes.size(),
              staffing.hasSpeaker(),
              supervisor.seats());
      begun = new Running(roll, supervisor, plan);
      // An inherited team's missing ranks get their seats before any node hears of the plan.
      begun.step();
      running = begun;
    }
    Ending ending = teamEnded.join();
    turnMillis = Node.monotonicMillis();
    conclusion =
        new Conclusion(
            voter.node().config().name(),
            roll.nowMillis(),
            voter.log()::giveWay,
            why -> settle(refused(why, roll)));
    programRefused = begun.wasReported(ending) && !Shortfall.isCauseOf(ending.reason());
    List<byte[]> results = begun.end(ending);
    return switch (ending.kind()) {
      case DONE -> results;
      case REFUSED -> throw new Refusal(ending.reason());
      case ABORTED, FAILED -> throw new Aborted(ending.reason());
    };
  }

  /** So that a large round whose team is slow to form, or keeps failing, has bytes to wait with. */
  private void vouchFromData(RoundSpec spec) {
    try {
      Role.Vertices sure = Room.bounded(() -> voter.role().sureVertices(spec.round()));
      voter.tally().vouch(spec.round(), sure.all());
      voter.tally().vouchOwn(spec.round(), sure.own());
      voter.wake();
    } catch (Aborted | Unavailable | NoRoom e) {
      LOG.debug("attempt {} leaves the count of vertices to its ranks: {}", attempt, e.toString());
    }
  }

  /** A team at work. The roll's monitor guards it. */
  private final class Running {
    private final Roll roll;
    private final Supervisor supervisor;
    private final Map<Integer, byte[]> results = new TreeMap<>();
    private final Set<Ending> reported = new HashSet<>();
    private final Map<Integer, Long> vouched = new TreeMap<>();
    private Plan plan;

    Running(Roll roll, Supervisor supervisor, Plan plan) {
      this.roll = roll;
      this.supervisor = supervisor;
      this.plan = plan;
      TeamDesk desk =
          new TeamDesk(voter.node().rpc(), plan.desk(), courier::isAborted, this::outgrown);
      HomeMail home = new HomeMail(attempt.round(), voter.node().temporary(Node.SCRATCH_FOLDER));
      var _ = teamEnded.thenRunAsync(home::close, Threads.POOL);
      CourierRelay.serve(desk, courier, home);
      desk.serve(Liaison.BRIEF, (rank, _) -> brief(plan.spec(), Integer.parseInt(rank)));
      desk.serve(Liaison.STAGE, (name, _) -> stage(name));
      desk.serve(Liaison.VOUCH, (told, _) -> vouch(told.split(" ", 2)));
      desk.serveBulk(Liaison.ENDED, _ -> 0, (told, result) -> ended(told.split(" ", 2), result));
      roll.follow(plan);
    }

    private Refusal outgrown(NoRoom cause) {
      Refusal refusal = voter.node().tooSmall(cause);
      settle(refused(String.valueOf(refusal.getMessage()), roll));
      return refusal;
    }

    private byte[] vouch(String[] rankAndCount) {
      synchronized (roll) {
        vouched.merge(
            Integer.parseInt(rankAndCount[0]), Long.parseLong(rankAndCount[1]), Math::max);
        long own = vouched.values().stream().mapToLong(Long::longValue).max().orElseThrow();
        voter.tally().vouchOwn(attempt.round(), own);
      }
      voter.wake();
      return NOTHING;
    }

    private byte[] ended(String[] seatAndEnding, byte[] result) {
      Ending ending = Json.read(seatAndEnding[1].getBytes(UTF_8), Ending.class);
      synchronized (roll) {
        if (teamEnded.isDone()) return NOTHING;
        reported.add(ending);
        supervisor
            .ended(Integer.parseInt(seatAndEnding[0]), ending)
            .ifPresent(rank -> results.put(rank, result));
        if (supervisor.hasAllResults() || ending.kind() != Ending.Kind.DONE) step();
      }
      return NOTHING;
    }

    void step() {
      synchronized (roll) {
        if (teamEnded.isDone()) return;
        long nowMillis = roll.nowMillis();
        roll.takeStandings(
            plan.team(),
            standing -> {
              supervisor.hear(standing, nowMillis);
              if (plan.desk().equals(standing.settledAt())) supervisor.settled(standing.seat());
            });
        supervisor.step(nowMillis).ifPresent(teamEnded::complete);
        List<Seat> seats = supervisor.seats();
        if (teamEnded.isDone() && teamEnded.join().kind() != Ending.Kind.DONE) {
          roll.disband(plan.team());
        } else if (!teamEnded.isDone() && !seats.equals(plan.seats())) {
          plan = plan.withSeats(seats);
          roll.follow(plan);
        } else if (!teamEnded.isDone() && supervisor.hasRelieved(voter.node().config().name())) {
          // All that the team tells other sites passes through its leader.
          voter.log().giveWay("this machine is far slower than the others");
        }
      }
    }

    boolean wasReported(Ending ending) {
      synchronized (roll) {
        return ending.kind() == Ending.Kind.REFUSED && reported.contains(ending);
      }
    }

    Optional<String> stall() {
      synchronized (roll) {
        return supervisor.stall(roll.nowMillis());
      }
    }

    boolean idle() {
      synchronized (roll) {
        return supervisor.idle(roll.nowMillis());
      }
    }

    /** A team that is done stays until the round is over, since the next leader may need it. */
    List<byte[]> end(Ending ending) {
      synchronized (roll) {
        if (ending.kind() != Ending.Kind.DONE) roll.disband(plan.team());
        List<byte[]> all = List.copyOf(results.values());
        results.clear();
        return all;
      }
    }
  }

  private byte[] brief(RoundSpec spec, int rank) {
    try {
      return voter.brief(spec, rank);
    } catch (Refusal | Aborted | Unavailable e) {
      throw e;
    } catch (RuntimeException e) {
      // The message stays in this site's log: it might quote an account or an amount.
      LOG.error("attempt {} failed", attempt, e);
      throw new Aborted("the leader failed with " + e.getClass().getSimpleName(), e);
    }
  }

  private synchronized byte[] stage(String name) {
    if (work instanceof Work.Running) {
      LOG.info("attempt {}: {}", attempt, name);
      work = new Work.Running<>(name);
    }
    return NOTHING;
  }

  /**
   * Why the attempt makes no progress, if so. Before and after its team, the leader has the turn.
   */
  Optional<String> stall() {
    if (!(work() instanceof Work.Running<R>(String stage))) return Optional.empty();
    Running team = running;
    long millis = Node.monotonicMillis() - turnMillis;
    String task = team == null ? "found no team" : "been unable to store the result";
    Optional<String> cause =
        team != null && conclusion == null
            ? team.stall()
            : Optional.of("its leader has %s for %d s".formatted(task, millis / 1000))
                .filter(_ -> millis >= Stillness.STALLED_MILLIS);
    return cause.map(
        why -> "round %d is stalled at '%s': %s".formatted(attempt.round(), stage, why));
  }

  /** Has spares take over from the nodes that are in trouble, or else gives up. */
  void supervise() {
    Running team = running;
    if (team == null) return;
    team.step();
    Conclusion storing = conclusion;
    if (storing != null && work() instanceof Work.Running) {
      storing.look(voter.files().heldSoFar(), team.roll.nowMillis());
    }
  }

  /** Ends the computation, and the delivery of whatever it has sent. */
  void callOff(String reason) {
    settle(new Work.Lost<>(reason));
    courier.abort(reason);
  }

  /** The first ending counts. A finished attempt's messages go on being delivered. */
  private synchronized void settle(Work<R> ending) {
    if (!(work instanceof Work.Running)) {
      return;
    }
    work = ending;
    if (!(ending instanceof Work.Done)) {
      LOG.info("attempt {} ended: {}", attempt, ending);
      courier.abort("the attempt has ended");
      teamEnded.complete(Ending.of(Ending.Kind.ABORTED, "the attempt has ended"));
    }
    voter.wake();
  }
}
