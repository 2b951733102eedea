package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GrantsTest {
  private static final int SITES = 5;
  private static final long ROOM = 1_000_000;

  @Test
  void sitesThatAllSendAtOnceStayWithinTheRoom() {
    for (int seed = 0; seed < 500; seed++) {
      assertTrue(run(seed, 3 * ROOM) <= ROOM, "seed " + seed);
    }
  }

  @Test
  void whateverFitsLeavesThoughOthersWereGivenItsRoomFirst() {
    for (int seed = 0; seed < 500; seed++) {
      assertEquals(ROOM - 100, run(seed, ROOM - 100), "seed " + seed);
    }
  }

  @Test
  void whileNotAllFitsTheFirstBanksGoFirst() {
    Grants grants = new Grants(3);
    Grants.Need large = new Grants.Need(0, 600_000, OptionalLong.of(0));
    grants.deal(ROOM, List.of(large, large, large));
    assertTrue(grants.allowance(0) > 600_000);
    assertEquals(0, grants.allowance(2));
  }

  /** The sites queue so much in a few bursts, and all news is late. Returns what they sent. */
  private static long run(int seed, long bytes) {
    SplittableRandom random = new SplittableRandom(seed);
    Grants grants = new Grants(SITES);
    long[] wanted = new long[SITES];
    long[] sent = new long[SITES];
    long[] obeyed = new long[SITES];
    Grants.Need[] told = new Grants.Need[SITES];
    Arrays.fill(told, new Grants.Need(0, 0, OptionalLong.empty()));
    List<Queue<Runnable>> lanes =
        Stream.<Queue<Runnable>>generate(ArrayDeque::new).limit(2 * SITES).toList();
    for (int step = 0; step < 600; step++) {
      if (step % 5 == 0 && step < 50) {
        long left = bytes - Arrays.stream(wanted).sum();
        wanted[random.nextInt(SITES)] += step == 45 ? left : random.nextLong(left / 2 + 1);
      }
      grants.deal(ROOM, List.of(told));
      IntStream.range(0, SITES)
          .forEach(site -> {
            long allowance = grants.allowance(site);
            lanes.get(site).add(() -> obeyed[site] = allowance);
            sent[site] = Math.max(sent[site], Math.min(wanted[site], obeyed[site]));
            var need = new Grants.Need(sent[site], wanted[site], OptionalLong.of(obeyed[site]));
            lanes.get(SITES + site).add(() -> told[site] = need);
          });
      for (Queue<Runnable> lane : lanes) {
        while (!lane.isEmpty() && random.nextInt(3) > 0) lane.remove().run();
      }
    }
    return Arrays.stream(sent).sum();
  }
}
