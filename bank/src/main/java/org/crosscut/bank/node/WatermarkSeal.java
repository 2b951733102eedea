package org.crosscut.bank.node;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.Sha256;
import org.crosscut.ledger.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a bank's watermarks for other sites to keep. In the clear they would tell, to the
 * second, when the bank saves how many transfers.
 *
 * <pre>
 * Sealed = base64(nonce:u8{12} AES-GCM(Mark))    the key is SHA-256(purpose 0x00 bank.secret)
 * Mark   = Watermark openLoss:u64 age:u64 voters:u64 Context
 * Context = sharedAge:u64 lastLoss:u64 mostRows:u64 position:u64 profiles:u64
 * </pre>
 *
 * <p>Release 0.5 lacks the context, 0.4 also the voters, and 0.3 has only the watermark.
 */
final class WatermarkSeal {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  /**
   * @param openLoss names the loss that awaited an operator, or is 0
   * @param age that of the leader's {@link Origin}, or 0
   * @param voters the number of the set that it led alone, or else of the one that shared an age
   */
  record Mark(
      Watermark watermark, long openLoss, long age, long voters, @Nullable Context context) {
    long mostRows() {
      return context == null ? watermark.rows() : context.mostRows;
    }

    long position() {
      return context == null ? watermark.position() : context.position;
    }
  }

  /**
   * While a loss is open, the last three are carried over from the history that was lost.
   *
   * @param sharedAge one that a majority of the voters had reached
   * @param lastLoss names the log's last loss, open or accepted, or is 0
   * @param position the highest that the log had given
   * @param profiles a digest of what the sources had declared
   */
  record Context(long sharedAge, long lastLoss, long mostRows, long position, long profiles) {
    static Context read(ByteReader in) {
      return new Context(in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    void write(ByteWriter out) {
      out.writeLong(sharedAge)
          .writeLong(lastLoss)
          .writeLong(mostRows)
          .writeLong(position)
          .writeLong(profiles);
    }
  }

  private final SecureRandom random = new SecureRandom();
  private final List<String> keys;

  /** It seals with the last of these keys, and opens with any. */
  WatermarkSeal(List<String> keys) {
    this.keys = keys;
  }

  static String keyOf(byte[] secret) {
    return new Sha256().add("crosscut: watermark").add(secret).hex();
  }

  String seal(Mark mark) {
    ByteWriter plain =
        mark.watermark
            .write(new ByteWriter())
            .writeLong(mark.openLoss)
            .writeLong(mark.age)
            .writeLong(mark.voters);
    if (mark.context != null) mark.context.write(plain);
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    try {
      byte[] text = cipher(Cipher.ENCRYPT_MODE, keys.getLast(), nonce).doFinal(plain.toArray());
      return Base64.getEncoder().encodeToString(Packed.join(nonce, text));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  /** Empty unless it was sealed under one of the keys. */
  Optional<Mark> open(String sealed) {
    return keys.stream().flatMap(key -> open(sealed, key).stream()).findFirst();
  }

  private static Optional<Mark> open(String sealed, String key) {
    try {
      byte[] bytes = Base64.getDecoder().decode(sealed);
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, key, bytes);
      byte[] plain = cipher.doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES);
      ByteReader in = new ByteReader(plain);
      Watermark watermark = Watermark.read(in);
      return Optional.of(
          in.remaining() == 0
              ? new Mark(watermark, 0, 0, 0, null)
              : new Mark(
                  watermark,
                  in.readLong(),
                  in.readLong(),
                  in.remaining() == 0 ? 0 : in.readLong(),
                  in.remaining() == 0 ? null : Context.read(in)));
    } catch (GeneralSecurityException | IllegalArgumentException notOurs) {
      return Optional.empty();
    }
  }

  private static Cipher cipher(int mode, String key, byte[] nonceFirst)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(HexFormat.of().parseHex(key), "AES"),
        new GCMParameterSpec(TAG_BITS, nonceFirst, 0, NONCE_BYTES));
    return cipher;
  }
}
