package org.crosscut.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Threads that give way to those that answer clients.
 *
 * <p>A low priority alone does not do that: a thread that wakes on a core where one is running may
 * wait for the next tick, several times in one request. So these take a longer time slice, which
 * since Linux 6.12 lets any other go first. Their priority is only a little lower, and leaves them
 * a quarter of a contested core. At the lowest, any busy process stops a round
 * (journal/latency.md). Elsewhere these are ordinary threads.
 *
 * <p>The priority is inherited and cannot be raised without privileges, so a background thread must
 * not start one that will serve clients.
 */
public final class Background {

  /** Linux's own slice is at most 3 ms. */
  private static final long SLICE_NANOS = 5_000_000;

  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final int SCHED_BATCH = 3;

  /** As node.options and engine.options give the compilers, and Java's lowest priority. */
  private static final int NICE = 5;

  private static final int NICE_BEHIND = 10;

  private static final long CALLING_THREAD = 0;
  private static final long NO_FLAGS = 0;

  // The layout of struct sched_attr, which begins with its own size.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;

  private static final @Nullable MethodHandle SET_ATTRIBUTES = findSetAttributes();

  private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();

  private static final ThreadLocal<Boolean> IS_BEHIND = ThreadLocal.withInitial(() -> false);

  private Background() {}

  /** Whether any such thread is computing or using a disk at this moment, rather than waiting. */
  public static boolean isAtWork() {
    return atWork() > 0;
  }

  /** How many are. */
  public static long atWork() {
    return THREADS.stream().filter(thread -> thread.getState() == Thread.State.RUNNABLE).count();
  }

  /** Some may have ended. */
  public static List<Thread> threads() {
    return List.copyOf(THREADS);
  }

  /** Starts a daemon thread in the background. */
  public static Thread start(String name, Runnable task) {
    Runnable passed = Halt.passOn(task);
    return ThreadSupply.start(() -> unstarted(name, passed));
  }

  /** Interrupts the threads, and waits for them even if the caller is interrupted. */
  public static void stop(List<Thread> threads) {
    threads.forEach(Thread::interrupt);
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        try {
          thread.join();
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** A daemon thread that will run in the background. */
  public static Thread unstarted(String name, Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .unstarted(() -> {
          enter();
          task.run();
        });
  }

  /** Moves the calling thread to the background for good. A system that refuses changes nothing. */
  static void enter() {
    THREADS.removeIf(thread -> !thread.isAlive());
    THREADS.add(Thread.currentThread());
    setNice(NICE);
  }

  /** Has the calling background thread give way to the others, for good. */
  static void fallBehind() {
    IS_BEHIND.set(true);
    setNice(NICE_BEHIND);
  }

  static boolean isBehind() {
    return IS_BEHIND.get();
  }

  private static void setNice(int nice) {
    if (SET_ATTRIBUTES == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, SLICE_OFFSET, SLICE_NANOS);
      attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
      var _ = (long) SET_ATTRIBUTES.invokeExact(CALLING_THREAD, attributes, NO_FLAGS);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr", e);
    }
  }

  /** Most C libraries have no function for {@code sched_setattr}, so it is called by number. */
  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findSetAttributes() {
    Long number = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (!"Linux".equals(System.getProperty("os.name"))
        || number == null
        || !Background.class.getModule().isNativeAccessEnabled()) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor signature =
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG);
    return linker
        .defaultLookup()
        .find("syscall")
        .map(
            address -> linker.downcallHandle(address, signature, Linker.Option.firstVariadicArg(1)))
        .map(call -> MethodHandles.insertArguments(call, 0, number))
        .orElse(null);
  }
}
