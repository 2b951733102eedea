package org.crosscut.site.node;

import static org.crosscut.site.node.TeamCalls.NOTHING;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Errors;
import org.crosscut.base.Halt;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.net.mesh.Headway;
import org.crosscut.net.mesh.MeshWires;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.socket.Threads;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.engine.Condition;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.engine.Part;
import org.crosscut.site.engine.RankServices;
import org.crosscut.site.engine.Vitals;
import org.crosscut.site.node.Orders.Plan;
import org.crosscut.site.team.Ending;
import org.crosscut.site.team.Ending.Kind;
import org.crosscut.site.team.Motion;
import org.crosscut.site.team.Standing;
import org.crosscut.site.timeline.Logbook;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seat at its node: what the rank's program in the engine is given, and how it stands. */
final class RankRun {
  private static final Logger LOG = LoggerFactory.getLogger(RankRun.class);
  private static final int MOST_REASON_CHARS = 2000;
  private static final Duration VOTERS_LIMIT = Duration.ofSeconds(60);

  private final Node node;
  private final Plan plan;
  private final Seat seat;

  private final Cohorts cohorts;

  private final Liaison liaison;
  private final Pace pace;
  private final Halt halt = new Halt();
  private final CompletableFuture<String> halted = new CompletableFuture<>();
  private final AtomicBoolean givenUp = new AtomicBoolean();
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private volatile List<RankRun> earlier = List.of();
  private volatile LongSupplier absentMillis = () -> 0;
  private final AtomicLong expectedBytes = new AtomicLong();
  private volatile @Nullable String stage;
  private Headway headway;

  RankRun(Node node, String leader, Plan plan, Seat seat) {
    this.node = node;
    this.plan = plan;
    this.seat = seat;
    cohorts = new Cohorts(node.mesh(), plan, seat);
    liaison =
        new Liaison(
            node.rpc(),
            seat,
            new SentBodies(node.temporary(Node.SCRATCH_FOLDER)),
            new Porters(node.routes())::fetch,
            leader,
            plan.desk(),
            reason -> giveUp(Kind.ABORTED, reason));
    pace = new Pace(node.routes(), liaison);
    headway = new Headway(0, Collections.nCopies(plan.ranks(), 0), null);
  }

  /** {@code stopped} must end first: their memory is needed, and they may be in the computation. */
  RankRun start(List<RankRun> stopped, Runnable preparation, LongConsumer onCpuMillis) {
    earlier = List.copyOf(stopped);
    Threads.POOL.execute(() -> run(preparation, onCpuMillis));
    return this;
  }

  /** Takes the team's newest plan, which may be another leader's. */
  void follow(String leader, Plan newest) {
    cohorts.follow(newest);
    liaison.follow(leader, newest.desk());
  }

  /** A new leader would lack what a rank that has left had sent. */
  boolean canBeInherited() {
    return sound() && cohorts.cohort().size() == plan.ranks();
  }

  private boolean sound() {
    return !givenUp.get();
  }

  /** A seat that has failed tells its leader, and is stuck for as long as that does not arrive. */
  Standing standing() {
    Condition engine = node.engine().condition();
    Motion motion = Motion.STUCK;
    MeshWires wires = cohorts.wires();
    try {
      headway = wires.headway();
      if (earlier.isEmpty()) motion = pace.motion(headway, engine);
    } catch (Aborted e) {
      giveUp(Kind.ABORTED, String.valueOf(e.getMessage()));
    }
    long absent = Math.max(absentMillis.getAsLong(), wires.writingMillis());
    boolean atWork = engine.atWork() || liaison.sending() || node.routes().calling();
    return new Standing(
        seat.id(),
        headway,
        liaison.receiving(),
        atWork,
        absent,
        engine.tight(),
        motion,
        engine.demand(),
        stage,
        liaison.settledAt());
  }

  /** The program ends at its next message, or the next turn of a loop. */
  void stop(String reason) {
    givenUp.set(true);
    halt.call(reason);
    halted.complete(reason);
    liaison.stop(reason);
    cohorts.close(reason);
  }

  boolean over() {
    return over.isDone();
  }

  private void run(Runnable preparation, LongConsumer onCpuMillis) {
    try (Vitals vitals = new Vitals();
        Logbook.Pen pen = node.logbook().pen(plan.spec().round())) {
      absentMillis = vitals::absentMillis;
      earlier.forEach(run -> run.over.join());
      earlier = List.of();
      preparation.run();
      RankServices services =
          new RankServices(cohorts, liaison, this::askVoters, new Reports(), pen, this::fail);
      boolean standsIn = seat.id() >= plan.ranks();
      Engine.Result result =
          node.engine()
              .run(title(), plan.spec(), part(), liaison.brief(), standsIn, services, halted);
      onCpuMillis.accept(result.cpuMillis());
      // The program does not hear of a message that could not be sent.
      if (sound()) liaison.report(Ending.done(cohorts.wires().balance()), result.bytes());
    } catch (RuntimeException | Error e) {
      fail(e);
    } finally {
      over.complete(null);
    }
  }

  private final class Reports implements Progress {
    @Override
    public void stage(String name) {
      stage = name;
      // The site's status follows the first rank that is no speaker.
      if (cohorts.cohort().indexOf(seat.rank()) == (plan.hasSpeaker() ? 1 : 0)) liaison.stage(name);
    }

    @Override
    public void expect(long heapBytes) {
      expectedBytes.accumulateAndGet(heapBytes, Math::max);
    }
  }

  private Part part() {
    if (!plan.hasSpeaker()) return Part.WHOLE;
    return seat.rank() == 0 ? Part.SPEAKER : Part.RANGE;
  }

  private String title() {
    return "team=%s rank=%d/%d".formatted(plan.team(), seat.rank(), plan.ranks());
  }

  private byte[] askVoters(int turn, String method, byte[] request) {
    List<String> voters =
        new ArrayList<>(node.voters().stream().map(NodeConfig.Member::name).toList());
    int own = voters.indexOf(node.config().name());
    Collections.rotate(voters, own < 0 ? -turn : -own);
    return halt.govern(() -> node.routes().callAny(voters, method, request, VOTERS_LIMIT));
  }

  private void fail(Throwable cause) {
    String reason = String.valueOf(cause.getMessage());
    LOG.info("{} has left: {}", title(), reason);
    switch (cause) {
      case Refusal _ -> giveUp(Kind.REFUSED, reason);
      case Aborted _ -> giveUp(Kind.ABORTED, reason);
      case Unavailable _ -> giveUp(Kind.FAILED, node.config().name() + ": " + reason);
      case NoRoom lack -> outgrow(lack);
      default -> {
        // The message stays in this site's log: it might quote an account or an amount.
        LOG.error("{} failed", title(), cause);
        Errors.outlive(cause);
        giveUp(Kind.FAILED, node.config().name() + " " + Errors.describe(cause));
      }
    }
  }

  private void outgrow(NoRoom cause) {
    String reason = "at %s, %s".formatted(node.config().name(), cause.getMessage());
    if (givenUp.compareAndSet(false, true)) {
      liaison.report(
          Ending.outgrown(
              reason, node.engine().roomBytes() + cause.lackingBytes(), expectedBytes.get()),
          NOTHING);
    }
    cohorts.close(reason);
  }

  private void giveUp(Kind kind, String reason) {
    if (givenUp.compareAndSet(false, true)) {
      String brief = reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
      liaison.report(Ending.of(kind, brief), NOTHING);
    }
  }
}
