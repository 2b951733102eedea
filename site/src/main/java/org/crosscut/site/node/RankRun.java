package org.crosscut.site.node;

import static org.crosscut.site.node.TeamCalls.NOTHING;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Periodic;
import org.crosscut.base.Refusal;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.crosscut.bsp.SteppedTeam;
import org.crosscut.net.mesh.MeshWires;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.socket.Threads;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Absence;
import org.crosscut.site.team.Ending;
import org.crosscut.site.team.Ending.Kind;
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
  private final Vitals vitals = new Vitals();
  private final AtomicBoolean givenUp = new AtomicBoolean();
  private final CompletableFuture<Void> over = new CompletableFuture<>();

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
            new Porters(node)::fetch,
            leader,
            plan.desk(),
            reason -> giveUp(Kind.ABORTED, reason));
  }

  RankRun start(Runnable preparation, Computation computation) {
    Background.start("rank-" + seat.rank(), () -> run(preparation, computation));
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

  /** Empty if the seat has failed, which the leader is then told. */
  Optional<Standing> standing() {
    try {
      long absentMillis = Math.max(vitals.absentMillis(), wires.writingMillis());
      return Optional.of(
          new Standing(
              seat.id(),
              wires.headway(),
              liaison.receiving(),
              atWork(),
              absentMillis,
              vitals.tight()));
    } catch (Aborted e) {
      giveUp(Kind.ABORTED, String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  /** The program ends when it next sends or receives. An interrupt could close a voter's files. */
  void stop(String reason) {
    givenUp.set(true);
    liaison.stop(reason);
    wires.close(reason);
  }

  boolean over() {
    return over.isDone();
  }

  void awaitEnd() {
    over.join();
  }

  private void run(Runnable preparation, Computation computation) {
    String title = "team=%s rank=%d/%d".formatted(plan.team(), seat.rank(), plan.ranks());
    try (StageLog stages = new StageLog(title, team, liaison);
        Periodic _ =
            Threads.repeat("watch", Duration.ofMillis(Absence.TICK_MILLIS), () -> watch(stages))) {
      preparation.run();
      byte[] brief = liaison.brief();
      Rank rank = new Rank(plan.spec(), team, liaison, s -> stage(stages, s), brief, roomBytes);
      byte[] result = Room.bounded(() -> computation.run(rank), this::outgrow);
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
      giveUp(Kind.FAILED, node.config().name() + " failed with " + e.getClass().getSimpleName());
    } finally {
      over.complete(null);
    }
  }

  /** False only if nothing but a message can move the program on. */
  private boolean atWork() {
    return Background.isAtWork() || liaison.sending() || node.hasLongCalls();
  }

  private void watch(StageLog stages) {
    vitals.tick(stages);
    Room.check();
  }

  private void outgrow(NoRoom cause) {
    String reason = "at %s, %s".formatted(node.config().name(), cause.getMessage());
    if (givenUp.compareAndSet(false, true)) {
      long bytes = (roomBytes + cause.lackingBytes()) / cause.sharers();
      liaison.report(Ending.outgrown(reason, bytes), NOTHING);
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
