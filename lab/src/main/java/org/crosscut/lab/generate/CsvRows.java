package org.crosscut.lab.generate;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer of CSV. Generated fields never need quotes, and formatting is the main cost. */
final class CsvRows {
  static final String TRANSFER_HEADER = "from_bank,from_account,to_bank,to_account,amount\n";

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
    int digits = 1;
    for (long limit = 10; digits < 19 && value >= limit; limit *= 10) {
      digits++;
    }
    digits = Math.max(digits, leastDigits);
    reserve(digits);
    long rest = value;
    for (int at = size + digits - 1; at >= size; at--) {
      bytes[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    size += digits;
  }

  private void reserve(int count) {
    if (size + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + count));
    }
  }
}
