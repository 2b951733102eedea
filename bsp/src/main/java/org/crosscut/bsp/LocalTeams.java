package org.crosscut.bsp;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Thrown;
import org.jspecify.annotations.Nullable;

/** Teams whose ranks are threads of this process. */
public final class LocalTeams {
  /** A rank's last message to each other, known by its identity. */
  private static final Wires.Message LEFT = new Wires.Message(-1, new byte[0]);

  private static final AtomicLong TEAMS = new AtomicLong();

  private LocalTeams() {}

  /** Runs the program on each rank and returns the results by rank, or throws the first failure. */
  public static <T> List<T> run(int size, Function<? super SteppedTeam, T> program) {
    long id = TEAMS.incrementAndGet();
    List<BlockingQueue<Wires.Message>> queues =
        Stream.<BlockingQueue<Wires.Message>>generate(LinkedBlockingQueue::new)
            .limit((long) size * size)
            .toList();
    List<T> results = new ArrayList<>(Collections.nCopies(size, null));
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    List<Thread> threads = new ArrayList<>();
    for (int rank = 0; rank < size; rank++) {
      Member member = new Member(id, rank, size, queues);
      Runnable body =
          () -> {
            try {
              results.set(member.rank, program.apply(new SteppedTeam(member)));
            } catch (RuntimeException | Error e) {
              failure.compareAndSet(null, e);
            } finally {
              member.leave();
            }
          };
      threads.add(Thread.ofPlatform().daemon().name("rank-" + rank).start(body));
    }
    joinAll(threads);
    Thrown.rethrow(failure.get());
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

  /** {@code queues} are by sender and then by receiver. */
  private record Member(long id, int rank, int size, List<BlockingQueue<Wires.Message>> queues)
      implements Wires {
    @Override
    public void send(int other, Message message) {
      queues.get(rank * size + other).add(message);
    }

    @Override
    public Message receive(int other) {
      BlockingQueue<Wires.Message> queue = queues.get(other * size + rank);
      try {
        Message message = queue.take();
        if (message == LEFT) {
          queue.add(LEFT);
          throw new Aborted("another rank has stopped");
        }
        return message;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Aborted("interrupted", e);
      }
    }

    /** What was sent is still delivered, and a rank that waits for more aborts. */
    void leave() {
      for (int other = 0; other < size; other++) {
        send(other, LEFT);
      }
    }
  }
}
