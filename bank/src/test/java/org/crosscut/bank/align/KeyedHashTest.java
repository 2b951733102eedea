package org.crosscut.bank.align;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.bouncycastle.crypto.macs.SipHash128;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;

class KeyedHashTest {
  @Test
  void everyLengthAgreesWithBouncyCastle() {
    Random random = new Random(1);
    byte[] key = new byte[KeyedHash.KEY_BYTES];
    byte[] bytes = new byte[310];
    for (int length = 0; length < 300; length++) {
      random.nextBytes(key);
      random.nextBytes(bytes);
      SipHash128 reference = new SipHash128();
      reference.init(new KeyParameter(key));
      reference.update(bytes, 3, length);
      ByteBuffer expected = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
      reference.doFinal(expected.array(), 0);
      long[] hash = new long[1];
      int[] check = new int[1];
      new KeyedHash(key).hash(bytes, 3, 3 + length, hash, check, 0);
      assertEquals(expected.getLong(), hash[0]);
      assertEquals(expected.getInt(), check[0]);
    }
  }
}
