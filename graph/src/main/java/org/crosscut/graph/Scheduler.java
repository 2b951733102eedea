package org.crosscut.graph;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells Linux which threads clients wait for; see sched_setattr(2). It needs no privileges, and
 * does nothing on other systems, on a machine with few cores, or where the kernel refuses.
 */
public final class Scheduler {
  /** With fewer, the compiler or a busy client could starve a round, or hold up a safepoint. */
  private static final int FEWEST_CORES = 8;

  /** Longer than one step of a request, and much shorter than the usual 3 ms. */
  private static final long SHORT_SLICE_NANOS = 500_000;

  private static final int CALLING_THREAD = 0;
  private static final int SCHED_IDLE = 5;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTE_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int SLICE_OFFSET = 24;

  /** The number of sched_setattr, which most C libraries do not wrap. The next is sched_getattr. */
  private static final @Nullable Long SET_ATTRIBUTES =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
          .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  private static final @Nullable MethodHandle SYSCALL = findSyscall();

  private Scheduler() {}

  /**
   * Gives this process's threads, and those that they start, a short time slice. From Linux 6.12,
   * such a thread preempts a longer slice when it wakes, even one in another scheduling group, to
   * which priorities do not reach. The compilers keep theirs.
   */
  public static void favourWakingThreads() {
    if (SYSCALL == null) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        int id = Integer.parseInt(String.valueOf(thread.getFileName()));
        String name = nameOf(thread);
        if (!name.contains("Compiler")) {
          change(id, attributes -> attributes.set(JAVA_LONG, SLICE_OFFSET, SHORT_SLICE_NANOS));
        }
      }
    } catch (IOException noProcFolder) {
      // Only latency suffers.
    }
  }

  /** Has the calling thread lose its core to any other that wakes. This cannot be undone. */
  static void runOnlyWhenIdle() {
    change(CALLING_THREAD, Scheduler::idle);
  }

  private static void idle(MemorySegment attributes) {
    attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_IDLE);
    attributes.set(JAVA_LONG, SLICE_OFFSET, 0);
  }

  private static String nameOf(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (NoSuchFileException ended) {
      return "";
    }
  }

  private static void change(long thread, Consumer<MemorySegment> edit) {
    if (SYSCALL == null || SET_ATTRIBUTES == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      long bytes = attributes.byteSize();
      if ((long) SYSCALL.invokeExact(SET_ATTRIBUTES + 1, thread, attributes, bytes, 0L) == 0) {
        edit.accept(attributes);
        var _ = (long) SYSCALL.invokeExact(SET_ATTRIBUTES.longValue(), thread, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the scheduler", e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findSyscall() {
    if (SET_ATTRIBUTES == null
        || Runtime.getRuntime().availableProcessors() < FEWEST_CORES
        || !Scheduler.class.getModule().isNativeAccessEnabled()) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor signature =
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
    return linker
        .defaultLookup()
        .find("syscall")
        .map(found -> linker.downcallHandle(found, signature, Linker.Option.firstVariadicArg(1)))
        .orElse(null);
  }
}
