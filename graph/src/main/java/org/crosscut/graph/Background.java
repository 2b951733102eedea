package org.crosscut.graph;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Threads that give way to those that answer clients.
 *
 * <p>A low priority is not enough: a thread that wakes on a core where one is running may wait for
 * the next tick, several times in one request. A thread in Linux's {@code SCHED_IDLE} class loses
 * its core at once. Elsewhere, and on a machine with few cores, these are ordinary threads.
 *
 * <p>The class is inherited and cannot be left without privileges, so a background thread must not
 * start one that will serve clients.
 */
public final class Background {
  /** With fewer, the compiler or a busy client could starve a round, or hold up a safepoint. */
  private static final int FEWEST_CORES = 8;

  private static final int SCHED_IDLE = 5;
  private static final int CALLING_THREAD = 0;
  private static final @Nullable MethodHandle SET_SCHEDULER = findSetScheduler();

  private Background() {}

  /** Starts a daemon thread in the background. */
  public static Thread start(String name, Runnable task) {
    Thread thread = unstarted(name, task);
    thread.start();
    return thread;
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
    if (SET_SCHEDULER == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      var _ = (int) SET_SCHEDULER.invokeExact(CALLING_THREAD, SCHED_IDLE, arena.allocate(JAVA_INT));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setscheduler", e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findSetScheduler() {
    if (!"Linux".equals(System.getProperty("os.name"))
        || Runtime.getRuntime().availableProcessors() < FEWEST_CORES
        || !Background.class.getModule().isNativeAccessEnabled()) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
    return linker
        .defaultLookup()
        .find("sched_setscheduler")
        .map(address -> linker.downcallHandle(address, signature))
        .orElse(null);
  }
}
