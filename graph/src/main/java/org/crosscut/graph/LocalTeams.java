package org.crosscut.graph;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Teams whose ranks are threads of this process. */
public final class LocalTeams {
  private LocalTeams() {}

  /** Runs the program on each rank and returns the results by rank, or throws the first failure. */
  public static <T> List<T> run(int size, Function<Team, T> program) {
    Phaser barrier = new Phaser(size);
    byte[][][] posted = new byte[size][][];
    List<T> results = new ArrayList<>(Collections.nCopies(size, null));
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    List<Thread> threads = new ArrayList<>();
    for (int rank = 0; rank < size; rank++) {
      Member member = new Member(rank, size, barrier, posted);
      Runnable body =
          () -> {
            try {
              results.set(member.rank, program.apply(member));
            } catch (RuntimeException | Error e) {
              failure.compareAndSet(null, e);
            } finally {
              // A rank that has left can meet no further exchange; the others must not wait for it.
              barrier.forceTermination();
            }
          };
      threads.add(Thread.ofPlatform().daemon().name("rank-" + rank).start(body));
    }
    joinAll(threads);
    if (failure.get() instanceof RuntimeException e) {
      throw e;
    }
    if (failure.get() instanceof Error e) {
      throw e;
    }
    return results;
  }

  private static void joinAll(List<Thread> threads) {
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      threads.forEach(Thread::interrupt);
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Member(int rank, int size, Phaser barrier, byte[][][] posted) implements Team {
    @Override
    public byte[][] exchange(byte[][] toEachRank) {
      posted[rank] = toEachRank;
      meet();
      byte[][] received = new byte[size][];
      for (int from = 0; from < size; from++) {
        received[from] = posted[from][rank];
      }
      meet();
      return received;
    }

    private void meet() {
      int phase = barrier.arrive();
      barrier.awaitAdvance(phase);
      // A terminated phaser sets the sign bit and keeps its phase: did this one still complete?
      if (phase < 0 || (barrier.getPhase() & Integer.MAX_VALUE) == phase) {
        throw new Aborted("another rank has stopped");
      }
    }
  }
}
