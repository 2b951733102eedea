package org.crosscut.site.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.crosscut.graph.Aborted;
import org.crosscut.graph.Background;
import org.crosscut.graph.Progress;
import org.crosscut.graph.Refusal;
import org.crosscut.graph.Team;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.mesh.MeshTeam;
import org.crosscut.net.raft.Unavailable;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Work;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt's computation at the leader: it forms a team, and runs rank 0 on its own thread. */
final class Job<R> {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);
  private static final Duration ASSIGNMENT_LIMIT = Duration.ofSeconds(5);

  /** Rank 0's program. */
  interface Program<R> {
    R run(Team team, AttemptCourier courier, Progress progress);
  }

  private final Node node;
  private final AttemptId attempt;
  private final AttemptCourier courier;
  private final Runnable wake;
  private Work<R> work = new Work.Running<>("forming a team");
  private List<String> nodes = List.of();
  private @Nullable MeshTeam team;

  Job(Node node, AttemptId attempt, AttemptCourier courier, Runnable wake) {
    this.node = node;
    this.attempt = attempt;
    this.courier = courier;
    this.wake = wake;
  }

  AttemptId attempt() {
    return attempt;
  }

  synchronized Work<R> work() {
    return work;
  }

  void start(long term, RoundSpec spec, Crew crew, int workers, Program<R> program) {
    Background.start(
        "attempt-" + attempt, () -> settle(compute(term, spec, crew, workers, program)));
  }

  private Work<R> compute(long term, RoundSpec spec, Crew crew, int workers, Program<R> program) {
    try {
      Team formed = form(term, spec, crew.pick(workers));
      return new Work.Done<>(program.run(formed, courier, this::stage));
    } catch (Refusal e) {
      return new Work.Refused<>(String.valueOf(e.getMessage()));
    } catch (Aborted | Unavailable | InterruptedException e) {
      return new Work.Lost<>(String.valueOf(e.getMessage()));
    } catch (OutOfMemoryError e) {
      LOG.error("attempt {} ran out of memory", attempt, e);
      return new Work.Refused<>(node.config().name() + " ran out of memory; add memory or workers");
    } catch (RuntimeException | Error e) {
      // The message stays in this site's log: it might quote an account or an amount.
      LOG.error("attempt {} failed", attempt, e);
      return new Work.Lost<>(node.config().name() + " failed with " + e.getClass().getSimpleName());
    }
  }

  private Team form(long term, RoundSpec spec, List<String> picked) {
    LOG.info("attempt {} runs on {}", attempt, picked);
    if (picked.size() == 1) {
      return Team.SOLO;
    }
    String id = term + "/" + attempt;
    byte[] assignment = Json.write(new Worker.Assignment(term, id, picked, spec));
    for (String other : picked.subList(1, picked.size())) {
      node.rpc()
          .call(other, Worker.ASSIST, assignment, ASSIGNMENT_LIMIT)
          .exceptionally(_ -> {
            settle(new Work.Lost<>(other + " did not take its rank"));
            return new byte[0];
          });
    }
    // Joining may have to connect, which must not hold up the leader's heartbeats.
    MeshTeam joined = node.mesh().join(id, picked);
    synchronized (this) {
      nodes = picked;
      team = joined;
      if (!(work instanceof Work.Running)) {
        joined.abort("the attempt has ended");
      }
    }
    return joined;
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
      if (team != null) {
        team.abort("the attempt has ended");
      }
    }
    if (team != null) {
      team.close();
    }
    wake.run();
  }
}
