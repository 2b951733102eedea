package org.crosscut.base;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loops over this machine's cores.
 *
 * <p>Chunks are cut by the caller's grain alone and reductions add them in order, so no result
 * depends on the number of threads or their timing. Loops may nest. A loop whose calling thread is
 * interrupted, or whose work is {@linkplain Halt halted}, throws {@link Aborted}. Bodies must not
 * wait on a {@code Team}.
 *
 * <p>The system property {@code crosscut.threads} overrides the number of threads. By default there
 * is one a core, which is fastest. Fewer keep pauses short for clients where several nodes share a
 * machine (journal/latency.md).
 */
public final class Parallel {
  private static final int THREADS =
      Math.max(
          1, Integer.getInteger("crosscut.threads", Runtime.getRuntime().availableProcessors()));
  private static final int MOST_WAITING = 12;
  private static final ForkJoinPool POOL =
      new ForkJoinPool(THREADS, pool -> newThread(pool, false), null, false);
  private static final ForkJoinPool POOL_BEHIND =
      new ForkJoinPool(THREADS, pool -> newThread(pool, true), null, false);
  private static final ThreadLocal<@Nullable Integer> MOST = new InheritableThreadLocal<>();

  /** Works on the indices from {@code from}, inclusive, to {@code to}, exclusive. */
  @FunctionalInterface
  public interface Range {
    void run(int from, int to);
  }

  /** Makes something of a range. */
  @FunctionalInterface
  public interface RangeMap<T> {
    T run(int from, int to);
  }

  /** A range's share of one sum. */
  @FunctionalInterface
  public interface RangeSum {
    double run(int from, int to);
  }

  /** Adds a range's share of several sums to a zeroed array. */
  @FunctionalInterface
  public interface RangeSums {
    void run(int from, int to, double[] into);
  }

  private Parallel() {}

