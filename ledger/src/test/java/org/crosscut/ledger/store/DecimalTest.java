package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class DecimalTest {
  @Test
  void sumsConversionsAndEncodingMatchBigDecimalAroundEveryBoundary() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200_000; trial++) {
      BigDecimal first = nearAPowerOfTwo(random);
      BigDecimal second = nearAPowerOfTwo(random);
      Decimal sum = new Decimal().set(first);
      sum.add(new Decimal().set(second));
      ByteWriter out = new ByteWriter();
      sum.write(out, trial % 2 == 0);
      Decimal read = new Decimal();

      BigDecimal expected = first.add(second);
      assertEquals(trial % 2 == 0, read.read(new ByteReader(out.toArray())));
      assertEquals(expected, read.toBigDecimal());
      assertEquals(expected.signum(), read.signum());
      assertEquals(Double.parseDouble(expected.toString()), read.doubleValue());
    }
  }

  private static BigDecimal nearAPowerOfTwo(Random random) {
    BigInteger units =
        BigInteger.TWO.pow(random.nextInt(70)).add(BigInteger.valueOf(random.nextInt(-2, 3)));
    int scale =
        random.nextBoolean()
            ? random.nextInt(3)
            : random.nextInt(Decimal.MIN_SCALE, Decimal.MAX_SCALE + 1);
    return new BigDecimal(random.nextBoolean() ? units : units.negate(), scale);
  }
}
