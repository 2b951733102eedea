package org.crosscut.base;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets work that can be refused fail alone, before it fills the heap.
 *
 * <p>A full heap strikes whichever thread allocates next, so it ends the process. A node's class
 * loader therefore has the product's code ask here before it allocates. If too little would be
 * left, caches go first. Then work with a lesser {@link Claim} is ended, and only then does {@link
 * #bounded} work get {@link NoRoom}. Any other thread may be voting or saving, so it is never
 * refused: bounded work is ended to make room for it.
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
  private static final Queue<Demand> DEMANDS = new ConcurrentLinkedQueue<>();
  private static final AtomicBoolean RELIEVING = new AtomicBoolean();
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

  /** Each gives way to those after it. */
  public enum Claim {
    /** Work that can begin again at little cost. */
    TRIAL,
    /** Its caller would have to ask again. */
    READ,
    ROUND,
    /** What a voter does for the ranks of other nodes. */
    SERVICE
  }

  /** Work's stay in the room. It is over only once the work holds nothing. */
  public static final class Tenant implements AutoCloseable {
    private final BiConsumer<Tenant, NoRoom> onEviction;
    private final CompletableFuture<Void> left = new CompletableFuture<>();
    private volatile Claim claim;
    private volatile @Nullable NoRoom eviction;
    private volatile boolean large;

    private Tenant(Claim claim, BiConsumer<Tenant, NoRoom> onEviction) {
      this.claim = claim;
      this.onEviction = onEviction;
    }

    /** Runs a part of the work, as {@link #bounded} does. */
    public <T, E extends Exception> T run(Work<T, E> work) throws E {
      Tally outer = TALLY.get();
      TALLY.set(new Tally(this));
      try {
        return work.run();
      } finally {
        TALLY.set(outer);
      }
    }

    public void raise(Claim higher) {
      claim = higher;
    }

    public boolean leavesWithin(Duration time) {
      return left.thenApply(_ -> true)
          .completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS)
          .join();
    }

    /** Notes that it is about to hold much, and returns why it may not, if so. */
    private @Nullable NoRoom grow() {
      large = true;
      for (Demand demand : DEMANDS) {
        if (claim.compareTo(demand.claim) < 0) return demand.refusal;
      }
      return eviction;
    }

    private synchronized void evict(NoRoom refusal) {
      if (eviction != null) return;
      eviction = refusal;
      // The caller may hold any lock.
      Thread.startVirtualThread(() -> onEviction.accept(this, refusal));
    }

    @Override
    public void close() {
      TENANTS.remove(this);
      left.complete(null);
    }
  }

  /** While lesser work makes way for it, no other such work may take the room. */
  private record Demand(Claim claim, NoRoom refusal) {}

  private static final class Tally {
    final Tenant tenant;
    long unseenBytes;

    Tally(Tenant tenant) {
      this.tenant = tenant;
    }
  }

  private Room() {}

  /**
   * Runs a round's work, with the loops and background threads that it starts, within the heap.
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
    try (Tenant tenant = enter(Claim.ROUND, (_, cause) -> onEviction.accept(cause))) {
      return tenant.run(work);
    }
  }

  /** Begins a stay, for work with any claim. */
  public static Tenant enter(Claim claim, BiConsumer<Tenant, NoRoom> onEviction) {
    Tenant tenant = new Tenant(claim, onEviction);
    TENANTS.add(tenant);
    return tenant;
  }

  /** The task, bounded on any thread if the calling one is. */
  public static Runnable passOn(Runnable task) {
    Tally tally = TALLY.get();
    if (tally == null) return task;
    return () ->
        tally.tenant.run(() -> {
          task.run();
          return true;
        });
  }

  /**
   * Comes before bounded work takes hold of something large that it did not make, or waits for it.
   *
   * @throws NoRoom if the work must make way
   */
  public static void share() {
    Tally tally = TALLY.get();
    NoRoom refusal = tally == null ? null : tally.tenant.grow();
    if (refusal != null) throw refusal;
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
    NoRoom eviction = tally == null ? null : tally.tenant.grow();
    if (eviction == null && HEAP.tryPromise(bytes)) return;
    if (tally == null) {
      if (TENANTS.isEmpty()) dropCaches();
      else evictFor(bytes);
    } else {
      NoRoom refusal =
          eviction != null ? eviction : beforeLesser(tally.tenant.claim, () -> take(bytes));
      if (refusal == null) return;
      if (!isInitializing()) throw refusal;
    }
    HEAP.promise(bytes);
  }

  private static @Nullable NoRoom take(long bytes) {
    // One at a time, so that two threads are not given the same room.
    synchronized (TENANTS) {
      NoRoom refusal = shortfall(bytes);
      if (refusal == null) HEAP.promise(bytes);
      return refusal;
    }
  }

  /** Looks for room, and if there is none looks again once work with a lesser claim has left. */
  private static @Nullable NoRoom beforeLesser(Claim claim, Supplier<@Nullable NoRoom> look) {
    // What leaves in the middle of the look may still have been counted.
    boolean hadLesser = !lesserThan(claim).isEmpty();
    NoRoom refusal = look.get();
    if (refusal == null || (!hadLesser && lesserThan(claim).isEmpty())) return refusal;
    Demand demand = new Demand(claim, refusal);
    DEMANDS.add(demand);
    try {
      List<Tenant> lesser = lesserThan(claim);
      lesser.forEach(tenant -> tenant.evict(refusal));
      awaitLeaving(lesser);
      return look.get();
    } finally {
      DEMANDS.remove(demand);
    }
  }

  private static List<Tenant> lesserThan(Claim claim) {
    return TENANTS.stream()
        .filter(other -> other.large && other.claim.compareTo(claim) < 0)
        .toList();
  }

  /**
   * For a thread that is not bounded, which waits only if it must. Returns whether it may go on.
   */
  private static boolean evictFor(long bytes) {
    if (lesserThan(Claim.ROUND).isEmpty() || !HEAP.canHold(bytes)) return relieve(bytes);
    if (RELIEVING.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> {
        try {
          relieve(0);
        } finally {
          RELIEVING.set(false);
        }
      });
    }
    return true;
  }

  /** Returns whether there is room without ending a round's work. */
  private static boolean relieve(long bytes) {
    NoRoom refusal = beforeLesser(Claim.ROUND, () -> shortfall(bytes));
    if (refusal == null) return true;
    List<Tenant> tenants = List.copyOf(TENANTS);
    tenants.forEach(tenant -> tenant.evict(refusal));
    if (!HEAP.canHold(bytes)) awaitLeaving(tenants);
    return false;
  }

  private static void awaitLeaving(List<Tenant> tenants) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    tenants.forEach(t -> t.leavesWithin(Duration.ofNanos(deadlineNanos - System.nanoTime())));
  }

  private static @Nullable NoRoom shortfall(long bytes) {
    synchronized (TENANTS) {
      if (HEAP.hasAmple(bytes)) return null;
      dropCaches();
      long lackingBytes = HEAP.lackingAfterCollection(bytes);
      if (lackingBytes <= 0) return null;
      long sharers = TENANTS.stream().filter(t -> t.large && t.claim == Claim.ROUND).count();
      return new NoRoom(TOO_SMALL, lackingBytes, (int) Math.max(1, sharers));
    }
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
