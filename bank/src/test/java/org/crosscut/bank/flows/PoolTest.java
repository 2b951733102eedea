package org.crosscut.bank.flows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolTest {
  @Test
  void aShardKeepsItsLargestLinksWhateverShardsCameBefore() {
    Random random = new Random(1);
    int restarts = 0;
    for (int trial = 0; trial < 50; trial++) {
      try (Pool pool = new Pool(0, 0, 0)) {
        int room = pool.first(1);
        Pool.Filler filler = pool.new Filler();
        for (int shard = 0; shard < 8; shard++) {
          int least = 100 + random.nextInt(20);
          int[] sizes = random.ints(random.nextInt(10 * room), least, least + 40).toArray();
          offer(sizes, filler);
          if (filler.hasAskedTooMuch()) {
            restarts++;
            filler.restart();
            offer(sizes, filler);
          }
          filler.finish(shard, _ -> 0);

          List<Integer> largest =
              IntStream.range(0, sizes.length)
                  .boxed()
                  .sorted(Comparator.comparingInt(link -> -sizes[link]))
                  .limit(room)
                  .sorted()
                  .toList();
          int[] links = IntStream.range(pool.first(shard), pool.end(shard)).toArray();
          assertEquals(largest, IntStream.of(links).mapToObj(pool::account).toList());
          for (int link : links) assertEquals(pool.account(link), pool.payments(link).readVarInt());
        }
      }
    }
    assertTrue(restarts > 0);
  }

  private static void offer(int[] sizes, Pool.Filler filler) {
    for (int link = 0; link < sizes.length; link++) {
      if (sizes[link] >= filler.leastSize())
        filler.add(link, 0, -1, 0, sizes[link]).writeVarInt(link);
    }
  }
}
