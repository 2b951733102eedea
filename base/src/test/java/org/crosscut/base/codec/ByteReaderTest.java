package org.crosscut.base.codec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
  @Test
  void numbersOfEveryLengthAreReadAtAnyDistanceFromTheEnd() {
    Random random = new Random(1);
    for (int bits = 1; bits <= Long.SIZE; bits++) {
      long value = (random.nextLong() | Long.MIN_VALUE) >>> (Long.SIZE - bits);
      for (int after = 0; after <= Long.BYTES; after++) {
        byte[] rest = new byte[after];
        random.nextBytes(rest);
        byte[] bytes = new ByteWriter(0).writeVarLong(value).writeRaw(rest, 0, after).toArray();
        ByteReader in = new ByteReader(bytes);
        assertEquals(value, in.readVarLong());
        assertEquals(after, in.remaining());
        ByteReader cutShort = new ByteReader(bytes, 0, bytes.length - after - 1);
        assertThrows(FormatException.class, cutShort::readVarLong);
      }
    }
  }
}
