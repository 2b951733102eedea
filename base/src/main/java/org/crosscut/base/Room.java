package org.crosscut.base;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets work that can be refused fail alone, before it fills the heap.
 *
 * <p>A full heap strikes whichever thread allocates next, so it ends the process. A node's class
 * loader therefore has the product's code ask here before it allocates. If too little would be
 * left, caches go first. Then {@link #bounded} work gets {@link NoRoom}. Any other thread may be
 * voting or saving, so it is never refused: bounded work is ended to make room for it.
 */
public final class Room {
  /**
   * An array of this size is admitted by itself. A thread also looks whenever it has made as much.
   */
  private static final long STEP_BYTES = 256 << 10;

  /** For work that has been ended to let go of its memory. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final String TOO_SMALL =
      "a heap of " + (Occupancy.HEAP_BYTES >> 20) + " MiB is too small";

  private static final Occupancy HEAP = new Occupancy();
  private static final ThreadLocal<@Nullable Tally> TALLY = new ThreadLocal<>();
  private static final Set<Tenant> TENANTS = ConcurrentHashMap.newKeySet();
  private static final Set<Cache> CACHES =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** What can be made again. */
  public interface Cache {
    /** Must not wait, or allocate much. */
    void drop();
  }

  /** What {@link #bounded} runs. */
  @FunctionalInterface
  public interface Work<T, E extends Exception> {
    T run() throws E;
  }

  private static final class Tenant {
    final Consumer<NoRoom> onEviction;
    final CompletableFuture<Void> left = new CompletableFuture<>();
    volatile @Nullable NoRoom eviction;
    volatile boolean large;

    Tenant(Consumer<NoRoom> onEviction) {
      this.onEviction = onEviction;
    }
  }

  private static final class Tally {
    final Tenant tenant;
    long unseenBytes;

    Tally(Tenant tenant) {
      this.tenant = tenant;
    }
  }

  private Room() {}

  /**
   * Runs work, with the loops and background threads that it starts, within the heap.
   *
   * @throws NoRoom if it does not fit
   */
  public static <T, E extends Exception> T bounded(Work<T, E> work) throws E {
    return bounded(work, _ -> {});
  }

  /**
   * The same, for work that may be waiting when it must leave. The listener runs on a new thread.
   */
  public static <T, E extends Exception> T bounded(Work<T, E> work, Consumer<NoRoom> onEviction)
      throws E {
    Tenant tenant = new Tenant(onEviction);
    TENANTS.add(tenant);
    try {
      return within(tenant, work);
    } finally {
      TENANTS.remove(tenant);
      tenant.left.complete(null);
    }
  }

  /** The task, bounded on any thread if the calling one is. */
  public static Runnable passOn(Runnable task) {
    Tally tally = TALLY.get();
    if (tally == null) return task;
    return () ->
        within(
            tally.tenant,
            () -> {
              task.run();
              return true;
            });
  }

  private static <T, E extends Exception> T within(Tenant tenant, Work<T, E> work) throws E {
    Tally outer = TALLY.get();
    TALLY.set(new Tally(tenant));
    try {
      return work.run();
    } finally {
      TALLY.set(outer);
    }
  }

  /** Drops the cache whenever the heap is short. This does not keep it alive. */
  public static void lend(Cache cache) {
    CACHES.add(cache);
  }

  /** Refuses bounded work at once if it is sure to need more than the whole room. */
  public static void foresee(long bytes, Supplier<String> reason) {
    if (bytes > Occupancy.LIMIT_BYTES && TALLY.get() != null) {
      throw new NoRoom(reason.get(), bytes - Occupancy.LIMIT_BYTES, 1);
    }
  }

  /** Comes before an array. */
  public static void admit(long bytes) {
    if (bytes >= STEP_BYTES) {
      promise(Occupancy.footprint(bytes));
    } else {
      Tally tally = TALLY.get();
      if (tally != null) tally.unseenBytes += bytes;
    }
  }

  /** Comes after it. */
  public static void made(Object array, long bytes) {
    if (bytes >= STEP_BYTES) HEAP.made(array, bytes);
  }

  /**
   * Counts a small object. Only for code that shares no state with threads that are not bounded.
   */
  public static void count(long bytes) {
    Tally tally = TALLY.get();
    if (tally != null && (tally.unseenBytes += bytes) >= STEP_BYTES) {
      tally.unseenBytes = 0;
      promise(0);
    }
  }

  /**
   * Whether an array fits, if need be in place of bounded work. For a caller that can do without.
   */
  public static boolean clear(long bytes) {
    long footprint = Occupancy.footprint(bytes);
    return HEAP.hasAmple(footprint)
        || evictFor(footprint)
        || HEAP.canHoldAfterCollection(footprint);
  }

  /** Ends bounded work if other threads' small objects have left too little beside it. */
  public static void check() {
    if (!HEAP.hasAmple(0) && !TENANTS.isEmpty()) evictFor(0);
  }

  private static void promise(long bytes) {
    Tally tally = TALLY.get();
    NoRoom eviction = tally == null ? null : tally.tenant.eviction;
    if (tally != null) tally.tenant.large = true;
    if (eviction == null && HEAP.tryPromise(bytes)) return;
    if (tally == null) {
      if (TENANTS.isEmpty()) dropCaches();
      else evictFor(bytes);
      HEAP.promise(bytes);
      return;
    }
    // One at a time, so that two threads are not given the same room.
    synchronized (TENANTS) {
      NoRoom refusal = eviction != null || HEAP.hasAmple(bytes) ? eviction : shortfall(bytes);
      if (refusal != null && !isInitializing()) throw refusal;
      HEAP.promise(bytes);
    }
  }

  /** Returns whether there is room without that. */
  private static boolean evictFor(long bytes) {
    List<Tenant> tenants;
    synchronized (TENANTS) {
      NoRoom refusal = HEAP.hasAmple(bytes) ? null : shortfall(bytes);
      if (refusal == null) return true;
      tenants = List.copyOf(TENANTS);
      for (Tenant tenant : tenants) {
        if (tenant.eviction != null) continue;
        tenant.eviction = refusal;
        // The caller may hold any lock.
        Thread.startVirtualThread(() -> tenant.onEviction.accept(refusal));
      }
    }
    if (!HEAP.canHold(bytes)) {
      CompletableFuture.allOf(tenants.stream().map(t -> t.left).toArray(CompletableFuture[]::new))
          .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return false;
  }

  private static @Nullable NoRoom shortfall(long bytes) {
    dropCaches();
    long lackingBytes = HEAP.lackingAfterCollection(bytes);
    if (lackingBytes <= 0) return null;
    long sharers = TENANTS.stream().filter(tenant -> tenant.large).count();
    return new NoRoom(TOO_SMALL, lackingBytes, (int) Math.max(1, sharers));
  }

  private static void dropCaches() {
    List.copyOf(CACHES).forEach(Cache::drop);
  }

  /** A class whose initializer throws can never be used again. */
  private static boolean isInitializing() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }
}
