package org.crosscut.bank.align;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.bouncycastle.crypto.macs.SipHash;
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
      SipHash reference = new SipHash();
      reference.init(new KeyParameter(key));
      reference.update(bytes, 3, length);
      assertEquals(reference.doFinal(), new KeyedHash(key).hash(bytes, 3, 3 + length));
    }
  }
}
