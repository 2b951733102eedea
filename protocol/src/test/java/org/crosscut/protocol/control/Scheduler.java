package org.crosscut.protocol.control;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Simulated time and chance. Everything that happens in a simulation follows from its seed. */
final class Scheduler {
  private record Task(long atMillis, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::order));
  private final SplittableRandom random;
  private long nowMillis;
  private long scheduled;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  long now() {
    return nowMillis;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  void after(long delayMillis, Runnable action) {
    tasks.add(new Task(nowMillis + delayMillis, scheduled++, action));
  }

  void every(long periodMillis, Runnable action) {
    after(
        periodMillis,
        () -> {
          action.run();
          every(periodMillis, action);
        });
  }

  void runFor(long millis) {
    long end = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().atMillis <= end) {
      Task task = tasks.remove();
      nowMillis = task.atMillis;
      task.action.run();
    }
    nowMillis = end;
  }
}
