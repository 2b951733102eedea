package org.crosscut.bank.align;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.function.IntFunction;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that orders one bank's accounts in one round. Its peers get it; the hub never does. */
public record OrderKey(byte[] bytes) {
  private static final String ALGORITHM = "HmacSHA256";

  /** Keys for different purposes or rounds tell nothing about each other or the secret. */
  public static OrderKey derive(byte[] secret, String purpose, long round) {
    return new OrderKey(mac(secret).doFinal((purpose + "/" + round).getBytes(UTF_8)));
  }

  /** The key's first 64 bits, for hashes that never leave the bank. */
  public long seed() {
    return ByteBuffer.wrap(bytes).getLong();
  }

  long[] hash(int[] ids, IntFunction<byte[]> name) {
    return KeyedHash.of(bytes, ids, name);
  }

  /** Sorts ids by what {@link #hash} gave for them. */
  static int[] sort(int[] ids, long[] hashes, IntFunction<byte[]> name) {
    return HashOrder.sortByIndex(ids, index -> (int) hashes[index], name);
  }

  private static Mac mac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
