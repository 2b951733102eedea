package org.crosscut.bank.align;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.crosscut.ledger.Hasher;

/** The key that orders one bank's accounts in one round. Its peers get it; the hub never does. */
public record OrderKey(byte[] bytes) {
  private static final String ALGORITHM = "HmacSHA256";

  public static OrderKey ofPseudonyms(byte[] secret, long round) {
    return derive(secret, "pseudonyms", round);
  }

  /** Keys for different purposes or rounds tell nothing about each other or the secret. */
  static OrderKey derive(byte[] secret, String purpose, long round) {
    return new OrderKey(mac(secret).doFinal((purpose + "/" + round).getBytes(UTF_8)));
  }

  /** Pseudonyms are in the unsigned order of this hash. */
  public Hasher hasher() {
    return new KeyedHash(bytes);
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
