package org.crosscut.bank.node;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.Sha256;
import org.crosscut.ledger.Watermark;

/**
 * Encrypts a bank's watermarks for the hub to keep. In the clear they would tell it, to the second,
 * when the bank saves how many transfers.
 *
 * <pre>
 * Sealed = base64(nonce:u8{12} AES-GCM(Watermark))    the key is SHA-256(purpose 0x00 bank.secret)
 * </pre>
 */
final class WatermarkSeal {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;

  WatermarkSeal(byte[] secret) {
    String digest = new Sha256().add("crosscut: watermark").add(secret).hex();
    key = new SecretKeySpec(HexFormat.of().parseHex(digest), "AES");
  }

  String seal(Watermark mark) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    try {
      byte[] text =
          cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(mark.write(new ByteWriter()).toArray());
      return Base64.getEncoder().encodeToString(Packed.join(nonce, text));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  /** Empty unless it was sealed under this secret, which a bank may change. */
  Optional<Watermark> open(String sealed) {
    try {
      byte[] bytes = Base64.getDecoder().decode(sealed);
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, bytes);
      byte[] plain = cipher.doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES);
      return Optional.of(Watermark.read(new ByteReader(plain)));
    } catch (GeneralSecurityException | IllegalArgumentException notOurs) {
      return Optional.empty();
    }
  }

  private Cipher cipher(int mode, byte[] nonceFirst) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonceFirst, 0, NONCE_BYTES));
    return cipher;
  }
}
