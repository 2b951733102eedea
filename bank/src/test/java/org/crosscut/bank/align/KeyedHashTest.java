package org.crosscut.bank.align;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.bouncycastle.crypto.macs.SipHash128;
import org.bouncycastle.crypto.params.KeyParameter;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.NamePage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void aPageOfMixedNamesAndBanksHashesAsEachNameDoes(@TempDir Path folder) {
    Random random = new Random(2);
    List<String> banks = List.of("a", "b", "c");
    KeyedHash[] hashers = {
      new KeyedHash(new byte[16]), new KeyedHash("0123456789abcdef".getBytes(UTF_8))
    };
    int[] placeOfNumber = Arrays.copyOf(new int[] {1, -1, 0}, 256);
    try (LocalLedger ledger = new LocalLedger(folder, banks, 0)) {
      for (int i = 0; i < 1500; i++) {
        ledger.add("a", "" + i, banks.get(i % 3), "x".repeat(random.nextInt(120)) + i, "1");
      }
      NamePage page = new NamePage(ledger.cut().namePage(0));
      short[] holder = new short[page.size() + 1];
      long[] hash = new long[holder.length];
      int[] check = new int[holder.length];
      new KeyedHashes(hashers, placeOfNumber).hash(page, holder, hash, check, 1);

      long[] oneHash = new long[holder.length];
      int[] oneCheck = new int[holder.length];
      page.forEach((place, bank, name, from, to) -> {
        assertEquals(placeOfNumber[bank], holder[place + 1]);
        if (bank != 1)
          hashers[placeOfNumber[bank]].hash(name, from, to, oneHash, oneCheck, place + 1);
      });
      assertArrayEquals(oneHash, hash);
      assertArrayEquals(oneCheck, check);
    }
  }
}
