package org.crosscut.site.node;

import static org.crosscut.site.node.TeamCalls.NOTHING;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Errors;
import org.crosscut.base.Halt;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Periodic;
import org.crosscut.base.Refusal;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.crosscut.bsp.SteppedTeam;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.MeshWires;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.socket.Threads;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Absence;
import org.crosscut.site.team.Ending;
import org.crosscut.site.team.Ending.Kind;
import org.crosscut.site.team.Motion;
import org.crosscut.site.team.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seat at its node: the thread that runs the rank's program, and how that stands. */
final class RankRun {
  private static final Logger LOG = LoggerFactory.getLogger(RankRun.class);
  private static final int MOST_REASON_CHARS = 2000;

  private final Node node;
  private final Plan plan;
  private final Seat seat;
  private final long roomBytes;
  private final MeshWires wires;
  private final SteppedTeam team;
  private final Liaison liaison;
  private final Pace pace;
  private final Halt halt = new Halt();
  private final Vitals vitals = new Vitals();
  private final AtomicBoolean givenUp = new AtomicBoolean();
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private volatile List<RankRun> earlier = List.of();
  private Headway headway;

  RankRun(Node node, String leader, Plan plan, Seat seat, long roomBytes) {
    this.roomBytes = roomBytes;
    this.node = node;
    this.plan = plan;
    this.seat = seat;
    wires = node.mesh().join(plan.team(), plan.ranks(), seat);
    team = new SteppedTeam(wires);
    liaison =
        new Liaison(
            node.rpc(),
            seat,
            new Porters(node.routes())::fetch,
            leader,
            plan.desk(),
            reason -> giveUp(Kind.ABORTED, reason));
    pace = new Pace(node.routes(), liaison);
    headway = new Headway(0, Collections.nCopies(plan.ranks(), 0), null);
  }

  /** {@code stopped} must end first: their memory is needed, and they may be in the computation. */
  RankRun start(List<RankRun> stopped, Runnable preparation, Computation computation) {
    earlier = List.copyOf(stopped);
    try {
      Background.start("rank-" + seat.rank(), () -> run(preparation, computation));
    } catch (OutOfMemoryError e) {
      giveUp(Kind.FAILED, node.config().name() + " could not start a thread");
      over.complete(null);
    }
    return this;
  }

  /** Takes the team's newest plan, which may be another leader's. */
  void follow(String leader, Plan newest) {
    wires.reseat(newest.seats());
    liaison.follow(leader, newest.desk());
  }

  /** Whether a new leader could go on with it. */
  boolean sound() {
    return !givenUp.get();
  }

  /** A seat that has failed tells its leader, and is stuck for as long as that does not arrive. */
  Standing standing() {
    Motion motion = Motion.STUCK;
    try {
      headway = wires.headway();
      if (earlier.isEmpty()) motion = pace.motion(headway);
    } catch (Aborted e) {
      giveUp(Kind.ABORTED, String.valueOf(e.getMessage()));
    }
    long absentMillis = Math.max(vitals.absentMillis(), wires.writingMillis());
    return new Standing(
        seat.id(), headway, liaison.receiving(), atWork(), absentMillis, vitals.tight(), motion);
  }

  /** The program ends at its next message, or the next turn of a loop. */
  void stop(String reason) {
    givenUp.set(true);
    halt.call(reason);
    liaison.stop(reason);
    wires.close(reason);
  }

  boolean over() {
    return over.isDone();
  }

  private void run(Runnable preparation, Computation computation) {
    String title = "team=%s rank=%d/%d".formatted(plan.team(), seat.rank(), plan.ranks());
    try (StageLog stages = new StageLog(title, team, liaison);
        Periodic _ =
            Threads.repeat("watch", Duration.ofMillis(Absence.TICK_MILLIS), () -> watch(stages))) {
      earlier.forEach(run -> run.over.join());
      earlier = List.of();
      preparation.run();
      byte[] brief = liaison.brief();
      Rank rank = new Rank(plan.spec(), team, liaison, s -> stage(stages, s), brief, roomBytes);
      byte[] result = Room.bounded(() -> halt.govern(() -> computation.run(rank)), this::outgrow);
      liaison.report(Ending.done(wires.balance()), result);
    } catch (Refusal e) {
      giveUp(Kind.REFUSED, String.valueOf(e.getMessage()));
    } catch (Aborted e) {
      LOG.info("{} has left: {}", title, e.getMessage());
      giveUp(Kind.ABORTED, String.valueOf(e.getMessage()));
    } catch (Unavailable e) {
      giveUp(Kind.FAILED, node.config().name() + ": " + e.getMessage());
    } catch (NoRoom e) {
      LOG.warn("{} has outgrown its room", title, e);
      outgrow(e);
    } catch (RuntimeException | Error e) {
      // The message stays in this site's log: it might quote an account or an amount.
      LOG.error("{} failed", title, e);
      Errors.outlive(e);
      giveUp(Kind.FAILED, node.config().name() + " " + Errors.describe(e));
    } finally {
      over.complete(null);
    }
  }

  /** False only if nothing but a message can move the program on. */
  private boolean atWork() {
    return Background.isAtWork() || liaison.sending() || node.routes().calling();
  }

  private void watch(StageLog stages) {
    vitals.tick(stages);
    Room.check();
  }

  private void outgrow(NoRoom cause) {
    String reason = "at %s, %s".formatted(node.config().name(), cause.getMessage());
    if (givenUp.compareAndSet(false, true)) {
      long bytes = (roomBytes + cause.lackingBytes()) / cause.sharers();
      liaison.report(Ending.outgrown(reason, bytes, cause.isNarrow()), NOTHING);
    }
    wires.close(reason);
  }

  private void stage(StageLog stages, String stage) {
    stages.stage(stage);
    if (seat.rank() == 0) liaison.stage(stage);
  }

  private void giveUp(Kind kind, String reason) {
    if (givenUp.compareAndSet(false, true)) {
      String brief = reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
      liaison.report(Ending.of(kind, brief), NOTHING);
    }
  }
}
