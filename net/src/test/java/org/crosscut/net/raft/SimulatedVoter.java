package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.crosscut.net.raft.Message.Failed;
import org.jspecify.annotations.Nullable;

/** A machine that runs the product's {@link Voter}, in one process after another. */
final class SimulatedVoter {
  private static final Duration HANG_IS_NOTICED = Duration.ofSeconds(5);

  /** For its next start. */
  LogConfig config;

  SimulatedDisk disk = new SimulatedDisk();
  Duration syncTime = Duration.ofMillis(2);
  boolean full;
  boolean scrapped;

  /** Whether calls get silence, and no refusal, while it is down. */
  boolean poweredOff;

  private final Simulation world;
  private @Nullable Process process;
  private long pausedUntilNanos;
  private long hungSinceNanos;
  private long hungUntilNanos;

  SimulatedVoter(LogConfig config, Simulation world) {
    this.config = config;
    this.world = world;
  }

  String name() {
    return config.self();
  }

  boolean isUp() {
    return process != null;
  }

  boolean isPaused() {
    return world.nanos() < pausedUntilNanos;
  }

  Optional<Process> process() {
    return Optional.ofNullable(process);
  }

  Optional<Replica> replica() {
    return process().flatMap(each -> each.voter.replica());
  }

  void start() {
    if (process != null || scrapped) return;
    poweredOff = false;
    pausedUntilNanos = 0;
    Process started = new Process();
    process = started;
    started.after(
        world.upTo(Duration.ofSeconds(1)),
        () -> {
          started.voter.start(started.storage.load());
          started.tick();
        });
  }

  /** Of the work under way, any part may have reached the disk. */
  void crash(boolean powerCut) {
    Process ended = process;
    if (ended == null) return;
    process = null;
    poweredOff = powerCut;
    ended.storage.tearsWrites = true;
    for (Host.Lane lane : ended.working) {
      if (world.random.nextBoolean()) ended.queue(lane).element().run();
    }
    // The mark is not synced, except at a site's only voter.
    if (powerCut && !disk.history().voters(config.voters()).isOnly(name()))
      disk.markIndex = world.random.nextLong(-1, disk.markIndex + 1);
    if (!powerCut)
      ended.unanswered.forEach(reply -> reply.accept(new Failed("the connection broke")));
  }

  void pause(Duration time) {
    pausedUntilNanos = world.nanos() + time.toNanos();
  }

  void hang(Duration time) {
    if (world.nanos() >= hungUntilNanos) hungSinceNanos = world.nanos();
    hungUntilNanos = world.nanos() + time.toNanos();
  }

  boolean hasLongHung() {
    return world.nanos() < hungUntilNanos
        && world.nanos() - hungSinceNanos > HANG_IS_NOTICED.toNanos();
  }

  /** One life of the voter, and its {@link Host}. */
  final class Process implements Host {
    private record Job<T>(Callable<T> work, Consumer<T> onDone, Consumer<Throwable> onFailure) {
      /** Does the work, and returns the turn that follows. */
      Runnable run() {
        try {
          T result = work.call();
          return () -> onDone.accept(result);
        } catch (IOException e) {
          return () -> onFailure.accept(e);
        } catch (Exception e) {
          throw new AssertionError(e);
        }
      }
    }

    /** Each process has its own origin of time, and some pass through the overflow. */
    private final long originNanos =
        world.random.nextBoolean()
            ? world.random.nextLong()
            : Long.MAX_VALUE - world.nanos() - 3_000_000_000L;

    private final Map<Lane, Deque<Job<?>>> lanes = new EnumMap<>(Lane.class);
    private final Set<Lane> working = EnumSet.noneOf(Lane.class);
    private final Set<Consumer<Message>> unanswered = new LinkedHashSet<>();
    final SimulatedStorage storage = new SimulatedStorage(SimulatedVoter.this, disk, world);
    final Voter voter = new Voter(config, this, storage, "");

    /** Takes a turn then, unless it has ended. After a pause its threads wake in any order. */
    void after(Duration wait, Runnable turn) {
      world.after(
          wait,
          () -> {
            if (process != this) return;
            if (isPaused()) {
              after(
                  Duration.ofNanos(pausedUntilNanos - world.nanos())
                      .plus(world.upTo(config.tick())),
                  turn);
            } else {
              turn.run();
              world.promises.afterTurnOf(SimulatedVoter.this);
            }
          });
    }

    void receive(String from, Message call, Consumer<Message> reply) {
      unanswered.add(reply);
      after(
          Duration.ZERO,
          () -> {
            Consumer<Message> judge =
                world.promises.onCall(world.voter(from), SimulatedVoter.this, call);
            Consumer<Message> once =
                answer -> {
                  if (!unanswered.remove(reply)) throw new AssertionError("answered twice");
                  reply.accept(answer);
                };
            voter.onCall(from, call, !full, judge.andThen(once));
          });
    }

    private void tick() {
      voter.tick();
      after(voter.tickPause(), this::tick);
    }

    @Override
    public long nanos() {
      return originNanos + world.nanos();
    }

    @Override
    public RandomGenerator random() {
      return world.random;
    }

    @Override
    public void call(String to, Message request, Duration timeout, Consumer<Message> onReply) {
      world.promises.onSent(SimulatedVoter.this, world.voter(to), request);
      AtomicBoolean over = new AtomicBoolean();
      Consumer<Message> once =
          reply -> {
            if (!over.getAndSet(true)) after(Duration.ZERO, () -> onReply.accept(reply));
          };
      world.after(timeout, () -> once.accept(new Failed("no answer")));
      world.carry(SimulatedVoter.this, world.voter(to), request, once);
    }

    @Override
    public <T> void work(
        Lane lane, Callable<T> work, Consumer<T> onDone, Consumer<Throwable> onFailure) {
      queue(lane).add(new Job<>(work, onDone, onFailure));
      if (queue(lane).size() == 1) begin(lane);
    }

    private void begin(Lane lane) {
      Duration time =
          lane == Lane.WRITES ? syncTime.plus(world.upTo(syncTime)).dividedBy(2) : world.delay();
      working.add(lane);
      after(time, () -> finish(lane));
    }

    private void finish(Lane lane) {
      if (lane == Lane.WRITES && world.nanos() < hungUntilNanos) {
        after(config.heartbeat(), () -> finish(lane));
        return;
      }
      Runnable turn = queue(lane).element().run();
      working.remove(lane);
      after(
          world.upTo(Duration.ofMillis(1)),
          () -> {
            queue(lane).remove();
            if (!queue(lane).isEmpty()) begin(lane);
            turn.run();
          });
    }

    private Deque<Job<?>> queue(Lane lane) {
      return lanes.computeIfAbsent(lane, _ -> new ArrayDeque<>());
    }
  }
}
