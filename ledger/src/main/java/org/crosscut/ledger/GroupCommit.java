package org.crosscut.ledger;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;

/**
 * Packs batches into log entries, with no timer and no thread of its own. A batch goes at once if
 * few entries are in flight. Otherwise it queues, and when an entry completes, the thread at the
 * head of the queue appends for all that fit. So entries grow exactly when the log falls behind.
 */
final class GroupCommit {
  static final int MAX_ENTRIES_IN_FLIGHT = 4;

  /** Under the log's limit for an entry. A batch that its names make larger goes alone. */
  private static final int MAX_GROUP_BYTES = 4_100_000;

  /** For a batch's turn and its entry together. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final String RETRY = "; send the batch again with the same key";

  private static final class Waiter {
    final byte[] batch;
    final CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    boolean taken;

    Waiter(byte[] batch) {
      this.batch = batch;
    }
  }

  private final Function<byte[], CompletableFuture<byte[]>> append;
  private final Supplier<Stamp> clock;
  private final ArrayDeque<Waiter> queue = new ArrayDeque<>();
  private int entriesInFlight;

  GroupCommit(Function<byte[], CompletableFuture<byte[]>> append, Supplier<Stamp> clock) {
    this.append = append;
    this.clock = clock;
  }

  /** Returns once the batch has been applied. After {@link Unavailable} it still may be. */
  Verdict commit(byte[] encodedBatch) {
    Waiter waiter = new Waiter(encodedBatch);
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    try {
      List<Waiter> group = awaitTurn(waiter, deadline);
      if (!group.isEmpty()) {
        send(group);
      }
      return waiter.verdict.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new Unavailable("the log did not answer" + RETRY);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("this node is stopping" + RETRY);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  /** The group that this thread must send, or none if another thread has taken its batch. */
  private synchronized List<Waiter> awaitTurn(Waiter waiter, long deadline)
      throws InterruptedException {
    queue.add(waiter);
    try {
      while (!waiter.taken
          && (queue.peek() != waiter || entriesInFlight == MAX_ENTRIES_IN_FLIGHT)) {
        long leftNanos = deadline - System.nanoTime();
        if (leftNanos <= 0) {
          throw new Unavailable("the log is not keeping up" + RETRY);
        }
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      }
      return waiter.taken ? List.of() : takeGroup();
    } finally {
      if (!waiter.taken) {
        queue.remove(waiter);
        notifyAll();
      }
    }
  }

  private List<Waiter> takeGroup() {
    List<Waiter> group = new ArrayList<>();
    int bytes = 0;
    while (!queue.isEmpty()
        && (group.isEmpty() || bytes + queue.element().batch.length <= MAX_GROUP_BYTES)) {
      group.add(queue.remove());
      group.getLast().taken = true;
      bytes += group.getLast().batch.length;
    }
    entriesInFlight++;
    notifyAll();
    return group;
  }

  /** The entry stays in flight until the log answers, even if its batches have stopped waiting. */
  private void send(List<Waiter> group) {
    var _ =
        CompletableFuture.completedFuture(group.stream().map(each -> each.batch).toList())
            .thenCompose(batches -> append.apply(Entry.encode(clock.get(), batches)))
            .thenAccept(reply -> {
              ByteReader verdicts = new ByteReader(reply);
              group.forEach(each -> each.verdict.complete(Verdict.read(verdicts)));
            })
            .whenComplete((_, failure) -> {
              if (failure != null)
                group.forEach(each -> each.verdict.completeExceptionally(failure));
              finishEntry();
            });
  }

  private synchronized void finishEntry() {
    entriesInFlight--;
    notifyAll();
  }
}
