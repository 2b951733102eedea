package org.crosscut.net.socket;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  @Test
  void aTaskRunsOnceAThreadCanBeStarted()
      throws ExecutionException, InterruptedException, TimeoutException {
    AtomicInteger asked = new AtomicInteger();
    ThreadFactory scarce =
        task -> {
          if (asked.incrementAndGet() <= 3) throw new OutOfMemoryError("no native thread");
          return Thread.ofPlatform().daemon().unstarted(task);
        };
    try (Threads.Pool pool = new Threads.Pool(scarce)) {
      assertEquals(4, CompletableFuture.supplyAsync(asked::get, pool).get(1, TimeUnit.MINUTES));
    }
  }
}
