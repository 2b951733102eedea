package org.crosscut.net.raft;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.crosscut.base.Errors;
import org.crosscut.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Host} of a real voter: a lock for its turns, a thread for each lane, and the site's
 * calls. Waking a thread costs more than a small entry's work, so a thread that has nothing else to
 * do may stand in for a lane's.
 */
final class LiveHost implements Host {
  private static final Logger LOG = LoggerFactory.getLogger(LiveHost.class);

  private static final Runnable NOTHING = () -> {};

  private final Peers peers;
  private final RandomGenerator random = new SecureRandom();
  private final Map<Lane, ExecutorService> lanes = new EnumMap<>(Lane.class);
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  /** Calls are encoded and sent after their turn, which they would hold up. */
  private List<Runnable> afterTurn = new ArrayList<>();

  private Consumer<Throwable> onBrokenTurn = _ -> {};

  /** By lane, the work whose callback has yet to come. */
  private final int[] unfinished = new int[Lane.values().length];

  /** The lane that the thread of this turn offers to stand in for, and the work that it got. */
  private @Nullable Lane offered;

  private Runnable taken = NOTHING;
  private int standIns;
  private boolean finishing;

  /** Starts all its threads now, so that a voter never needs another. */
  LiveHost(String self, Peers peers) {
    this.peers = peers;
    for (Lane lane : Lane.values()) {
      String name = "log-" + lane.name().toLowerCase(Locale.ROOT) + "-" + self;
      ThreadPoolExecutor thread =
          new ThreadPoolExecutor(
              1,
              1,
              0,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              Thread.ofPlatform().daemon().name(name).factory(),
              new ThreadPoolExecutor.DiscardPolicy());
      thread.prestartCoreThread();
      lanes.put(lane, thread);
    }
  }

  /** Who is told, in a turn, that one has thrown and may have left anything half done. */
  void onBrokenTurn(Consumer<Throwable> listener) {
    turn(() -> onBrokenTurn = listener);
  }

  /** Lets the voter act. */
  void turn(Runnable action) {
    turn(null, action);
  }

  /** The same. If that gives the lane work while it is idle, this thread then does it. */
  void turn(@Nullable Lane lane, Runnable action) {
    List<Runnable> later;
    Runnable work;
    lock.lock();
    try {
      offered = lane;
      try {
        action.run();
      } catch (RuntimeException | Error e) {
        Errors.outlive(e);
        onBrokenTurn.accept(e);
      }
      later = afterTurn;
      afterTurn = new ArrayList<>();
      work = taken;
      taken = NOTHING;
      changed.signalAll();
    } finally {
      lock.unlock();
    }
    try {
      later.forEach(Runnable::run);
    } finally {
      work.run();
    }
  }

  /** Runs a task that never waits on this thread, but not within a turn. */
  void outsideTurn(Runnable task) {
    if (lock.isHeldByCurrentThread()) afterTurn.add(task);
    else task.run();
  }

  /** Looks at the voter between two turns. */
  <T> T ask(Supplier<T> question) {
    lock.lock();
    try {
      return question.get();
    } finally {
      lock.unlock();
    }
  }

  /** Waits for a turn after which this holds, and says whether one came. */
  boolean await(BooleanSupplier condition, Duration limit) throws InterruptedException {
    lock.lock();
    try {
      for (long leftNanos = limit.toNanos(); !condition.getAsBoolean(); ) {
        if (leftNanos <= 0) return false;
        leftNanos = changed.awaitNanos(leftNanos);
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void call(String voter, Message request, Duration timeout, Consumer<Message> onReply) {
    afterTurn.add(() -> {
      Thread caller = Thread.currentThread();
      var _ =
          send(voter, request, timeout)
              .thenApply(MessageFormat::decode)
              .exceptionally(LiveHost::asFailed)
              .thenAccept(reply -> {
                // A quick reply comes to the caller, who has more to do.
                boolean isFree = !Thread.currentThread().equals(caller);
                turn(isFree ? Lane.APPLIES : null, () -> onReply.accept(reply));
              });
    });
  }

  @Override
  public <T> void work(
      Lane lane, Callable<T> work, Consumer<T> onDone, Consumer<Throwable> onFailure) {
    boolean standsIn = lane == offered && unfinished[lane.ordinal()] == 0 && !finishing;
    Runnable job =
        () -> {
          Runnable callback = outcome(work, onDone, onFailure);
          turn(() -> {
            unfinished[lane.ordinal()]--;
            if (standsIn) standIns--;
            callback.run();
          });
        };
    if (standsIn) {
      taken = job;
      standIns++;
    } else {
      Objects.requireNonNull(lanes.get(lane)).execute(job);
    }
    unfinished[lane.ordinal()]++;
  }

  private static <T> Runnable outcome(
      Callable<T> work, Consumer<T> onDone, Consumer<Throwable> onFailure) {
    try {
      T result = work.call();
      return () -> onDone.accept(result);
    } catch (Exception | Error e) {
      Errors.outlive(e);
      return () -> onFailure.accept(e);
    }
  }

  /** Waits for the work that was begun. An interrupt would close the files that it is using. */
  void finish() {
    turn(() -> finishing = true);
    lanes.values().forEach(ExecutorService::shutdown);
    try {
      while (!await(() -> standIns == 0, Duration.ofMinutes(1)))
        LOG.warn("still waiting for the disk");
      for (ExecutorService lane : lanes.values()) {
        while (!lane.awaitTermination(1, TimeUnit.MINUTES)) LOG.warn("still waiting for the disk");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<byte[]> send(String voter, Message request, Duration timeout) {
    try {
      return peers.callDirectly(
          voter, MessageFormat.METHOD, MessageFormat.encode(request), timeout);
    } catch (RuntimeException | Error e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Message asFailed(Throwable failure) {
    Errors.outlive(failure);
    Throwable cause = Peers.causeOf(failure);
    return new Message.Failed(
        String.valueOf(cause.getMessage()), cause instanceof RpcException call && call.refused());
  }
}
