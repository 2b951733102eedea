package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.net.socket.Threads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArrivalsTest {
  private final Map<String, CompletableFuture<byte[]>> mail = new ConcurrentHashMap<>();
  private final Arrivals.Desk desk = new Arrivals.Desk(key -> message(key).join());
  private final AtomicInteger mostCalls = new AtomicInteger();
  private final Random random = new Random(1);

  private CompletableFuture<byte[]> message(String key) {
    return mail.computeIfAbsent(key, _ -> new CompletableFuture<>());
  }

  /** Its calls overtake each other. */
  private Arrivals rank(int seat) {
    AtomicInteger open = new AtomicInteger();
    return new Arrivals(
        seat,
        question -> {
          mostCalls.accumulateAndGet(open.incrementAndGet(), Math::max);
          var late =
              CompletableFuture.delayedExecutor(
                  random.nextInt(500), TimeUnit.MICROSECONDS, Threads.POOL);
          return CompletableFuture.supplyAsync(() -> desk.apply(question), late)
              .whenComplete((_, _) -> open.decrementAndGet());
        });
  }

  @Test
  void ranksGetEachMessageAsItComesOnAtMostTwoCallsEach() {
    List<Arrivals> ranks = IntStream.range(0, 4).mapToObj(this::rank).toList();
    List<String> keys = new ArrayList<>(IntStream.range(0, 300).mapToObj(n -> "0 t" + n).toList());
    CompletableFuture<byte[]> never = ranks.getFirst().await("1 never");
    keys.subList(0, 100)
        .forEach(key ->
            ranks.forEach(rank -> {
              var _ = rank.await(key);
            }));
    Collections.shuffle(keys, random);
    for (String key : keys) {
      if (random.nextBoolean()) message(key).complete(key.getBytes(UTF_8));
      List<CompletableFuture<byte[]>> waits = ranks.stream().map(rank -> rank.await(key)).toList();
      message(key).complete(key.getBytes(UTF_8));
      waits.forEach(wait -> assertEquals(key, new String(wait.join(), UTF_8)));
    }
    assertFalse(never.isDone());
    assertEquals(2, mostCalls.get());
  }

  @Test
  void theEndOfTheAttemptEndsEveryWait() {
    Arrivals rank = rank(0);
    List<CompletableFuture<byte[]>> waits = List.of(rank.await("0 a"), rank.await("0 b"));
    List.of("0 a", "0 b").forEach(key -> message(key).completeExceptionally(new Aborted("over")));
    for (CompletableFuture<byte[]> wait : waits) {
      assertTrue(assertThrows(CompletionException.class, wait::join).getCause() instanceof Aborted);
    }
  }
}
