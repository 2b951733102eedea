package org.crosscut.base.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NarrowTest {
  @Test
  void anyListComesBackWhateverItsOutliers() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int shift = random.nextInt(Long.SIZE - Integer.SIZE, Long.SIZE);
      int oneIn = 1 << random.nextInt(12);
      int[] values =
          IntStream.range(0, random.nextInt(1 << random.nextInt(13)))
              .map(_ ->
                  random.nextInt(oneIn) == 0
                      ? random.nextInt()
                      : (int) (random.nextLong() >>> shift))
              .toArray();
      if (random.nextBoolean()) Arrays.parallelPrefix(values, Integer::sum);
      int from = random.nextInt(values.length + 1);
      byte[] packed = Narrow.of(values, from, values.length);
      assertEquals(packed.length, Narrow.length(packed), "seed " + seed);
      assertArrayEquals(
          Arrays.copyOfRange(values, from, values.length), Narrow.ints(packed), "seed " + seed);
    }
  }

  @Test
  void aFewLargeValuesDoNotWidenTheRest() {
    int[] values = IntStream.range(0, 100_000).map(i -> i % 1000 == 0 ? 1 << 20 : i & 1).toArray();
    assertTrue(Narrow.of(values).length < values.length / 4, "under two bits each");
  }

  @Test
  void varintsOfEveryLengthComeBack() {
    long[] values =
        IntStream.range(0, Long.SIZE)
            .mapToLong(bit -> 1L << bit)
            .flatMap(power -> LongStream.of(power - 1, power, -power))
            .toArray();
    long[] read = new long[values.length];
    Narrow.readVarints(Narrow.varints(values, 0, values.length), read, 0, read.length);
    assertArrayEquals(values, read);
    assertArrayEquals(
        new byte[] {(byte) 0xac, 2, 0x7f},
        new ByteWriter().writeVarInt(300).writeVarInt(127).toArray());
  }
}
