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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets work that can be refused fail alone, before it fills a node's heap.
 *
 * <p>A full heap strikes whichever thread allocates next, so it ends the process. Code whose memory
 * follows the size of a clustering or a message therefore asks here first, by {@link #make}. If too
 * little would be left, caches go first. Then work with a lesser {@link Claim} is ended, and only
 * then does a tenant's work get {@link NoRoom}. Any other thread may be voting or saving, so it is
 * never refused: reads are ended to make room for it.
 */
public final class Room {
  /** Less than this fits in the part of the heap that is kept free. */
  private static final long SMALL_BYTES = 256 << 10;

  /** For work that has been ended to let go of its memory. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Occupancy HEAP = new Occupancy();
  private static final ThreadLocal<@Nullable Tenant> OWN = new ThreadLocal<>();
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
    /** What a node does for a round. */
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
      Tenant outer = OWN.get();
      OWN.set(this);
      try {
        return work.run();
      } finally {
        OWN.set(outer);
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

  private Room() {}

  /**
   * Runs a node's part of a round.
   *
   * @throws NoRoom if it does not fit
   */
  public static <T, E extends Exception> T bounded(Work<T, E> work) throws E {
    try (Tenant tenant = enter(Claim.SERVICE, (_, _) -> {})) {
      return tenant.run(work);
    }
  }

  /** Begins a stay, for work with any claim. */
  public static Tenant enter(Claim claim, BiConsumer<Tenant, NoRoom> onEviction) {
    Tenant tenant = new Tenant(claim, onEviction);
    TENANTS.add(tenant);
    return tenant;
  }

  /**
   * Comes before bounded work takes hold of something large that it did not make, or waits for it.
   *
   * @throws NoRoom if the work must make way
   */
  public static void share() {
    Tenant tenant = OWN.get();
    NoRoom refusal = tenant == null ? null : tenant.grow();
    if (refusal != null) throw refusal;
  }

  /** Drops the cache whenever the heap is short. This does not keep it alive. */
  public static void lend(Cache cache) {
    CACHES.add(cache);
  }

  /** Refuses work at once if it is sure to need more than the whole room. */
  public static void foresee(long bytes, Supplier<String> reason) {
    if (bytes > Occupancy.LIMIT_BYTES) {
      throw new NoRoom(reason.get(), bytes - Occupancy.LIMIT_BYTES);
    }
  }

  /** Runs what allocates about so many bytes, once there is room for them. */
  public static <T, E extends Exception> T make(long bytes, Work<T, E> allocation) throws E {
    if (bytes < SMALL_BYTES) return allocation.run();
    long footprint = Occupancy.footprint(bytes);
    promise(footprint);
    try {
      return allocation.run();
    } finally {
      HEAP.promise(-footprint);
    }
  }

  /**
   * For work that has come to hold so many bytes more, bit by bit. It is refused as by {@link
   * #make}.
   */
  public static void require(long bytes) {
    var _ = make(bytes, () -> true);
  }

  /** The reason of a {@link NoRoom}. */
  public static String tooSmall(long heapBytes) {
    return "a heap of " + (heapBytes >> 20) + " MiB is too small";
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

  private static void promise(long bytes) {
    Tenant tenant = OWN.get();
    NoRoom eviction = tenant == null ? null : tenant.grow();
    if (eviction == null && HEAP.tryPromise(bytes)) return;
    if (tenant == null) {
      if (TENANTS.isEmpty()) dropCaches();
      else evictFor(bytes);
      HEAP.promise(bytes);
    } else {
      NoRoom refusal = eviction != null ? eviction : beforeLesser(tenant.claim, () -> take(bytes));
      if (refusal != null) throw refusal;
    }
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
    if (lesserThan(Claim.SERVICE).isEmpty() || !HEAP.canHold(bytes)) return relieve(bytes);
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

  /** Ends reads if room is short, and returns whether there is enough then. */
  private static boolean relieve(long bytes) {
    return beforeLesser(Claim.SERVICE, () -> shortfall(bytes)) == null;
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
      return lackingBytes <= 0 ? null : new NoRoom(tooSmall(Occupancy.HEAP_BYTES), lackingBytes);
    }
  }

  private static void dropCaches() {
    List.copyOf(CACHES).forEach(Cache::drop);
  }
}