  /** A round fills every core, and must give way to the threads that answer clients. */
  private static ForkJoinWorkerThread newThread(ForkJoinPool pool, boolean isBehind) {
    ForkJoinWorkerThread thread =
        new ForkJoinWorkerThread(pool) {
          @Override
          protected void onStart() {
            Background.enter();
            if (isBehind) Background.fallBehind();
          }
        };
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  public static int threads() {
    return THREADS;
  }

  /** Runs the body so that its loops, and those of threads that it starts, get no helpers. */
  public static void alone(Runnable body) {
    withAtMost(1, body);
  }

  /** Likewise, but each of those loops may have so many threads. */
  public static void withAtMost(int threads, Runnable body) {
    Integer outer = MOST.get();
    MOST.set(Math.clamp(threads, 1, most()));
    try {
      body.run();
    } finally {
      MOST.set(outer);
    }
  }

  /**
   * Runs the body on threads that get a third as much of a contested core as those of other loops.
   * It is for work that nobody waits for yet.
   */
  public static <T> T behind(Supplier<T> body) {
    Aside<T> work =
        new Aside<>(
            "behind",
            () -> {
              Background.fallBehind();
              return body.get();
            });
    try {
      return work.await();
    } finally {
      work.stop();
    }
  }

  private static int most() {
    return Objects.requireNonNullElse(MOST.get(), THREADS);
  }

  /** Runs tasks 0 to {@code tasks - 1} and returns when all have ended. */
  public static void forEach(int tasks, IntConsumer task) {
    forEach(tasks, 0, task);
  }

  private static void forEach(int tasks, int furtherThreads, IntConsumer task) {
    Loop loop = new Loop(tasks, task);
    int threads = most();
    ForkJoinPool pool = Background.isBehind() ? POOL_BEHIND : POOL;
    Runnable help =
        () -> {
          MOST.set(threads);
          loop.run();
        };
    for (int helper = Math.min(threads, tasks) - 1; helper > 0; helper--) {
      if (!ThreadSupply.attempt(() -> pool.execute(Halt.passOn(help)))) break;
    }
    for (int helper = Math.min(furtherThreads, tasks - threads); helper > 0; helper--) {
      if (!ThreadSupply.attempt(Background.unstarted("waiting", Halt.passOn(loop))::start)) break;
    }
    loop.run();
    loop.finish();
  }

  /**
   * As {@link #map}, for tasks that each hold their part of something too large for the heap. Only
   * three of them run at once, or an eighth, however many threads there are.
   */
  public static <T> List<T> mapFewAtOnce(int tasks, IntFunction<T> task) {
    int inTurn = Math.clamp(Math.ceilDiv(tasks, 3), 1, 8);
    return mapRanges(tasks, inTurn, (from, to) -> IntStream.range(from, to).mapToObj(task).toList())
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** As {@link #map}, on a few more threads, for tasks that wait for a disk or another process. */
  public static <T> List<T> mapWithWaits(int tasks, IntFunction<T> task) {
    List<T> results = new ArrayList<>(Collections.nCopies(tasks, null));
    int further =
        most() == THREADS && !Background.isBehind() && !Objects.equals(MOST.get(), 1)
            ? Math.clamp(MOST_WAITING - THREADS, 0, THREADS)
            : 0;
    forEach(tasks, further, index -> results.set(index, task.apply(index)));
    return results;
  }

  /** The tasks' results, in order. */
  public static <T> List<T> map(int tasks, IntFunction<T> task) {
    List<T> results = new ArrayList<>(Collections.nCopies(tasks, null));
    forEach(tasks, index -> results.set(index, task.apply(index)));
    return results;
  }

  /** Covers [0, n) with chunks of {@code grain} indices; {@code from / grain} numbers a chunk. */
  public static void forRange(int n, int grain, Range body) {
    forEach(
        Math.ceilDiv(n, grain),
        chunk -> body.run(chunk * grain, (int) Math.min(n, (chunk + 1L) * grain)));
  }

  /** What each chunk of {@link #forRange} gives, in order. */
  public static <T> List<T> mapRanges(int n, int grain, RangeMap<T> body) {
    List<T> results = new ArrayList<>(Collections.nCopies(Math.ceilDiv(n, grain), null));
    forRange(n, grain, (from, to) -> results.set(from / grain, body.run(from, to)));
    return results;
  }

  public static double sum(int n, int grain, RangeSum body) {
    return sums(n, grain, 1, (from, to, into) -> into[0] = body.run(from, to))[0];
  }

  /** Holds one array of {@code width} numbers for each chunk, so a wide sum wants a large grain. */
  public static double[] sums(int n, int grain, int width, RangeSums body) {
    List<double[]> shares =
        mapRanges(
            n,
            grain,
            (from, to) -> {
              double[] share = new double[width];
              body.run(from, to, share);
              return share;
            });
    double[] total = new double[width];
    for (double[] share : shares) {
      for (int i = 0; i < width; i++) {
        total[i] += share[i];
      }
    }
    return total;
  }

  /** The caller works too and waits for tasks, not helpers, so a busy pool cannot deadlock it. */
  private static final class Loop implements Runnable {
    private final int tasks;
    private final Thread caller = Thread.currentThread();
    private final AtomicInteger next = new AtomicInteger();
    private final CountDownLatch unfinished;
    private IntConsumer task;
    private volatile @Nullable Throwable failure;

    Loop(int tasks, IntConsumer task) {
      this.tasks = tasks;
      this.task = task;
      this.unfinished = new CountDownLatch(tasks);
    }

    @Override
    public void run() {
      for (int index = next.getAndIncrement(); index < tasks; index = next.getAndIncrement()) {
        try {
          if (failure == null) {
            if (caller.isInterrupted()) {
              throw new Aborted("interrupted");
            }
            Halt.check();
            task.accept(index);
          }
        } catch (RuntimeException | Error e) {
          failure = e;
        } finally {
          unfinished.countDown();
        }
      }
    }

    void finish() {
      // Tasks still write to the caller's arrays, so even an interrupted caller waits for them.
      boolean interrupted = false;
      while (unfinished.getCount() > 0) {
        try {
          unfinished.await();
        } catch (InterruptedException e) {
          interrupted = true;
          failure = new Aborted("interrupted", e);
        }
      }
      // A helper that is late must not keep the caller's arrays alive.
      task = _ -> {};
      if (interrupted) {
        caller.interrupt();
      }
      Thrown.rethrow(failure);
    }
  }
}
