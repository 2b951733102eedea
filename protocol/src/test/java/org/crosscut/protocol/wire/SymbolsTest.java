package org.crosscut.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;

class SymbolsTest {
  @Test
  void numbersOfEverySizeComeBack() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int count = random.nextInt(1 << random.nextInt(15));
      int[] contexts = random.ints(count, 0, 1 + random.nextInt(256)).toArray();
      int[] values =
          IntStream.of(contexts)
              .map(c -> random.nextInt() >>> 1 >>> random.nextInt(c % 32, 32))
              .toArray();
      SymbolWriter out = new SymbolWriter();
      IntStream.range(0, count).forEach(i -> out.put(contexts[i], values[i]));
      SymbolReader in = reader(out.seal("test", 1));
      assertArrayEquals(values, IntStream.of(contexts).map(in::get).toArray(), "seed " + seed);
      in.expectEnd();
    }
  }

  @Test
  void aRandomSubsetCostsCloseToItsEntropy() {
    int size = 400_000;
    for (double density : new double[] {0.01, 0.16, 0.5, 0.9}) {
      SplittableRandom random = new SplittableRandom(1);
      int[] set = IntStream.range(0, size).filter(_ -> random.nextDouble() < density).toArray();
      SymbolWriter out = new SymbolWriter();
      out.putSet(0, set, size);
      byte[] coded = out.seal("test", 1);
      double nats = -density * Math.log(density) - (1 - density) * Math.log(1 - density);
      assertTrue(
          coded.length < 1.03 * size * nats / Math.log(256) + 200, density + ": " + coded.length);
      assertArrayEquals(set, reader(coded).getSet(0, size));
    }
  }

  @Test
  void oneRareSymbolAmongAMillionSurvives() {
    SymbolWriter out = new SymbolWriter();
    IntStream.range(0, 1_000_000).forEach(i -> out.put(0, i == 777 ? Integer.MAX_VALUE : 0));
    SymbolReader in = reader(out.seal("test", 1));
    assertEquals(Integer.MAX_VALUE, IntStream.range(0, 1_000_000).mapToLong(_ -> in.get(0)).sum());
  }

  @Test
  void readingMoreOrLessThanWasWrittenIsRefused() {
    SymbolWriter out = new SymbolWriter();
    out.put(3, 5);
    byte[] coded = out.seal("test", 1);
    assertThrows(FormatException.class, () -> reader(coded).expectEnd());
    assertThrows(FormatException.class, () -> reader(coded).get(4));
    SymbolReader in = reader(coded);
    in.get(3);
    assertThrows(FormatException.class, () -> in.get(3));
  }

  private static SymbolReader reader(byte[] coded) {
    return SymbolReader.open("test", 1, coded);
  }
}
