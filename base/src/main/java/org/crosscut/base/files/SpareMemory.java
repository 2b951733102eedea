package org.crosscut.base.files;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.crosscut.base.ThreadSupply;
import org.jspecify.annotations.Nullable;

/**
 * Lends {@link MemorySpill}s the memory that this process may have and its heap does not use.
 *
 * <p>The kernel's cache is the same memory, but it writes every page to the disk, makes writers
 * wait for that, and keeps nothing of a file that is read in passes and does not quite fit
 * (journal/spare-memory.md). When the heap grows, the newest loans are called in.
 */
public final class SpareMemory {
  /** How many processes on this machine lend at once, if each may have nearly all its memory. */
  public static final String LENDERS_PROPERTY = "crosscut.engines";

  static final int LOAN_BYTES = HugePages.BYTES;

  /** The rest is for a heap that grows faster than loans can be written out. */
  private static final double SHARE_OF_LIMIT = 5.0 / 6;

  private static final FreeMemory MACHINE = new FreeMemory(Path.of("/"));

  private static final String MOST_FREE = "MaxHeapFreeRatio";
  private static final Duration TICK = Duration.ofMillis(100);

  /** An idle loan spares the next borrower its page faults, so few are freed at a time. */
  private static final int FREED_A_TICK = 16;

  public static final SpareMemory OF_PROCESS = new SpareMemory(SpareMemory::besideHeap);

  /** Has one loan, and can be made to {@linkplain #giveBack give it back}. */
  interface Borrower {
    void repay();
  }

  record Loan(Arena arena, MemorySegment bytes) {}

  /** Loans are made only while one of these is open, and all are called in after the last. */
  public interface Lending extends AutoCloseable {
    @Override
    void close();
  }

  private final LongSupplier spareBytes;

  // Guarded by this.
  private final SequencedSet<Borrower> borrowers = new LinkedHashSet<>();
  private final Deque<Loan> idle = new ArrayDeque<>();
  private long mostLoans;
  private int lendings;
  private boolean isWatched;
  private boolean wasShort;

  SpareMemory(LongSupplier spareBytes) {
    this.spareBytes = spareBytes;
  }

  private static long besideHeap() {
    Runtime jvm = Runtime.getRuntime();
    long limit = jvm.maxMemory() / Math.max(1, Integer.getInteger(LENDERS_PROPERTY, 1));
    long allowed = (long) (SHARE_OF_LIMIT * limit) - jvm.totalMemory();
    return Math.min(allowed, OF_PROCESS.heldBytes() + MACHINE.spareBytes().orElse(allowed));
  }

  public synchronized Lending open() {
    if (!isWatched) {
      var _ =
          ThreadSupply.start(
              () -> Thread.ofPlatform().daemon().name("spare-memory").unstarted(this::watch));
      isWatched = true;
    }
    count(1);
    return () -> count(-1);
  }

  private synchronized void count(int change) {
    lendings += change;
    mostLoans = lendings == 0 ? 0 : Math.max(0, spareBytes.getAsLong() / LOAN_BYTES);
  }

  /**
   * For a moment when much of the heap has just died. If a loan was ever denied, this collects the
   * heap and shrinks it, which an engine's otherwise never does.
   */
  public void reclaimHeap() {
    synchronized (this) {
      if (!wasShort || lendings == 0) return;
      shrinkHeap();
    }
    count(0);
  }

  /** Collects the heap, and also shrinks it if the machine could not otherwise cache such files. */
  public synchronized void collectBeside(long fileBytes) {
    if (MACHINE.spareBytes().orElse(fileBytes) < fileBytes) shrinkHeap();
    else System.gc();
  }

  private static void shrinkHeap() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String usual = jvm.getVMOption(MOST_FREE).getValue();
    jvm.setVMOption(MOST_FREE, jvm.getVMOption("MinHeapFreeRatio").getValue());
    System.gc();
    jvm.setVMOption(MOST_FREE, usual);
  }

  /** Null if there is no room. The bytes may be an earlier borrower's. */
  @Nullable Loan take(Borrower borrower) {
    synchronized (this) {
      wasShort |= borrowers.size() >= mostLoans;
      if (borrowers.size() >= mostLoans) return null;
      borrowers.add(borrower);
      if (!idle.isEmpty()) return idle.pop();
    }
    @SuppressWarnings("MustBeClosedChecker") // The watcher closes it.
    Arena arena = Arena.ofShared();
    try {
      return new Loan(arena, HugePages.allocate(arena));
    } catch (OutOfMemoryError denied) {
      giveBack(borrower, null);
      return null;
    }
  }

  synchronized void giveBack(Borrower borrower, @Nullable Loan loan) {
    borrowers.remove(borrower);
    if (loan != null) idle.push(loan);
  }

  synchronized long heldBytes() {
    return (long) (borrowers.size() + idle.size()) * LOAN_BYTES;
  }

  private void watch() {
    do {
      LockSupport.parkNanos(TICK.toNanos());
      count(0);
      int freed = 0;
      for (Runnable step; (step = nextStep(freed++ < FREED_A_TICK)) != null; ) step.run();
    } while (goesOn());
  }

  private synchronized @Nullable Runnable nextStep(boolean freesAnyway) {
    boolean isOver = borrowers.size() + idle.size() > mostLoans;
    if (!idle.isEmpty() && (isOver || freesAnyway)) return idle.removeLast().arena::close;
    return isOver ? borrowers.getLast()::repay : null;
  }

  private synchronized boolean goesOn() {
    isWatched = lendings > 0 || heldBytes() > 0;
    return isWatched;
  }
}
