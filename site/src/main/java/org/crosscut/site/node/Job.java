package org.crosscut.site.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Refusal;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Work;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt's computation as the leader sees it: it forms a team, and waits for its captain. */
final class Job<R> {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);
  private static final Duration ASSIGNMENT_LIMIT = Duration.ofSeconds(5);

  private final Voter<?, ?, R> voter;
  private final AttemptId attempt;
  private final AttemptCourier courier;
  private final CompletableFuture<String> calledOff = new CompletableFuture<>();
  private Work<R> work = new Work.Running<>("forming a team");
  private List<String> nodes = List.of();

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
    String team = term + "/" + attempt;
    CourierRelay.serve(voter.node().rpc(), team, courier, this::stage);
    Background.start("attempt-" + attempt, () -> settle(compute(term, team, spec, crew, accounts)));
  }

  private Work<R> compute(long term, String team, RoundSpec spec, Crew crew, long accounts) {
    try {
      List<String> picked = crew.pick(voter.role().usefulWorkers(accounts), spec.round());
      var assignment = new Worker.Assignment(term, team, picked, spec);
      assign(assignment);
      var orders =
          new RankZero.Orders(assignment, voter.state().version(), voter.heapBytes(accounts));
      R result = voter.rankZero().run(orders, courier, this::stage, calledOff);
      courier.finish();
      return new Work.Done<>(result);
    } catch (Refusal e) {
      return new Work.Refused<>(String.valueOf(e.getMessage()));
    } catch (RankZero.Unfit e) {
      crew.passOver(rankZero(), spec.round());
      return new Work.Lost<>(String.valueOf(e.getMessage()));
    } catch (Aborted | InterruptedException e) {
      return new Work.Lost<>(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      LOG.error("attempt {} failed", attempt, e);
      return new Work.Lost<>("the leader failed with " + e.getClass().getSimpleName());
    }
  }

  private void assign(Worker.Assignment assignment) {
    List<String> picked = assignment.nodes();
    LOG.info("attempt {} runs on {}", attempt, picked);
    synchronized (this) {
      nodes = picked;
    }
    byte[] body = Json.write(assignment);
    for (String other : picked.subList(1, picked.size())) {
      voter
          .node()
          .rpc()
          .call(other, Worker.ASSIST, body, ASSIGNMENT_LIMIT)
          .exceptionally(_ -> {
            settle(new Work.Lost<>(other + " did not take its rank"));
            return new byte[0];
          });
    }
  }

  private synchronized String rankZero() {
    return nodes.getFirst();
  }

  private synchronized void stage(String name) {
    if (work instanceof Work.Running) {
      LOG.info("attempt {}: {}", attempt, name);
      work = new Work.Running<>(name);
    }
  }

  /** Gives up if the team has lost one of these nodes. */
  synchronized void leaveBehind(List<String> down) {
    Optional<String> lost = down.stream().filter(nodes::contains).findFirst();
    lost.ifPresent(name -> settle(new Work.Lost<>(name + " does not answer")));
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
      calledOff.complete("the attempt has ended");
    }
    voter.wake();
  }
}
