package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Set;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Profile.Scope;

/**
 * The SHA-256 digests by which a bank knows keys, bodies and rows again. They are stored, so they
 * never change. It belongs to one thread.
 *
 * <pre>
 * By id      = way:text minus:u32 [day:u32] [payer:text [payee:text]] [source:text] id:text
 * By content = way:text day:u32 payer:text payee:text amount:text
 * text       = length:u32 u8{length}
 * </pre>
 *
 * <p>Neither has the banks, which {@link NameSlots} mixes in.
 */
final class RowNames {
  private final MessageDigest sha = sha256();
  private final byte[] digest = new byte[32];
  private final byte[] way;
  private final byte[] source;
  private final Set<Scope> scope;
  private byte[] message = new byte[256];
  private int size;

  RowNames(Way way, String source, Set<Scope> scope) {
    this.way = way.name().getBytes(UTF_8);
    this.source = source.getBytes(UTF_8);
    this.scope = scope;
  }

  static byte[] ofKey(String key) {
    return Arrays.copyOf(sha256().digest(key.getBytes(UTF_8)), Batch.KEY_DIGEST_BYTES);
  }

  static long ofBody(byte[] csv) {
    return (long) Packed.LONGS.get(sha256().digest(csv), 0);
  }

  /** A check of an amount as it was written, which is never 0. */
  int ofWritten(String amount) {
    size = 0;
    add(amount.getBytes(UTF_8));
    finish();
    int check = (int) Packed.INTS.get(digest, 0);
    return check == 0 ? 1 : check;
  }

  void nameById(Transfer row, String id, AccountId payer, AccountId payee) {
    size = 0;
    add(way);
    add(row.amount.signum() < 0 ? 1 : 0);
    if (scope.contains(Scope.DAY)) add(row.day);
    if (scope.contains(Scope.ACCOUNT)) {
      add(payer.bytes, payer.from, payer.to);
      // In the payee's statement, it is the payee's entries that are numbered.
      if (!row.role.knowsPayer()) add(payee.bytes, payee.from, payee.to);
    }
    if (scope.contains(Scope.SOURCE)) add(source);
    add(id.getBytes(UTF_8));
    name(row);
  }

  /** {@code written} is the amount before it was converted, or "". */
  void nameByContent(Transfer row, String written, AccountId payer, AccountId payee) {
    size = 0;
    add(way);
    add(row.day);
    add(payer.bytes, payer.from, payer.to);
    add(payee.bytes, payee.from, payee.to);
    String amount =
        written.isEmpty()
            ? row.amount.toBigDecimal().stripTrailingZeros().toPlainString()
            : written;
    add(amount.getBytes(UTF_8));
    name(row);
  }

  private void name(Transfer row) {
    finish();
    row.high = (int) Packed.INTS.get(digest, 0);
    row.low = (long) Packed.LONGS.get(digest, Integer.BYTES);
  }

  private void add(byte[] text) {
    add(text, 0, text.length);
  }

  private void add(byte[] text, int from, int to) {
    add(to - from);
    makeRoom(to - from);
    System.arraycopy(text, from, message, size, to - from);
    size += to - from;
  }

  private void add(int number) {
    makeRoom(Integer.BYTES);
    Packed.INTS.set(message, size, number);
    size += Integer.BYTES;
  }

  private void makeRoom(int bytes) {
    if (size + bytes > message.length) {
      message = Arrays.copyOf(message, 2 * (size + bytes));
    }
  }

  private void finish() {
    try {
      sha.update(message, 0, size);
      sha.digest(digest, 0, digest.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
