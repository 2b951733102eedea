package org.crosscut.lab.generate;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.crosscut.base.codec.Packed;

/** A growing buffer of CSV. Generated fields never need quotes, and formatting is the main cost. */
final class CsvRows {
  static final String TRANSFER_HEADER = "from_bank,from_account,to_bank,to_account,amount\n";

  private static final long EIGHT_DIGITS = 100_000_000;
  private static final MathContext SIX_DIGITS = new MathContext(6);

  private byte[] bytes = new byte[64];
  private int size;
  private final AccountIds ids;

  CsvRows(AccountIds ids) {
    this.ids = ids;
  }

  /** The five fields, with no line end. */
  void transfer(Dataset dataset, int payer, int payee, double amount) {
    account(dataset.bank(payer), dataset.serial(payer));
    account(dataset.bank(payee), dataset.serial(payee));
    long cents = Math.round(amount * 100);
    if (cents >= 0 && cents / 100.0 == amount) {
      number(cents / 100, 1);
      text(".");
      number(cents % 100, 2);
    } else {
      text(new BigDecimal(amount, SIX_DIGITS).toPlainString());
    }
  }

  /** Two fields, each followed by a comma. */
  void account(int bank, long serial) {
    text("bank");
    number(bank, 1);
    text(",");
    ids.write(this, bank, serial);
    text(",");
  }

  void text(String ascii) {
    reserve(ascii.length());
    for (int index = 0; index < ascii.length(); index++) {
      bytes[size++] = (byte) ascii.charAt(index);
    }
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, StandardCharsets.US_ASCII);
  }

  void number(long value, int leastDigits) {
    if (value >= EIGHT_DIGITS || leastDigits > Long.BYTES) {
      number(value / EIGHT_DIGITS, leastDigits - Long.BYTES);
      digits(value % EIGHT_DIGITS, Long.BYTES);
    } else {
      digits(value, Math.max(1, leastDigits));
    }
  }

  /** Up to eight. One word is split into two fours, then four pairs and then eight digits. */
  private void digits(long value, int least) {
    long fours = value / 10_000 | value % 10_000 << Integer.SIZE;
    long hundreds = (fours * 10_486 >>> 20) & 0x0000007f0000007fL;
    long pairs = hundreds | (fours - 100 * hundreds) << Short.SIZE;
    long tens = (pairs * 103 >>> 10) & 0x000f000f000f000fL;
    long digits = tens | (pairs - 10 * tens) << Byte.SIZE;
    int unwritten = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - least);
    reserve(Long.BYTES);
    Packed.LONGS.set(bytes, size, (digits | 0x3030303030303030L) >>> Byte.SIZE * unwritten);
    size += Long.BYTES - unwritten;
  }

  void clear() {
    size = 0;
  }

  private void reserve(int count) {
    if (size + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + count));
    }
  }
}
