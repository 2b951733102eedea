package org.crosscut.bank.align;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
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

  @Test
  void aBatchAgreesWithSingleHashesWhateverTheirKeysAndLengths() {
    Random random = new Random(2);
    int names = 5000;
    long[][] hash = new long[2][names];
    int[][] check = new int[2][names];
    HashBatch batch = new HashBatch(hash[0], check[0]);
    byte[] key = new byte[KeyedHash.KEY_BYTES];
    byte[] bytes = new byte[260];
    for (int name = 0; name < names; name++) {
      random.nextBytes(key);
      random.nextBytes(bytes);
      int end = 1 + random.nextInt(random.nextBoolean() ? 24 : 256);
      batch.add(new KeyedHash(key), bytes, 1, end, name);
      new KeyedHash(key).hash(bytes, 1, end, hash[1], check[1], name);
    }
    batch.flush();
    assertArrayEquals(hash[1], hash[0]);
    assertArrayEquals(check[1], check[0]);
  }
}
