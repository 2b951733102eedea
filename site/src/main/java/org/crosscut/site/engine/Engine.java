package org.crosscut.site.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.crosscut.base.Aborted;
import org.crosscut.base.Build;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.Spill;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.timeline.Use;
import org.crosscut.site.engine.Frame.Kind;
import org.crosscut.site.team.Shortfall;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's end of its engine. The process starts when it is first needed, and again after it has
 * ended. It lasts from round to round, since its code is then compiled.
 */
public final class Engine implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

  static final String REPLACED =
      "its jars were replaced while it ran, so it can start no engine: restart it";

  /** For a halted rank to leave, before its process is killed. */
  private static final Executor AFTER_GRACE =
      CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS, Threads.POOL);

  /**
   * How to start the process.
   *
   * @param command of a JVM that calls {@link Ranks#serve}, and exits when its heap is full
   * @param scratch its temporary folder
   */
  public record Launch(List<String> command, long heapBytes, Path scratch) {}

  private final Launch launch;
  private final Function<NoRoom, Refusal> tooSmall;
  private final AtomicInteger runs = new AtomicInteger();
  private final AtomicLong epoch = new AtomicLong();
  private volatile @Nullable Child child;
  private final String build = Build.RUNNING;
  private volatile boolean replaced;
  private volatile boolean doubted;
  private volatile @Nullable String startFailure;
  private volatile long idleDiskBytes = Long.MAX_VALUE;
  private boolean closed;

  /** {@code tooSmall} refuses a round whose message does not fit the node's own heap. */
  public Engine(Launch launch, Function<NoRoom, Refusal> tooSmall) {
    this.launch = launch;
    this.tooSmall = tooSmall;
  }

  /** What a finished rank gives, and the CPU time that the engine used meanwhile. */
  public record Result(byte[] bytes, long cpuMillis) {}

  /** The node's own. An engine of any other is killed before it computes. */
  public String build() {
    return build;
  }

  /** Brings {@link #trouble} up to date. */
  public void lookAtJars() {
    replaced = Build.isReplaced();
  }

  public Optional<String> trouble() {
    return Optional.of(REPLACED).filter(_ -> replaced);
  }

  /** Has {@link #tryIfInDoubt} find out whether an engine can start, before a round needs one. */
  public void doubt() {
    doubted = true;
  }

  /**
   * Brings {@link #startTrouble} up to date. An engine that never connected may only have been
   * killed, so a trial process decides, and again until one starts.
   */
  public void tryIfInDoubt() {
    Child at = child;
    if (!doubted || replaced || (at != null && at.isAlive() && !at.hasConnected())) return;
    try {
      if (at == null || !at.hasConnected()) {
        Disk.createFolder(launch.scratch);
        Child trial = Child.start(launch, tooSmall);
        var _ = trial.pipe();
        trial.kill();
      }
      startFailure = null;
      synchronized (this) {
        doubted = !Objects.equals(at, child);
      }
    } catch (IOException | Unavailable | NoRoom e) {
      startFailure = e.getMessage();
    }
  }

  public Optional<String> startTrouble() {
    return Optional.ofNullable(startFailure)
        .map("it can start no engine (%s): see its log, and CROSSCUT_ENGINE_OPTS"::formatted);
  }

  /** The heap that ranks may fill. */
  public long roomBytes() {
    return Shortfall.roomBytes(launch.heapBytes);
  }

  /**
   * The disk that a round's temporary files could take. Those of the present work will have gone by
   * then, so meanwhile it is at least what it was before.
   */
  public long diskBytes() {
    long free = Spill.roomBytes(launch.scratch);
    Child at = child;
    if (at == null || !at.isAtWork()) idleDiskBytes = free;
    return Math.max(free, idleDiskBytes);
  }

  /**
   * Runs a rank, and returns or throws only once it holds nothing more. The calling thread must not
   * be in the background, which the process would inherit.
   *
   * @param standsIn whether another node has begun this rank in this team
   * @param halt completes with a reason if the rank is no longer wanted
   * @throws NoRoom if it has outgrown the engine
   * @throws Unavailable if it or the engine has failed
   */
  public Result run(
      String title,
      RoundSpec spec,
      Part part,
      byte[] brief,
      boolean standsIn,
      RankServices services,
      CompletableFuture<String> halt) {
    Mates mates = services.mates();
    Task task =
        new Task(
            title,
            spec,
            part,
            epoch.get(),
            mates.id(),
            mates.rank(),
            mates.ranks(),
            mates.cohort(),
            roomBytes(),
            standsIn);
    Child at = child();
    int run = runs.incrementAndGet();
    CompletableFuture<Frame> reply = new CompletableFuture<>();
    var _ =
        halt.thenRunAsync(
            () -> {
              if (!reply.isDone()) at.kill();
            },
            AFTER_GRACE);
    at.serve(run, services);
    try {
      Pipe pipe = at.pipe();
      var _ =
          pipe.begin(new Frame(Kind.RUN, run, 0, new String(Json.write(task), UTF_8), brief))
              .thenAccept(reply::complete);
      var _ =
          halt.thenAcceptAsync(why -> pipe.post(Frame.of(Kind.HALT, run, 0, why)), Threads.POOL);
      mates.watch(size -> at.postSoon(Frame.of(Kind.COHORT_SIZE, run, size, "")));
      Frame result = Pipe.await(reply);
      return new Result(result.body(), result.number());
    } finally {
      reply.cancel(false);
      at.dismiss(run);
    }
  }

  /**
   * Runs {@link Ranks.Program#prepare}, and returns or throws once that has ended. No rank waits
   * for it, and it never has the process killed, which may be running one.
   *
   * @throws Aborted if it was halted, or a rank has begun
   */
  public byte[] prepare(byte[] order, Rank.Voters voters, CompletableFuture<String> halt) {
    Child at = child();
    int run = runs.incrementAndGet();
    at.serve(run, voters);
    try {
      Pipe pipe = at.pipe();
      CompletableFuture<Frame> reply = pipe.begin(new Frame(Kind.PREPARE, run, 0, "", order));
      var _ =
          halt.thenAcceptAsync(why -> pipe.post(Frame.of(Kind.HALT, run, 0, why)), Threads.POOL);
      return Pipe.await(reply).body();
    } finally {
      at.dismiss(run);
    }
  }

  /** Lets go of all that ranks have kept for a later attempt. It does not wait. */
  public void forget() {
    long over = epoch.getAndIncrement();
    Child at = child;
    if (at != null) at.postSoon(Frame.of(Kind.FORGET, 0, over, ""));
  }

  /** Starts the process ahead of a round. */
  public void start() {
    var _ = child();
  }

  /** Has the engine compile its code on a made-up round, which gives way to a real one. */
  public void rehearse(boolean inTeams) {
    child().postSoon(Frame.of(Kind.REHEARSE, 0, inTeams ? 1 : 0, ""));
  }

  /** All that the present process has used, if there is one. */
  public OptionalLong cpuMillis() {
    Child at = child;
    return at == null ? OptionalLong.empty() : at.cpuMillis();
  }

  /** Why it leaves cores idle at this moment, if it does. */
  public Use idleFor() {
    Child at = child;
    return at == null ? Use.NO_WORK : at.idleFor();
  }

  public Condition condition() {
    Child at = child;
    return at == null ? Condition.IDLE : at.condition();
  }

  private Child child() {
    try {
      Disk.createFolder(launch.scratch);
      synchronized (this) {
        if (closed) throw new Aborted("the node is shutting down");
        Child at = child;
        if (at == null || !at.isAlive()) {
          at = Child.start(launch, tooSmall);
          LOG.info("the engine is process {}", at.pid());
          child = at;
          doubted = true;
        }
        return at;
      }
    } catch (IOException e) {
      throw new Unavailable("its engine cannot start: " + e, e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    Child at = child;
    if (at != null) at.kill();
  }
}
