package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.site.node.TeamCalls.NOTHING;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Work;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Ending;
import org.crosscut.site.team.Needs;
import org.crosscut.site.team.Supervisor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's computation as the leader sees it: it forms a team, serves its ranks, has a {@link
 * Supervisor} keep them running, and concludes from their results.
 */
final class Job<R> {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);

  private final Voter<?, ?, R> voter;
  private final AttemptId attempt;
  private final AttemptCourier courier;
  private final CompletableFuture<Ending> teamEnded = new CompletableFuture<>();
  private Work<R> work = new Work.Running<>("forming a team");
  private volatile @Nullable Running running;

  Job(Voter<?, ?, R> voter, AttemptId attempt, AttemptCourier courier) {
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

  synchronized Work<R> work() {
    return work;
  }

  void start(long term, RoundSpec spec, Crew crew, long accounts) {
    Background.start("attempt-" + attempt, () -> settle(compute(term, spec, crew, accounts)));
  }

  private Work<R> compute(long term, RoundSpec spec, Crew crew, long accounts) {
    try {
      List<byte[]> results = runTeam(term + "/" + attempt, spec, crew, accounts);
      return new Work.Done<>(voter.conclude(spec, results));
    } catch (Refusal e) {
      return new Work.Refused<>(String.valueOf(e.getMessage()));
    } catch (Aborted | Unavailable | InterruptedException e) {
      return new Work.Lost<>(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      LOG.error("attempt {} failed", attempt, e);
      return new Work.Lost<>("the leader failed with " + e.getClass().getSimpleName());
    }
  }

  private List<byte[]> runTeam(String team, RoundSpec spec, Crew crew, long accounts)
      throws InterruptedException {
    Roll roll = crew.roll();
    Needs needs = voter.role().needs(accounts);
    Staffing staffing = new Staffing(voter.node(), roll, spec.round(), needs);
    List<String> nodes = staffing.pick(teamEnded::isDone);
    long heapBytes = needs.heapBytes(nodes.size());
    LOG.info(
        "attempt {} runs on {}, and expects {} MB a rank", attempt, nodes, heapBytes / 1_000_000);
    long version = voter.state().version();
    Running begun;
    synchronized (roll) {
      if (teamEnded.isDone()) throw new Aborted(teamEnded.join().reason());
      Supervisor supervisor =
          new Supervisor(nodes, staffing, roll.distrust(spec.round()), roll.nowMillis());
      Plan plan = new Plan(team, spec, version, heapBytes, nodes.size(), supervisor.seats());
      begun = new Running(roll, supervisor, plan);
      running = begun;
    }
    Ending ending = teamEnded.join();
    List<byte[]> results = begun.disband();
    return switch (ending.kind()) {
      case DONE -> results;
      case REFUSED -> throw new Refusal(ending.reason());
      case ABORTED, FAILED -> throw new Aborted(ending.reason());
    };
  }

  /** A team at work. The roll's monitor guards it. */
  private final class Running {
    private final Roll roll;
    private final Supervisor supervisor;
    private final Map<Integer, byte[]> results = new TreeMap<>();
    private Plan plan;

    Running(Roll roll, Supervisor supervisor, Plan plan) {
      this.roll = roll;
      this.supervisor = supervisor;
      this.plan = plan;
      Rpc rpc = voter.node().rpc();
      String team = plan.team();
      RoundSpec spec = plan.spec();
      CourierRelay.serve(rpc, team, courier);
      TeamCalls.serve(rpc, team, RankRun.BRIEF, (rank, _) -> brief(spec, Integer.parseInt(rank)));
      TeamCalls.serve(rpc, team, RankRun.STAGE, (name, _) -> stage(name));
      TeamCalls.serve(
          rpc, team, RankRun.ENDED, (told, result) -> ended(told.split(" ", 2), result));
      roll.follow(plan);
    }

    private byte[] ended(String[] seatAndEnding, byte[] result) {
      Ending ending = Json.read(seatAndEnding[1].getBytes(UTF_8), Ending.class);
      synchronized (roll) {
        if (teamEnded.isDone()) return NOTHING;
        supervisor
            .ended(Integer.parseInt(seatAndEnding[0]), ending)
            .ifPresent(rank -> results.put(rank, result));
        if (results.size() == plan.ranks() || ending.kind() != Ending.Kind.DONE) step();
      }
      return NOTHING;
    }

    void step() {
      synchronized (roll) {
        if (teamEnded.isDone()) return;
        long nowMillis = roll.nowMillis();
        roll.takeStandings(plan.team(), standing -> supervisor.hear(standing, nowMillis));
        supervisor.step(nowMillis).ifPresent(teamEnded::complete);
        List<Seat> seats = supervisor.seats();
        if (!teamEnded.isDone() && !seats.equals(plan.seats())) {
          plan = plan.withSeats(seats);
          roll.follow(plan);
        }
      }
    }

    List<byte[]> disband() {
      synchronized (roll) {
        roll.disband(plan.team());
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

  /** Has spares take over from the nodes that are in trouble, or else gives up. */
  void supervise() {
    Running team = running;
    if (team != null) team.step();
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
